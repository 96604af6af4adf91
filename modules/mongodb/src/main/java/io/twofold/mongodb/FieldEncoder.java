package io.twofold.mongodb;

import io.twofold.mongodb.bson.BsonSink;
import io.twofold.mongodb.bson.BsonWriterSink;
import java.util.Arrays;
import org.bson.BsonBinaryWriter;
import org.bson.BsonValue;
import org.bson.io.BasicOutputBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one value as the fields of a BSON document. It discards what follows once their size
 * exceeds {@link RecordFormat#MAX_BODY_SIZE}.
 */
final class FieldEncoder implements BsonSink {
  private static final int SPARE_BYTES = 256;

  private final BasicOutputBuffer buffer;
  private final BsonBinaryWriter writer;
  private final BsonSink scalarSink;
  private final String valueField;
  private int depth;
  private boolean hasOnlyPlainNames = true;

  /** A value that is not an object becomes the only field, named {@code valueField}. */
  FieldEncoder(String valueField, int expectedSize) {
    this.valueField = valueField;
    this.buffer = new BasicOutputBuffer(expectedSize + SPARE_BYTES);
    this.writer = new BsonBinaryWriter(buffer);
    this.scalarSink = new BsonWriterSink(writer);
    writer.writeStartDocument();
  }

  /** Returns the document, or null if it is too large. */
  byte @Nullable [] finishDocument() {
    if (!isOversize()) {
      writer.writeEndDocument();
    }
    return isOversize() ? null : Arrays.copyOf(buffer.getInternalBuffer(), buffer.getSize());
  }

  /** Returns whether {@link MongoPatch#isPlainName} holds for all names in the value. */
  boolean hasOnlyPlainNames() {
    return hasOnlyPlainNames;
  }

  @Override
  public void writeValue(BsonValue value) {
    if (!tryExpandContainer(value) && !isOversize()) {
      writeValueField();
      scalarSink.writeValue(value);
    }
  }

  @Override
  public void startObject() {
    if (depth++ > 0 && !isOversize()) {
      writer.writeStartDocument();
    }
  }

  @Override
  public void writeName(String name) {
    hasOnlyPlainNames &= MongoPatch.isPlainName(name);
    if (!isOversize()) {
      writer.writeName(depth == 1 ? RecordFormat.toFieldName(name) : name);
    }
  }

  @Override
  public void endObject() {
    if (--depth > 0 && !isOversize()) {
      writer.writeEndDocument();
    }
  }

  @Override
  public void startArray() {
    if (!isOversize()) {
      writeValueField();
      writer.writeStartArray();
    }
    depth++;
  }

  @Override
  public void endArray() {
    depth--;
    if (!isOversize()) {
      writer.writeEndArray();
    }
  }

  private void writeValueField() {
    if (depth == 0) {
      writer.writeName(valueField);
    }
  }

  private boolean isOversize() {
    return buffer.getSize() > RecordFormat.MAX_BODY_SIZE;
  }
}
