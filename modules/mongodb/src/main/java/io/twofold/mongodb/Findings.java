package io.twofold.mongodb;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.mongodb.bson.BsonToJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "changed/NAME", collectionId, time, documentId, accepted}} in {@link
 * Registration#COLLECTION}. Each is another program's latest write to a collection, and stops that
 * until an operator sets {@code accepted}. Thread-safe.
 */
final class Findings {
  private static final String PREFIX = "changed/";

  private record Finding(int collectionId, long time, boolean isAccepted, String problem) {}

  private final MongoCollection<BsonDocument> metadata;

  /** A shard must learn of a finding even after its acceptance, to invalidate its cache. */
  private final Map<Integer, List<Finding>> reportedByShard = new ConcurrentHashMap<>();

  private volatile List<Finding> latest = List.of();

  Findings(MongoCollection<BsonDocument> metadata) {
    this.metadata = metadata;
  }

  /**
   * Records a write, unless a later one is known. Null stands for an unknown {@code documentId}. A
   * node with an older catalog may have attributed it to an earlier collection of the same name.
   */
  void recordWrite(
      ManagedCollection collection, @Nullable BsonValue documentId, BsonTimestamp time) {
    Bson filter = Filters.eq(PREFIX + collection.name());
    metadata.updateOne(
        filter, Updates.setOnInsert("collectionId", -1), new UpdateOptions().upsert(true));
    Bson isOlder =
        Filters.or(
            Filters.lt("collectionId", collection.id()),
            Filters.and(Filters.eq("collectionId", collection.id()), Filters.lt("time", time)));
    metadata.updateOne(
        Filters.and(filter, isOlder),
        Updates.combine(
            Updates.set("collectionId", collection.id()),
            Updates.set("time", time),
            Updates.set("documentId", documentId == null ? BsonNull.VALUE : documentId),
            Updates.set("accepted", false)));
  }

  /** Reads the findings of all nodes. Calls must not overlap. */
  void reload() {
    latest =
        metadata
            .find(Filters.and(Filters.regex(RecordFormat.ID, "^" + PREFIX), Filters.exists("time")))
            .map(Findings::decode)
            .into(new ArrayList<>());
  }

  /** Is {@link #describe}, after which the shard knows the findings. */
  Map<Integer, String> report(int shardIndex) {
    List<Finding> findings = latest;
    Map<Integer, String> problems = describe(findings, shardIndex, DocumentDatabase.LATEST);
    reportedByShard.put(shardIndex, findings);
    return problems;
  }

  /** Follows the invalidation of a shard's cache, which accepted findings then cannot concern. */
  void resetShard(int shardIndex) {
    reportedByShard.remove(shardIndex);
  }

  /** Describes each collection, by its id, that a shard must not use at {@code snapshotTime}. */
  Map<Integer, String> describe(int shardIndex, long snapshotTime) {
    return describe(latest, shardIndex, snapshotTime);
  }

  private Map<Integer, String> describe(List<Finding> findings, int shardIndex, long snapshotTime) {
    List<Finding> reported = reportedByShard.getOrDefault(shardIndex, findings);
    Map<Integer, String> problems = new HashMap<>();
    for (Finding finding : findings) {
      boolean isMissed =
          snapshotTime == DocumentDatabase.LATEST
              ? reported.stream()
                  .noneMatch(
                      known ->
                          known.collectionId == finding.collectionId && known.time == finding.time)
              : snapshotTime < finding.time;
      if (!finding.isAccepted || isMissed) {
        problems.put(finding.collectionId, finding.problem);
      }
    }
    return problems;
  }

  private static Finding decode(BsonDocument document) {
    String id = document.getString(RecordFormat.ID).getValue();
    String name = id.substring(PREFIX.length());
    BsonValue documentId = document.get("documentId", BsonNull.VALUE);
    String cause =
        documentId.isNull()
            ? "the oplog no longer shows whether another program has changed collection " + name
            : "another program has changed or deleted document %.200s of collection %s"
                .formatted(BsonToJson.format(documentId), name);
    return new Finding(
        document.getNumber("collectionId").intValue(),
        document.getTimestamp("time").getValue(),
        !BsonBoolean.FALSE.equals(document.get("accepted")),
        "%s; check its contents, then run db.getCollection('%s').updateOne({_id: '%s'}, {$set: {accepted: true}})"
            .formatted(cause, Registration.COLLECTION, id));
  }
}
