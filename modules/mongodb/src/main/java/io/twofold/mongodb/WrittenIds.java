package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.mongodb.bson.BsonToJson;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.UUID;
import org.bson.BsonBinary;
import org.bson.BsonValue;

/**
 * The hashes of the ids of the documents that other programs have written in one collection. Each
 * set stops growing once it exceeds {@link #MAX_COUNT}.
 */
final class WrittenIds {
  static final int MAX_COUNT = 1_000;

  private final Set<BsonBinary> all = new LinkedHashSet<>();
  private final Set<BsonBinary> deleted = new LinkedHashSet<>();

  /** A hash has a fixed size, and is no operator in a query, whatever the type of {@code id}. */
  static BsonBinary hashId(BsonValue id) {
    return new BsonBinary(
        UUID.nameUUIDFromBytes(BsonToJson.format(DocumentIds.normalizeId(id)).getBytes(UTF_8)));
  }

  void addId(BsonValue id, boolean isDelete) {
    if (all.size() <= MAX_COUNT) {
      all.add(hashId(id));
    }
    if (isDelete && deleted.size() <= MAX_COUNT) {
      deleted.add(hashId(id));
    }
  }

  Set<BsonBinary> getAll() {
    return all;
  }

  Set<BsonBinary> getDeleted() {
    return deleted;
  }
}
