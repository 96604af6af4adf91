package io.twofold.mongodb;

import io.twofold.document.store.DocumentKeys;
import io.twofold.model.KeyType;
import io.twofold.runtime.ByteKey;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/** Converts between the key of a document and its {@code _id} (R192). */
final class DocumentIds {
  private DocumentIds() {}

  /** The result is normalized. {@code key} must be valid for {@code type}. */
  static BsonValue toId(KeyType type, ByteKey key) {
    String name = DocumentKeys.getName(key);
    return switch (type) {
      case STRING -> new BsonString(name);
      case OBJECT_ID -> new BsonObjectId(new ObjectId(name));
      case INTEGER, LONG -> normalizeId(new BsonInt64(Long.parseLong(name)));
    };
  }

  /** Returns the {@code _id} of a new document. */
  static BsonValue toStoredId(KeyType type, ByteKey key) {
    BsonValue id = toId(type, key);
    return type == KeyType.LONG ? new BsonInt64(id.asNumber().longValue()) : id;
  }

  /** {@code id} must have a key type. */
  static String toName(BsonValue id) {
    return switch (id) {
      case BsonString text -> text.getValue();
      case BsonObjectId objectId -> objectId.getValue().toHexString();
      default -> Long.toString(id.asNumber().longValue());
    };
  }

  /** Makes an int and a long equal if MongoDB considers them the same {@code _id}. */
  static BsonValue normalizeId(BsonValue id) {
    return id instanceof BsonInt64 number && number.intValue() == number.getValue()
        ? new BsonInt32(number.intValue())
        : id;
  }

  static @Nullable KeyType findKeyType(BsonValue id) {
    return switch (id.getBsonType()) {
      case STRING -> KeyType.STRING;
      case OBJECT_ID -> KeyType.OBJECT_ID;
      case INT32, INT64 -> KeyType.INTEGER;
      default -> null;
    };
  }
}
