package io.twofold.mongodb.bson;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.bson.BsonBinaryWriter;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.io.BasicOutputBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Holds one object or wrapper. An object with more than two scalars is held encoded, since its tree
 * would take ten or more times that size.
 */
final class ObjectBuffer implements BsonSink {
  private static final int MAX_DECODED_MEMBER_COUNT = 2;

  private final IntConsumer onGrowth;
  private final BasicOutputBuffer output = new BasicOutputBuffer(0);
  private @Nullable BsonWriterSink encoder;

  // The parts that were received before the encoder was created.
  private @Nullable BsonValue decoded;
  private @Nullable String pendingName;

  private ObjectBuffer(IntConsumer onGrowth) {
    this.onGrowth = onGrowth;
  }

  /** Calls {@code onGrowth} with the size of each part that it encodes. */
  static BsonValue collectValue(Consumer<BsonSink> producer, IntConsumer onGrowth) {
    ObjectBuffer buffer = new ObjectBuffer(onGrowth);
    producer.accept(buffer);
    return buffer.decoded != null
        ? buffer.decoded
        : new RawBsonDocument(
            Arrays.copyOf(buffer.output.getInternalBuffer(), buffer.output.getSize()));
  }

  @Override
  public void writeValue(BsonValue value) {
    if (encoder == null && decoded == null && !value.isDocument()) {
      decoded = value;
    } else if (decoded instanceof BsonDocument object
        && object.size() < MAX_DECODED_MEMBER_COUNT
        && !value.isDocument()
        && !value.isJavaScriptWithScope()) {
      object.put(requireNonNull(pendingName), value);
      pendingName = null;
    } else {
      encodePart(sink -> sink.writeValue(value));
    }
  }

  @Override
  public void startObject() {
    if (encoder == null && decoded == null) {
      decoded = new BsonDocument();
    } else {
      encodePart(BsonSink::startObject);
    }
  }

  @Override
  public void writeName(String name) {
    if (encoder == null) {
      pendingName = name;
    } else {
      encodePart(sink -> sink.writeName(name));
    }
  }

  @Override
  public void endObject() {
    if (encoder != null) {
      encodePart(BsonSink::endObject);
    }
  }

  @Override
  public void startArray() {
    encodePart(BsonSink::startArray);
  }

  @Override
  public void endArray() {
    encodePart(BsonSink::endArray);
  }

  private void encodePart(Consumer<BsonSink> producer) {
    if (encoder == null) {
      encoder = new BsonWriterSink(new BsonBinaryWriter(output));
      if (decoded instanceof BsonDocument object) {
        encoder.startObject();
        object.forEach(encoder::writeMember);
        encoder.writeName(requireNonNull(pendingName));
        decoded = null;
      }
    }
    int previousSize = encoder.getEncodedSize();
    producer.accept(encoder);
    onGrowth.accept(encoder.getEncodedSize() - previousSize);
  }
}
