package io.twofold.mongodb.bson;

import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A cursor over an encoded value, which it passes to a {@link BsonSink}. */
abstract class BsonSource {
  /** What the escapes in a member's name say about its object. */
  enum NameSpelling {
    PLAIN,
    /** The object is no wrapper. */
    LITERAL,
    /** The object may denote a value for which {@link ExtendedJson#isIrregular} holds. */
    IRREGULAR
  }

  abstract boolean isObject();

  abstract boolean isArray();

  /** Moves into the current object or array. */
  abstract void enterContainer();

  /** Moves to the next member's value. At the end, leaves the object and returns null. */
  abstract @Nullable String readName();

  /** Describes the name just read. */
  abstract NameSpelling getNameSpelling();

  /** Moves to the next element. At the end, leaves the array and returns false. */
  abstract boolean advanceToElement();

  /** Consumes the current value, which is no object or array. */
  abstract BsonValue readScalar();

  /** Consumes the current value, which is an object or a wrapper. Builds no large tree. */
  abstract BsonValue readObject();

  /** Returns the value that an object without a literal name denotes. */
  BsonValue unwrapObject(BsonDocument object, boolean allowsIrregular) {
    return ExtendedJson.unwrap(object, allowsIrregular);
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
    boolean allowsIrregular = false;
    String name = readName();
    for (;
        name != null && !isArray() && ExtendedJson.isWrapperMemberName(name);
        name = readName()) {
      isLiteral |= getNameSpelling() == NameSpelling.LITERAL;
      allowsIrregular |= getNameSpelling() == NameSpelling.IRREGULAR;
      buffered.put(name, isObject() ? readObject() : readScalar());
    }
    if (name == null) {
      sink.writeValue(isLiteral ? buffered : unwrapObject(buffered, allowsIrregular));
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
