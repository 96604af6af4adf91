package io.twofold.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.PushOptions;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.mongodb.bson.BsonToJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * The documents {@code {_id: "changed/NAME", collectionId, time, documentId, accepted,
 * pendingShards, lastShard, publishedTime, idHashes}} in {@link Registration#COLLECTION}. Each is
 * another program's latest write to a collection, and stops that until an operator sets {@code
 * accepted}. Once no shard is pending, the acceptance is published in the catalog, and transactions
 * resume. Thread-safe.
 */
final class ForeignWriteLog {
  private static final String PREFIX = "changed/";

  private static final String PENDING_SHARDS = "pendingShards";

  /** The highest index that {@link #PENDING_SHARDS} has had. A split adds a higher one. */
  private static final String LAST_SHARD = "lastShard";

  /** The latest {@code time} whose acceptance is in the change feed. */
  private static final String PUBLISHED_TIME = "publishedTime";

  /** The latest {@link WrittenIds} of the writes that have caused the current stop. */
  private static final String ID_HASHES = "idHashes";

  /** {@code pendingShards} may still commit a transaction that saw the state before the write. */
  record Finding(
      int collectionId,
      long time,
      boolean isAccepted,
      boolean isPublished,
      List<Integer> pendingShards,
      int lastShard,
      String problem) {
    boolean hasResumed() {
      return isAccepted && isPublished && pendingShards.isEmpty();
    }

    boolean isSameWrite(Finding other) {
      return collectionId == other.collectionId && time == other.time;
    }

    /** Returns a filter that matches until a later write is recorded. */
    BsonDocument createFilter() {
      return Filters.regex(RecordFormat.ID, "^" + PREFIX)
          .toBsonDocument()
          .append("collectionId", new BsonInt32(collectionId))
          .append("time", new BsonTimestamp(time));
    }
  }

  /**
   * The foreign writes that a shard has been told of, and the collections that they stop, by id.
   */
  record Report(List<Finding> foreignWriteLog, Map<Integer, String> stopped) {
    static final Report EMPTY = new Report(List.of(), Map.of());

    /**
     * Describes each collection, by its id, whose finding is accepted but still refuses
     * transactions.
     */
    Map<Integer, String> describeResuming() {
      Map<Integer, String> problems = new HashMap<>();
      for (Finding finding : foreignWriteLog) {
        if (finding.isAccepted && !finding.pendingShards.isEmpty()) {
          problems.put(
              finding.collectionId,
              "a write of another program is accepted, but document shards %s have not ended their earlier transactions yet"
                  .formatted(finding.pendingShards));
        } else if (finding.isAccepted && !finding.isPublished) {
          problems.put(
              finding.collectionId,
              "a write of another program is accepted, but the change feed has not been notified yet");
        }
      }
      return problems;
    }
  }

  private final Supplier<MongoCollection<BsonDocument>> metadata;
  private final Supplier<List<Integer>> shardIndexes;

  /** A shard must learn of a finding even after its acceptance, to invalidate its cache. */
  private final Map<Integer, List<Finding>> reportedByShard = new ConcurrentHashMap<>();

  /** The calls that {@link #publishAcceptances} has started, by the filter of their finding. */
  private final Map<BsonDocument, CompletableFuture<?>> publications = new ConcurrentHashMap<>();

  private volatile List<Finding> latest = List.of();

  ForeignWriteLog(
      Supplier<MongoCollection<BsonDocument>> metadata, Supplier<List<Integer>> shardIndexes) {
    this.shardIndexes = shardIndexes;
    this.metadata = metadata;
  }

  /**
   * Records a write, unless a later one is known. Null stands for an unknown {@code documentId}. A
   * node with an older catalog may have attributed it to an earlier collection of the same name.
   */
  void recordWrite(
      ManagedCollection collection, @Nullable BsonValue documentId, BsonTimestamp time) {
    recordWrites(collection, documentId, Set.of(), time);
  }

  /** Is {@link #recordWrite} for the last of several writes, whose ids have {@code idHashes}. */
  void recordWrites(
      ManagedCollection collection,
      @Nullable BsonValue documentId,
      Set<BsonBinary> idHashes,
      BsonTimestamp time) {
    List<BsonBinary> hashes = new ArrayList<>(idHashes);
    if (documentId != null) {
      BsonBinary lastHash = WrittenIds.hashId(documentId);
      hashes.remove(lastHash);
      hashes.add(lastHash);
    }
    Bson filter = Filters.eq(PREFIX + collection.name());
    metadata
        .get()
        .updateOne(
            filter, Updates.setOnInsert("collectionId", -1), new UpdateOptions().upsert(true));
    Bson isOlder =
        Filters.or(
            Filters.lt("collectionId", collection.id()),
            Filters.and(Filters.eq("collectionId", collection.id()), Filters.lt("time", time)));
    Bson isEarlierStop =
        Filters.or(Filters.ne("accepted", false), Filters.ne("collectionId", collection.id()));
    metadata.get().updateOne(Filters.and(filter, isOlder, isEarlierStop), Updates.unset(ID_HASHES));
    metadata
        .get()
        .updateOne(
            Filters.and(filter, isOlder),
            Updates.combine(
                Updates.set("collectionId", collection.id()),
                Updates.set("time", time),
                Updates.set("documentId", documentId == null ? BsonNull.VALUE : documentId),
                Updates.set("accepted", false),
                createHashAppend(hashes),
                createPendingReset()));
  }

  /**
   * Records writes up to {@code time} if their finding was not accepted then, and they have deleted
   * only documents that have caused its stop. Any other write needs the privilege to bypass the
   * validator. It keeps {@code accepted}, since any acceptance has followed them. Otherwise it does
   * nothing.
   */
  void recordRepair(
      MongoDatabase database, ManagedCollection collection, WrittenIds ids, BsonTimestamp time) {
    List<Bson> conditions = new ArrayList<>();
    conditions.add(Filters.eq(PREFIX + collection.name()));
    conditions.add(Filters.eq("collectionId", collection.id()));
    conditions.add(Filters.lt("time", time));
    if (!ids.getDeleted().isEmpty()) {
      conditions.add(Filters.all(ID_HASHES, ids.getDeleted()));
    }
    Bson filter = Filters.and(conditions);
    if (metadata.get().find(filter).first() != null
        && hasMatchAtTime(database, Filters.and(filter, Filters.eq("accepted", false)), time)) {
      List<BsonBinary> writtenHashes = new ArrayList<>(ids.getAll());
      writtenHashes.removeAll(ids.getDeleted());
      metadata
          .get()
          .updateOne(
              filter,
              Updates.combine(
                  Updates.set("time", time),
                  createHashAppend(writtenHashes),
                  createPendingReset()));
    }
  }

  private Bson createPendingReset() {
    List<Integer> indexes = shardIndexes.get();
    return Updates.combine(
        Updates.set(PENDING_SHARDS, indexes),
        Updates.set(LAST_SHARD, indexes.stream().reduce(-1, Math::max)));
  }

  private static Bson createHashAppend(List<BsonBinary> hashes) {
    return Updates.pushEach(ID_HASHES, hashes, new PushOptions().slice(-WrittenIds.MAX_COUNT));
  }

  /** Also returns false if the server no longer has a snapshot at {@code time}. */
  private static boolean hasMatchAtTime(MongoDatabase database, Bson filter, BsonTimestamp time) {
    BsonDocument command =
        new BsonDocument("find", new BsonString(Registration.COLLECTION))
            .append("filter", filter.toBsonDocument())
            .append(
                "readConcern",
                new BsonDocument("level", new BsonString("snapshot"))
                    .append("atClusterTime", time));
    try {
      return !database
          .runCommand(command, BsonDocument.class)
          .getDocument("cursor")
          .getArray("firstBatch")
          .isEmpty();
    } catch (MongoCommandException _) {
      // Without the order of write and acceptance, recordWrite requires a new acceptance.
      return false;
    }
  }

  /** Reads the foreign write log of all nodes. Calls must not overlap. */
  void reload() {
    latest =
        metadata
            .get()
            .find(Filters.and(Filters.regex(RecordFormat.ID, "^" + PREFIX), Filters.exists("time")))
            .projection(Projections.exclude(ID_HASHES))
            .map(ForeignWriteLog::decode)
            .into(new ArrayList<>());
  }

  /** Is {@link #describe}, after which the shard knows the foreign write log. */
  Report report(int shardIndex) {
    List<Finding> foreignWriteLog = latest;
    Map<Integer, String> problems = describe(foreignWriteLog, shardIndex);
    reportedByShard.put(shardIndex, foreignWriteLog);
    return new Report(foreignWriteLog, problems);
  }

  /** Removes a shard from the pending ones of each finding of {@code collectionIds} in a report. */
  void acknowledgeReport(Report report, int shardIndex, Set<Integer> collectionIds) {
    for (Finding finding : report.foreignWriteLog) {
      if (collectionIds.contains(finding.collectionId)
          && finding.pendingShards.contains(shardIndex)) {
        metadata.get().updateOne(finding.createFilter(), Updates.pull(PENDING_SHARDS, shardIndex));
      }
    }
  }

  /**
   * Starts {@code publisher} with the collection id of each accepted finding that is not published,
   * without waiting for it, and records each earlier call that has succeeded. A finding with a
   * pending shard waits, since that shard would build the renewed indexes from the earlier
   * documents.
   */
  void publishAcceptances(IntFunction<CompletableFuture<?>> publisher) {
    List<Finding> due =
        latest.stream()
            .filter(finding -> finding.isAccepted && !finding.isPublished)
            .filter(finding -> !addNewShards(finding) && finding.pendingShards.isEmpty())
            .toList();
    publications
        .keySet()
        .retainAll(due.stream().map(Finding::createFilter).collect(Collectors.toSet()));
    publications.values().removeIf(CompletableFuture::isCompletedExceptionally);
    for (Finding finding : due) {
      BsonDocument filter = finding.createFilter();
      Future<?> call =
          publications.computeIfAbsent(filter, _ -> publisher.apply(finding.collectionId));
      if (call.state() == Future.State.SUCCESS) {
        metadata
            .get()
            .updateOne(filter, Updates.set(PUBLISHED_TIME, new BsonTimestamp(finding.time)));
      }
    }
  }

  /** Makes the shards that splits have added since a finding pending. Returns whether any exist. */
  private boolean addNewShards(Finding finding) {
    List<Integer> added =
        shardIndexes.get().stream().filter(index -> index > finding.lastShard).toList();
    if (!added.isEmpty()) {
      metadata
          .get()
          .updateOne(
              finding.createFilter(),
              Updates.combine(
                  Updates.addEachToSet(PENDING_SHARDS, added),
                  Updates.max(LAST_SHARD, Collections.max(added))));
    }
    return !added.isEmpty();
  }

  /**
   * Follows the invalidation of a shard's cache, which accepted foreign writes then cannot concern.
   */
  void resetShard(int shardIndex) {
    reportedByShard.remove(shardIndex);
  }

  /** Describes each collection, by its id, whose latest state a shard must not use. */
  Map<Integer, String> describe(int shardIndex) {
    return describe(latest, shardIndex);
  }

  private Map<Integer, String> describe(List<Finding> foreignWriteLog, int shardIndex) {
    List<Finding> reported = reportedByShard.getOrDefault(shardIndex, foreignWriteLog);
    Map<Integer, String> problems = new HashMap<>();
    for (Finding finding : foreignWriteLog) {
      if (!finding.isAccepted || reported.stream().noneMatch(finding::isSameWrite)) {
        problems.put(finding.collectionId, finding.problem);
      }
    }
    return problems;
  }

  /**
   * Describes each collection, by its id, that a view must not read. It was opened at {@code
   * report}.
   */
  Map<Integer, String> describeSnapshot(Report report, long snapshotTime) {
    Map<Integer, String> problems = new HashMap<>();
    for (Finding finding : latest) {
      if (!finding.isAccepted) {
        problems.put(finding.collectionId, finding.problem);
      } else if (snapshotTime < finding.time
          || report.foreignWriteLog.stream()
              .noneMatch(known -> known.isSameWrite(finding) && known.hasResumed())) {
        problems.put(
            finding.collectionId,
            "the snapshot was opened before its collection resumed from a write of another program");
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
            ? "the oplog no longer shows whether another program has changed collection "
                + name
                + ", or that was renamed"
            : "another program has changed or deleted document %.200s of collection %s"
                .formatted(BsonToJson.format(documentId), name);
    return new Finding(
        document.getNumber("collectionId").intValue(),
        document.getTimestamp("time").getValue(),
        !BsonBoolean.FALSE.equals(document.get("accepted")),
        document.getTimestamp("time").equals(document.get(PUBLISHED_TIME)),
        document.getArray(PENDING_SHARDS, new BsonArray()).stream()
            .map(index -> index.asNumber().intValue())
            .toList(),
        document.getNumber(LAST_SHARD, new BsonInt32(Integer.MAX_VALUE)).intValue(),
        "%s; check its contents, then run db.getCollection('%s').updateOne({_id: '%s'}, {$set: {accepted: true}})"
            .formatted(cause, Registration.COLLECTION, id));
  }
}
