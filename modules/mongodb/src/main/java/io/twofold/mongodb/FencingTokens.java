package io.twofold.mongodb;

import com.mongodb.ReadConcern;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.PushOptions;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.replication.external.InheritedFence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "FOUNDING_ID/SHARD", fence, leaderId, minCatalogVersion, session,
 * earlierSessions}} in the collection {@link Registration#COLLECTION}.
 */
record FencingTokens(Supplier<MongoCollection<BsonDocument>> collection) {
  static final String FENCE = "fence";
  static final String FENCE_ID = "fenceId";
  private static final String MIN_CATALOG_VERSION = "minCatalogVersion";

  /** Tells an earlier state of this cluster's database from that of a copy with the same fence. */
  private static final String LEADER_ID = "leaderId";

  /** The id of the session that last raised the fence, in which its leader flushes. */
  static final String SESSION = "session";

  /** Matches the _id of a fence, and the marker of {@link ForeignWriteTimes}. */
  static final String ID_PATTERN = "/[0-9]+$";

  /** The latest former values of {@link #SESSION}, whose flushes a change stream may yet pass. */
  private static final String EARLIER_SESSIONS = "earlierSessions";

  private static final int MAX_EARLIER_SESSION_COUNT = 8;

  /** Below every fence, so that a database without the document has lost data. */
  static final long MISSING = -1;

  static BsonDocument createFilter(String foundingId, int shardIndex) {
    return new BsonDocument(RecordFormat.ID, new BsonString(foundingId + "/" + shardIndex));
  }

  /** Returns the stages of an aggregation that yields each fence in a document without an _id. */
  static BsonArray createReadStages(BsonArray fenceIds) {
    BsonDocument filter = new BsonDocument(RecordFormat.ID, new BsonDocument("$in", fenceIds));
    BsonDocument projection =
        new BsonDocument(RecordFormat.ID, new BsonInt32(0))
            .append(FENCE, new BsonInt32(1))
            .append(FENCE_ID, new BsonString("$" + RecordFormat.ID));
    return new BsonArray(
        List.of(new BsonDocument("$match", filter), new BsonDocument("$project", projection)));
  }

  static long decodeFence(@Nullable BsonDocument document) {
    return document == null ? MISSING : document.getNumber(FENCE).longValue();
  }

  /**
   * Returns a filter that matches a shard's fence only if {@link DocumentDatabase#write} may raise
   * it.
   */
  static BsonDocument createRaiseFilter(
      BsonDocument filter, long minFence, long newFence, long catalogVersion) {
    BsonDocument range =
        new BsonDocument("$gte", new BsonInt64(minFence)).append("$lt", new BsonInt64(newFence));
    return filter
        .append(FENCE, range)
        .append(MIN_CATALOG_VERSION, new BsonDocument("$lte", new BsonInt64(catalogVersion)));
  }

  static BsonDocument createRaise(
      long newFence,
      long leaderId,
      BsonDocument sessionId,
      @Nullable BsonDocument previousSessionId) {
    Bson raise =
        Updates.combine(
            Updates.set(FENCE, newFence),
            Updates.set(LEADER_ID, leaderId),
            Updates.set(SESSION, sessionId));
    if (previousSessionId != null) {
      PushOptions limit = new PushOptions().slice(-MAX_EARLIER_SESSION_COUNT);
      raise =
          Updates.combine(
              raise, Updates.pushEach(EARLIER_SESSIONS, List.of(previousSessionId), limit));
    }
    return raise.toBsonDocument();
  }

  boolean tryReplaceFence(
      BsonDocument filter, long expectedFence, long expectedLeaderId, long newFence) {
    return collection
            .get()
            .updateOne(
                Filters.and(
                    filter,
                    Filters.eq(FENCE, expectedFence),
                    Filters.eq(LEADER_ID, expectedLeaderId)),
                Updates.set(FENCE, newFence))
            .getMatchedCount()
        == 1;
  }

  void createIfMissing(String foundingId, List<Integer> shardIndexes) {
    if (shardIndexes.isEmpty()) {
      return;
    }
    Bson update =
        Updates.combine(
            Updates.setOnInsert(FENCE, 0L), Updates.setOnInsert(MIN_CATALOG_VERSION, 0L));
    UpdateOptions upsert = new UpdateOptions().upsert(true);
    collection
        .get()
        .bulkWrite(
            shardIndexes.stream()
                .map(
                    index ->
                        new UpdateOneModel<BsonDocument>(
                            createFilter(foundingId, index), update, upsert))
                .toList());
  }

  /**
   * Also copies the parent's minimum catalog version, again after the insertion, since a concurrent
   * drop may have missed the new document.
   */
  void inheritFence(String foundingId, int shardIndex, InheritedFence inherited) {
    for (int round = 0; round < 2; round++) {
      BsonDocument parent =
          collection
              .get()
              .withReadConcern(ReadConcern.LINEARIZABLE)
              .find(createFilter(foundingId, inherited.parent().index()))
              .first();
      if (parent != null && decodeFence(parent) >= inherited.fence()) {
        collection
            .get()
            .updateOne(
                createFilter(foundingId, shardIndex),
                Updates.combine(
                    Updates.setOnInsert(FENCE, inherited.fence()),
                    Updates.max(MIN_CATALOG_VERSION, parent.getNumber(MIN_CATALOG_VERSION))),
                new UpdateOptions().upsert(true));
      }
    }
  }

  /** Stops every leader whose catalog is older than {@code version}, until it has the newer one. */
  void requireCatalogVersion(long version) {
    collection
        .get()
        .updateMany(
            Filters.regex(RecordFormat.ID, ID_PATTERN), Updates.max(MIN_CATALOG_VERSION, version));
  }

  List<BsonValue> readSessionIds() {
    List<BsonValue> ids = new ArrayList<>();
    for (String field : List.of(SESSION, EARLIER_SESSIONS)) {
      collection.get().distinct(field + ".id", BsonValue.class).into(ids);
    }
    return ids;
  }

  long readLinearizably(BsonDocument filter) {
    return decodeFence(
        collection.get().withReadConcern(ReadConcern.LINEARIZABLE).find(filter).first());
  }
}
