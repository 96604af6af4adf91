package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.ReadConcern;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;

/**
 * Reads a shard's documents and keys. Each command takes only its first batch, so that a result
 * comes from one server and is at most 16 MiB.
 *
 * @param collections by id
 */
record ShardReader(
    MongoConnection connection,
    Map<Integer, ManagedCollection> collections,
    ShardId shard,
    ShardCounts shardCounts,
    long snapshotTime) {
  private static final int MAX_SCANNED_KEYS = 10_000;

  static BsonArray getFirstBatch(BsonDocument reply) {
    return reply.getDocument("cursor").getArray("firstBatch");
  }

  /** Reads the fence and then the documents, in one aggregation. */
  ReadResult read(BsonDocument fenceFilter, List<ByteKey> keys) {
    Map<Integer, BsonArray> idsByCollection = new TreeMap<>();
    for (ByteKey key : keys) {
      idsByCollection
          .computeIfAbsent(DocumentKeys.getCollectionId(key), _ -> new BsonArray())
          .add(new BsonString(DocumentKeys.getName(key)));
    }
    idsByCollection.keySet().retainAll(collections.keySet());
    BsonArray pipeline = new BsonArray();
    pipeline.add(new BsonDocument("$match", fenceFilter));
    idsByCollection.forEach((id, ids) -> pipeline.add(createUnionStage(id, ids)));
    BsonDocument reply =
        runQuery(
            new BsonDocument("aggregate", new BsonString(Registration.COLLECTION))
                .append("pipeline", pipeline)
                .append("cursor", new BsonDocument("batchSize", new BsonInt32(keys.size() + 2))));
    BsonInt64 cursorId = reply.getDocument("cursor").getInt64("id");
    if (cursorId.getValue() == 0) {
      return decodeResults(getFirstBatch(reply), keys);
    }
    connection.runCommand(
        new BsonDocument("killCursors", new BsonString(Registration.COLLECTION))
            .append("cursors", new BsonArray(List.of(cursorId))));
    ReadResult partial = decodeResults(getFirstBatch(reply), List.of());
    if (partial.documents().containsKey(keys.getFirst())) {
      return partial;
    }
    if (keys.size() == 1) {
      throw TwofoldException.unavailable(
          "document '%s' is too large to read".formatted(DocumentKeys.getName(keys.getFirst())));
    }
    return read(fenceFilter, keys.subList(0, 1));
  }

  List<ByteKey> scanKeys(ByteKey fromKey, KeyFilter filter, int limit) {
    List<ByteKey> firstKeys =
        collections.keySet().stream().map(id -> DocumentKeys.encode(id, "")).sorted().toList();
    List<ByteKey> keys = new ArrayList<>();
    for (ByteKey firstKey : firstKeys) {
      if (fromKey.compareTo(DocumentKeys.getCollectionEnd(firstKey)) < 0) {
        scanCollection(fromKey.compareTo(firstKey) > 0 ? fromKey : firstKey, filter, limit, keys);
      }
    }
    return keys;
  }

  /** Only an intent names its shard. Other keys are read from the _id index, for all shards. */
  private void scanCollection(ByteKey fromKey, KeyFilter filter, int limit, List<ByteKey> keys) {
    int collectionId = DocumentKeys.getCollectionId(fromKey);
    int pageSize = Math.min(MAX_SCANNED_KEYS, limit * shardCounts.document());
    while (keys.size() < limit) {
      BsonDocument query = createIdQuery("$gte", new BsonString(DocumentKeys.getName(fromKey)));
      List<ByteKey> page =
          filter == KeyFilter.WITH_BODY
              ? findKeys(collectionId, query, "_id_", pageSize)
              : findKeys(
                  collectionId,
                  query.append(RecordFormat.SHARD_PATH, new BsonInt32(shard.index())),
                  MongoCollections.INTENT_INDEX,
                  limit);
      if (page.isEmpty()) {
        return;
      }
      List<ByteKey> matches =
          filter == KeyFilter.WITH_BODY ? selectOwnBodies(collectionId, page) : page;
      keys.addAll(matches.subList(0, Math.min(matches.size(), limit - keys.size())));
      fromKey = DocumentKeys.getSuccessor(page.getLast());
    }
  }

  private List<ByteKey> selectOwnBodies(int collectionId, List<ByteKey> keys) {
    BsonArray ids = new BsonArray();
    for (ByteKey key : keys) {
      if (DocumentKeys.locate(key, shardCounts).equals(shard)) {
        ids.add(new BsonString(DocumentKeys.getName(key)));
      }
    }
    BsonDocument query =
        createIdQuery("$in", ids)
            .append(RecordFormat.ABSENT_PATH, new BsonDocument("$exists", BsonBoolean.FALSE));
    return findKeys(collectionId, query, "_id_", keys.size());
  }

  private List<ByteKey> findKeys(int collectionId, BsonDocument query, String index, int limit) {
    BsonDocument idField = new BsonDocument(RecordFormat.ID, new BsonInt32(1));
    BsonDocument reply =
        runQuery(
            new BsonDocument("find", getCollectionName(collectionId))
                .append("filter", query)
                .append("hint", new BsonString(index))
                .append("sort", idField)
                .append("projection", idField)
                .append("limit", new BsonInt32(limit))
                .append("batchSize", new BsonInt32(limit))
                .append("singleBatch", BsonBoolean.TRUE));
    return getFirstBatch(reply).stream()
        .map(document -> toKey(collectionId, document.asDocument()))
        .toList();
  }

  private BsonDocument createUnionStage(int collectionId, BsonArray ids) {
    BsonDocument wrapper =
        new BsonDocument("collection", new BsonInt32(collectionId))
            .append("record", new BsonString("$$ROOT"));
    List<BsonDocument> stages =
        List.of(
            new BsonDocument("$match", createIdQuery("$in", ids)),
            new BsonDocument("$replaceWith", wrapper));
    return new BsonDocument(
        "$unionWith",
        new BsonDocument("coll", getCollectionName(collectionId))
            .append("pipeline", new BsonArray(stages)));
  }

  /** Each of {@code searchedKeys} that {@code results} lacks has no record. */
  private static ReadResult decodeResults(BsonArray results, List<ByteKey> searchedKeys) {
    Map<ByteKey, StoredDocument> documents = new HashMap<>();
    searchedKeys.forEach(key -> documents.put(key, StoredDocument.MISSING));
    long fence = Fences.MISSING;
    for (BsonValue value : results) {
      BsonDocument result = value.asDocument();
      if (result.get("record") instanceof BsonDocument record) {
        ByteKey key = toKey(result.getInt32("collection").getValue(), record);
        documents.put(key, RecordFormat.decodeRecord(record));
      } else {
        fence = Fences.decodeFence(result);
      }
    }
    return new ReadResult(fence, documents);
  }

  private BsonDocument runQuery(BsonDocument command) {
    BsonDocument readConcern =
        snapshotTime == DocumentDatabase.LATEST
            ? ReadConcern.MAJORITY.asDocument()
            : ReadConcern.SNAPSHOT
                .asDocument()
                .append("atClusterTime", new BsonTimestamp(snapshotTime));
    return connection.runCommand(command.append("readConcern", readConcern));
  }

  private BsonString getCollectionName(int collectionId) {
    return new BsonString(requireNonNull(collections.get(collectionId)).name());
  }

  private static BsonDocument createIdQuery(String operator, BsonValue operand) {
    return new BsonDocument(RecordFormat.ID, new BsonDocument(operator, operand));
  }

  private static ByteKey toKey(int collectionId, BsonDocument document) {
    return DocumentKeys.encode(collectionId, document.getString(RecordFormat.ID).getValue());
  }
}
