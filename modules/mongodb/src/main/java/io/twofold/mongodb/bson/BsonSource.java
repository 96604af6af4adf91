package io.twofold.mongodb.bson;

import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A cursor over an encoded value, which it passes to a {@link BsonSink}. */
abstract class BsonSource {
  abstract boolean isObject();

  abstract boolean isArray();

  /** Moves into the current object or array. */
  abstract void enterContainer();

  /** Moves to the next member's value. At the end, leaves the object and returns null. */
  abstract @Nullable String readName();

  /** Returns whether the name just read keeps its object from being a wrapper. */
  abstract boolean isLiteralName();

  /** Moves to the next element. At the end, leaves the array and returns false. */
  abstract boolean advanceToElement();

  /** Consumes the current value, which is no object or array. */
  abstract BsonValue readScalar();

  /** Returns the value that an object without a literal name denotes. */
  BsonValue unwrapObject(BsonDocument object) {
    return ExtendedJson.unwrap(object);
  }

  /** Consumes the current value and passes it to {@code sink}. */
  final void transferValue(BsonSink sink) {
    if (isObject()) {
      transferObject(sink);
    } else if (isArray()) {
      enterContainer();
      sink.startArray();
      while (advanceToElement()) {
        transferValue(sink);
      }
      sink.endArray();
    } else {
      sink.writeValue(readScalar());
    }
  }

  /** Buffers the members for as long as they may be those of a wrapper. */
  private void transferObject(BsonSink sink) {
    enterContainer();
    BsonDocument buffered = new BsonDocument();
    boolean isLiteral = false;
    String name = readName();
    for (;
        name != null && !isArray() && ExtendedJson.isWrapperMemberName(name);
        name = readName()) {
      isLiteral |= isLiteralName();
      buffered.put(name, BsonTreeBuilder.buildTree(this::transferValue));
    }
    if (name == null) {
      sink.writeValue(isLiteral ? buffered : unwrapObject(buffered));
      return;
    }
    sink.startObject();
    buffered.forEach(sink::writeMember);
    for (; name != null; name = readName()) {
      sink.writeName(name);
      transferValue(sink);
    }
    sink.endObject();
  }
}
