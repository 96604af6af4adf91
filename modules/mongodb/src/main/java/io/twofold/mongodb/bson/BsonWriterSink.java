package io.twofold.mongodb.bson;

import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonJavaScriptWithScope;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonValueCodec;
import org.bson.codecs.EncoderContext;

/** Writes encoded BSON. It copies each object that is already encoded, without decoding it. */
public final class BsonWriterSink implements BsonSink {
  private static final BsonValueCodec CODEC = new BsonValueCodec();
  private static final EncoderContext CONTEXT = EncoderContext.builder().build();

  private final BsonBinaryWriter writer;
  private int copiedSize;

  public BsonWriterSink(BsonBinaryWriter writer) {
    this.writer = writer;
  }

  /** Returns the number of bytes written, less those of the copied objects. */
  int getEncodedSize() {
    return writer.getBsonOutput().getSize() - copiedSize;
  }

  @Override
  public void writeValue(BsonValue value) {
    if (value instanceof RawBsonDocument object) {
      copiedSize += object.getByteBuffer().remaining();
      try (BsonBinaryReader reader = new BsonBinaryReader(object.getByteBuffer().asNIO())) {
        writer.pipe(reader);
      }
    } else if (value instanceof BsonJavaScriptWithScope code) {
      writer.writeJavaScriptWithScope(code.getCode());
      writeValue(code.getScope());
    } else if (!tryExpandContainer(value)) {
      CODEC.encode(writer, value, CONTEXT);
    }
  }

  @Override
  public void startObject() {
    writer.writeStartDocument();
  }

  @Override
  public void writeName(String name) {
    writer.writeName(name);
  }

  @Override
  public void endObject() {
    writer.writeEndDocument();
  }

  @Override
  public void startArray() {
    writer.writeStartArray();
  }

  @Override
  public void endArray() {
    writer.writeEndArray();
  }
}
