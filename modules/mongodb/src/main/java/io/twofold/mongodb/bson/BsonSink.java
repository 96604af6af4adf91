package io.twofold.mongodb.bson;

import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Receives a BSON value in parts, so that its tree is never in memory (R31). */
@FunctionalInterface
public interface BsonSink {
  /**
   * Receives a whole value. Any object that may have the form of a wrapper arrives here. An object
   * inside it may be a {@link RawBsonDocument}, which most of its methods would decode.
   */
  void writeValue(BsonValue value);

  default void startObject() {}

  /** Precedes the value of each member. */
  default void writeName(String name) {}

  default void writeMember(String name, BsonValue value) {
    writeName(name);
    writeValue(value);
  }

  default void endObject() {}

  default void startArray() {}

  default void endArray() {}

  /** Writes an object or array in parts. Returns false for any other {@code value}. */
  default boolean tryExpandContainer(BsonValue value) {
    if (value instanceof RawBsonDocument object) {
      BinaryBsonSource.streamObject(object, name -> name, this);
    } else if (value instanceof BsonDocument object) {
      startObject();
      object.forEach(this::writeMember);
      endObject();
    } else if (value instanceof BsonArray array) {
      startArray();
      array.forEach(this::writeValue);
      endArray();
    }
    return value.isDocument() || value.isArray();
  }
}
