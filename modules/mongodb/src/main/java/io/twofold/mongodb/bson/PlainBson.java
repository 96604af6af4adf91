package io.twofold.mongodb.bson;

import io.twofold.model.Limits;
import java.nio.ByteBuffer;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinarySubType;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/** Recognizes, without building a tree, the documents whose structure JSON certainly represents. */
public final class PlainBson {
  /** The driver decodes invalid UTF-8 to this character. */
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** Leaves two levels for a wrapper of Extended JSON. */
  private static final int MAX_DEPTH = Limits.MAX_NESTING_DEPTH - 2;

  private final ByteBuffer bytes;

  private PlainBson(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  /**
   * Returns false if {@code document} may have invalid UTF-8, a repeated name, an object in the
   * form of a wrapper, or too many levels.
   */
  public static boolean isPlain(RawBsonDocument document) {
    try (BsonBinaryReader reader = new BsonBinaryReader(document.getByteBuffer().asNIO())) {
      return new PlainBson(document.getByteBuffer().asNIO()).isPlainObject(reader, 1);
    }
  }

  private boolean isPlainObject(BsonBinaryReader reader, int depth) {
    MemberNames names = new MemberNames(bytes);
    reader.readStartDocument();
    while (names.advanceToMember(reader)) {
      String name = reader.readName();
      if (name.startsWith("$") || !isPlainText(name) || !isPlainValue(reader, depth)) {
        return false;
      }
    }
    reader.readEndDocument();
    return names.areDistinct();
  }

  private boolean isPlainArray(BsonBinaryReader reader, int depth) {
    reader.readStartArray();
    while (reader.readBsonType() != BsonType.END_OF_DOCUMENT) {
      if (!isPlainValue(reader, depth)) {
        return false;
      }
    }
    reader.readEndArray();
    return true;
  }

  private boolean isPlainValue(BsonBinaryReader reader, int parentDepth) {
    return switch (reader.getCurrentBsonType()) {
      case DOCUMENT -> parentDepth < MAX_DEPTH && isPlainObject(reader, parentDepth + 1);
      case ARRAY -> parentDepth < MAX_DEPTH && isPlainArray(reader, parentDepth + 1);
      case STRING -> isPlainText(reader.readString());
      case BINARY -> isPlainBinary(reader);
      case INT32, INT64, DOUBLE, DECIMAL128, BOOLEAN, NULL, DATE_TIME, OBJECT_ID, TIMESTAMP -> {
        reader.skipValue();
        yield true;
      }
      default -> false;
    };
  }

  private static boolean isPlainBinary(BsonBinaryReader reader) {
    byte subtype = reader.peekBinarySubType();
    boolean isUuid = BsonBinarySubType.isUuid(subtype) && reader.peekBinarySize() == 2 * Long.BYTES;
    reader.skipValue();
    return isUuid || subtype == BsonBinarySubType.BINARY.getValue();
  }

  private static boolean isPlainText(String text) {
    return text.indexOf(REPLACEMENT_CHARACTER) < 0;
  }
}
