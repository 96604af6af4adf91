package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.MongoCommandException;
import com.mongodb.ReadConcern;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard's documents and keys. Each command takes only its first batch, so that a result
 * comes from one server and is at most 16 MiB.
 *
 * @param collections by id
 * @param sharedReads null for a snapshot, and for reads with a long timeout
 */
record ShardReader(
    MongoConnection connection,
    Map<Integer, ManagedCollection> collections,
    ShardId shard,
    ShardMap shardMap,
    ReadLimiter limiter,
    @Nullable SharedReads sharedReads,
    long snapshotTime,
    long minTimeoutMs) {
  private static final int MAX_SCANNED_KEYS = 10_000;

  /** The error code for a hint that names no index. */
  private static final int BAD_VALUE = 2;

  /** What a read has found so far. */
  private static final class PartialRead {
    final Map<ByteKey, StoredDocument> documents = new HashMap<>();
    final Map<ByteKey, String> validationErrors = new HashMap<>();
    long fence;
    long clusterTime;
    int keyCount;
    long byteCount;
  }

  static BsonArray getFirstBatch(BsonDocument reply) {
    return reply.getDocument("cursor").getArray("firstBatch");
  }

  /** {@code findForeignWrites} describes the collections that are stopped as of a cluster time. */
  ReadResult read(
      BsonValue fenceId, List<ByteKey> keys, LongFunction<Map<Integer, String>> findForeignWrites) {
    Map<Integer, List<ByteKey>> keysByCollection = new LinkedHashMap<>();
    PartialRead read = new PartialRead();
    for (ByteKey key : keys.subList(0, Math.min(keys.size(), limiter.getMaxKeyCount()))) {
      int id = DocumentKeys.getCollectionId(key);
      if (collections.containsKey(id)) {
        keysByCollection.computeIfAbsent(id, _ -> new ArrayList<>()).add(key);
      } else {
        read.documents.put(key, StoredDocument.MISSING);
      }
    }
    if (keysByCollection.isEmpty()) {
      BsonArray stages = FencingTokens.createReadStages(new BsonArray(List.of(fenceId)));
      FetchedRecords fetched =
          FetchedRecords.decode(
              runQuery(0, createAggregation(Registration.COLLECTION, stages, 1))
                  .getDocument("cursor"));
      read.fence = fetched.getFence(fenceId);
      read.clusterTime = fetched.clusterTime();
    } else {
      for (List<ByteKey> group : keysByCollection.values()) {
        if (!readCollection(group, fenceId, read)) {
          break;
        }
      }
      limiter.recordRead(read.keyCount, read.byteCount);
    }
    return new ReadResult(
        read.fence,
        read.documents,
        read.validationErrors,
        findForeignWrites.apply(read.clusterTime));
  }

  /**
   * Adds a prefix of one collection's {@code keys} to {@code read}, and returns whether that can
   * take more.
   */
  private boolean readCollection(List<ByteKey> keys, BsonValue fenceId, PartialRead read) {
    ManagedCollection collection =
        requireNonNull(collections.get(DocumentKeys.getCollectionId(keys.getFirst())));
    long expectedBytes = limiter.estimateBytes(keys.size());
    FetchedRecords shared =
        sharedReads == null || expectedBytes > SharedReads.MAX_REPLY_BYTES / 4
            ? null
            : sharedReads.fetch(
                collection,
                toIds(keys),
                fenceId,
                expectedBytes,
                (ids, fenceIds) ->
                    limiter.runRead(() -> fetchSmallRecords(collection, ids, fenceIds)));
    if (shared != null) {
      return addRecords(keys, shared, fenceId, read);
    }
    return limiter.runRead(
        () -> {
          List<ByteKey> prefix = new ArrayList<>(keys);
          FetchedRecords fetched = fetchPrefix(collection, prefix, fenceId);
          return addRecords(prefix, fetched, fenceId, read);
        });
  }

  private boolean addRecords(
      List<ByteKey> keys, FetchedRecords fetched, BsonValue fenceId, PartialRead read) {
    long fence = fetched.getFence(fenceId);
    if (read.keyCount > 0 && fence != read.fence) {
      return false;
    }
    read.fence = fence;
    read.clusterTime = Math.max(read.clusterTime, fetched.clusterTime());
    for (ByteKey key : keys) {
      if (!tryAddRecord(key, fetched.records().get(toId(key)), read)) {
        return false;
      }
    }
    return true;
  }

  private boolean tryAddRecord(ByteKey key, @Nullable RawBsonDocument record, PartialRead read) {
    int size = record == null ? 0 : RecordFormat.getSize(record);
    if (read.keyCount > 0 && read.byteCount + size > ReadLimiter.MAX_READ_BYTES) {
      return false;
    }
    read.keyCount++;
    read.byteCount += size;
    try {
      read.documents.put(key, record == null ? StoredDocument.MISSING : decodeRecord(key, record));
    } catch (RuntimeException e) {
      read.validationErrors.put(key, String.valueOf(e.getMessage()));
    }
    return true;
  }

  /** Under another key type than {@code integer}, the key tells the type of its id. */
  private StoredDocument decodeRecord(ByteKey key, RawBsonDocument record) {
    StoredDocument document = ReadLimiter.decodeRecord(record);
    return getCollection(DocumentKeys.getCollectionId(key)).keyType() == KeyType.INTEGER
            && toId(key).isInt32()
            && record.get(RecordFormat.ID) instanceof BsonInt64
        ? document.withLongId()
        : document;
  }

  private @Nullable FetchedRecords fetchSmallRecords(
      ManagedCollection collection, BsonArray ids, BsonArray fenceIds) {
    RawBsonDocument cursor = fetchFirstBatch(collection, ids, fenceIds);
    return isExhausted(cursor) && RecordFormat.getSize(cursor) <= SharedReads.MAX_REPLY_BYTES
        ? FetchedRecords.decode(cursor)
        : null;
  }

  /** Shortens {@code keys} until one reply has their records and the fence. */
  private FetchedRecords fetchPrefix(
      ManagedCollection collection, List<ByteKey> keys, BsonValue fenceId) {
    while (true) {
      BsonDocument cursor =
          fetchFirstBatch(collection, toIds(keys), new BsonArray(List.of(fenceId)));
      if (isExhausted(cursor)) {
        return FetchedRecords.decode(cursor);
      }
      if (keys.size() == 1) {
        throw TwofoldException.unavailable(
            "document '%s' is too large to read".formatted(DocumentKeys.getName(keys.getFirst())));
      }
      int count = Math.clamp(cursor.getArray("firstBatch").size(), 1, keys.size() / 2);
      keys.subList(count, keys.size()).clear();
    }
  }

  /** Returns the cursor of an aggregation, and closes it on the server. */
  private RawBsonDocument fetchFirstBatch(
      ManagedCollection collection, BsonArray ids, BsonArray fenceIds) {
    BsonDocument union =
        new BsonDocument("coll", new BsonString(Registration.COLLECTION))
            .append("pipeline", FencingTokens.createReadStages(fenceIds));
    List<BsonDocument> stages =
        List.of(
            new BsonDocument("$match", createIdQuery("$in", ids)),
            new BsonDocument("$unionWith", union));
    BsonDocument cursor =
        runQuery(
                collection.startTime(),
                createAggregation(
                        collection.name(), new BsonArray(stages), ids.size() + fenceIds.size())
                    .append("collectionUUID", collection.uuid()))
            .getDocument("cursor");
    if (!isExhausted(cursor)) {
      connection.runCommand(
          new BsonDocument("killCursors", new BsonString(collection.name()))
              .append("cursors", new BsonArray(List.of(cursor.getInt64("id")))));
    }
    return (RawBsonDocument) cursor;
  }

  private static boolean isExhausted(BsonDocument cursor) {
    return cursor.getInt64("id").getValue() == 0;
  }

  /** Returns whether a collection can have keys from {@code fromKey} and below {@code toKey}. */
  static boolean overlapsRange(int collectionId, ByteKey fromKey, @Nullable ByteKey toKey) {
    ByteKey firstKey = DocumentKeys.encode(collectionId, "");
    return fromKey.compareTo(DocumentKeys.getCollectionEnd(firstKey)) < 0
        && isBelow(firstKey, toKey);
  }

  private static boolean isBelow(ByteKey key, @Nullable ByteKey toKey) {
    return toKey == null || key.compareTo(toKey) < 0;
  }

  List<ByteKey> scanKeys(
      ByteKey fromKey,
      @Nullable ByteKey toKey,
      KeyFilter filter,
      int limit,
      BooleanSupplier isCancelled) {
    List<ByteKey> firstKeys =
        collections.values().stream()
            .filter(each -> filter == KeyFilter.WITH_BODY || each.hasIntentIndex())
            .map(each -> DocumentKeys.encode(each.id(), ""))
            .sorted()
            .toList();
    List<ByteKey> keys = new ArrayList<>();
    for (ByteKey firstKey : firstKeys) {
      if (overlapsRange(DocumentKeys.getCollectionId(firstKey), fromKey, toKey)) {
        scanCollection(
            fromKey.compareTo(firstKey) > 0 ? fromKey : firstKey,
            toKey,
            filter,
            limit,
            isCancelled,
            keys);
      }
    }
    return keys;
  }

  /** Only an intent names its shard. Other keys are read from the _id index, for all shards. */
  private void scanCollection(
      ByteKey fromKey,
      @Nullable ByteKey toKey,
      KeyFilter filter,
      int limit,
      BooleanSupplier isCancelled,
      List<ByteKey> keys) {
    int collectionId = DocumentKeys.getCollectionId(fromKey);
    int pageSize = Math.min(MAX_SCANNED_KEYS, limit * shardMap.getShardCount(Role.DOCUMENT));
    IdScanner scanner =
        new IdScanner(
            getCollection(collectionId).keyType(),
            (condition, isDescending, count) ->
                findField(
                        collectionId,
                        new BsonDocument(RecordFormat.ID, condition),
                        "_id_",
                        isDescending,
                        count,
                        RecordFormat.ID)
                    .map(record -> decodeListedKey(collectionId, record))
                    .toList());
    while (keys.size() < limit && isBelow(fromKey, toKey)) {
      if (isCancelled.getAsBoolean()) {
        throw new CancellationException();
      }
      List<ByteKey> page =
          filter == KeyFilter.WITH_BODY
              ? scanner.listKeys(fromKey, pageSize)
              : findIntentKeys(fromKey, limit);
      if (page.isEmpty()) {
        return;
      }
      List<ByteKey> matches =
          filter == KeyFilter.WITH_BODY ? selectOwnBodies(collectionId, page) : page;
      keys.addAll(
          matches.stream().filter(key -> isBelow(key, toKey)).limit(limit - keys.size()).toList());
      fromKey = DocumentKeys.getSuccessor(page.getLast());
    }
  }

  /** Creates a dropped index again, since a scan without it reads the whole collection. */
  private List<ByteKey> findIntentKeys(ByteKey fromKey, int limit) {
    int collectionId = DocumentKeys.getCollectionId(fromKey);
    BsonDocument query = createIdQuery("$gte", toId(fromKey));
    query.append(RecordFormat.SHARD_PATH, new BsonInt32(shard.index()));
    try {
      return findKeys(collectionId, query, MongoCollections.INTENT_INDEX, limit);
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != BAD_VALUE) {
        throw e;
      }
      new MongoCollections(connection, connection.database())
          .createIntentIndex(requireNonNull(collections.get(collectionId)));
      // An earlier snapshot cannot use the new index.
      return findKeys(collectionId, query, "_id_", limit);
    }
  }

  private List<ByteKey> selectOwnBodies(int collectionId, List<ByteKey> keys) {
    BsonArray ids =
        toIds(
            keys.stream().filter(key -> DocumentKeys.locate(key, shardMap).equals(shard)).toList());
    BsonDocument query =
        createIdQuery("$in", ids)
            .append(RecordFormat.ABSENT_PATH, new BsonDocument("$exists", BsonBoolean.FALSE));
    return findKeys(collectionId, query, "_id_", keys.size()).stream().sorted().toList();
  }

  List<WriteTimeStore.Stamp> readWriteTimes(List<ByteKey> keys) {
    int collectionId = DocumentKeys.getCollectionId(keys.getFirst());
    if (!collections.containsKey(collectionId)) {
      return List.of();
    }
    return findField(
            collectionId,
            createIdQuery("$in", toIds(keys)),
            "_id_",
            false,
            keys.size(),
            RecordFormat.METADATA)
        .map(record -> RecordFormat.decodeStamp(toKey(collectionId, record), record))
        .sorted(Comparator.comparing(WriteTimeStore.Stamp::key))
        .toList();
  }

  private List<ByteKey> findKeys(int collectionId, BsonDocument query, String index, int limit) {
    return findField(collectionId, query, index, false, limit, RecordFormat.ID)
        .map(record -> decodeListedKey(collectionId, record))
        .toList();
  }

  /** Returns the _id and {@code field} of each match, in the order of the ids. */
  private Stream<RawBsonDocument> findField(
      int collectionId,
      BsonDocument query,
      String index,
      boolean isDescending,
      int limit,
      String field) {
    ManagedCollection collection = requireNonNull(collections.get(collectionId));
    BsonDocument order = new BsonDocument(RecordFormat.ID, new BsonInt32(isDescending ? -1 : 1));
    BsonDocument reply =
        runQuery(
            collection.startTime(),
            new BsonDocument("find", new BsonString(collection.name()))
                .append("collectionUUID", collection.uuid())
                .append("filter", query)
                .append("hint", new BsonString(index))
                .append("sort", order)
                .append("projection", new BsonDocument(field, new BsonInt32(1)))
                .append("limit", new BsonInt32(limit))
                .append("batchSize", new BsonInt32(limit))
                .append("singleBatch", BsonBoolean.TRUE));
    return getFirstBatch(reply).stream().map(RawBsonDocument.class::cast);
  }

  /** A scan would omit an _id that is not UTF-8, and could not continue after it. */
  private static ByteKey decodeListedKey(int collectionId, RawBsonDocument idField) {
    ByteKey key = toKey(collectionId, idField);
    if (!RecordFormat.isDecodable(idField)) {
      throw TwofoldException.unavailable(
          "cannot read document '%s': its _id is not valid UTF-8"
              .formatted(DocumentKeys.getName(key)));
    }
    return key;
  }

  /** The first batch has room for the results and their end. */
  private static BsonDocument createAggregation(
      String collection, BsonArray stages, int resultCount) {
    return new BsonDocument("aggregate", new BsonString(collection))
        .append("pipeline", stages)
        .append("cursor", new BsonDocument("batchSize", new BsonInt32(resultCount + 1)));
  }

  private BsonArray toIds(List<ByteKey> keys) {
    return new BsonArray(keys.stream().map(this::toId).toList());
  }

  private BsonValue toId(ByteKey key) {
    return DocumentIds.toId(getCollection(DocumentKeys.getCollectionId(key)).keyType(), key);
  }

  private ManagedCollection getCollection(int collectionId) {
    return requireNonNull(collections.get(collectionId));
  }

  /**
   * Without a snapshot time, the server reads at a recent majority-committed one.
   *
   * @param minTime replaces an earlier snapshot time, as an idle shard has for a new collection
   */
  private BsonDocument runQuery(long minTime, BsonDocument command) {
    BsonDocument readConcern = ReadConcern.SNAPSHOT.asDocument();
    if (snapshotTime != DocumentDatabase.LATEST) {
      readConcern.put("atClusterTime", new BsonTimestamp(Math.max(snapshotTime, minTime)));
    }
    return connection
        .database()
        .withTimeout(Math.max(minTimeoutMs, connection.getTimeoutMs()), TimeUnit.MILLISECONDS)
        .runCommand(command.append("readConcern", readConcern), RawBsonDocument.class);
  }

  private static BsonDocument createIdQuery(String operator, BsonValue operand) {
    return new BsonDocument(RecordFormat.ID, new BsonDocument(operator, operand));
  }

  private static ByteKey toKey(int collectionId, BsonDocument document) {
    return DocumentKeys.encode(
        collectionId, DocumentIds.toName(requireNonNull(document.get(RecordFormat.ID))));
  }
}
