package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.MongoException;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.Edit;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.model.Catalog;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.runtime.ByteKey;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** One shard's documents, which share their collections with the database's other shards. */
record MongoShard(
    ManagedDatabase database, ShardId shard, ShardCounts shardCounts, Executor executor)
    implements DocumentDatabase {
  private static final int DUPLICATE_KEY = 11000;

  @Override
  public String getName() {
    return database.getConnection().name();
  }

  @Override
  public ValueMapping getValueMapping() {
    return BsonMapping.INSTANCE;
  }

  @Override
  public @Nullable EncodedPatch encodePatch(
      List<Edit> patch, int storedSize, @Nullable StoredDocument document) {
    return MongoPatch.encode(patch, storedSize, document);
  }

  @Override
  public CompletableFuture<Long> readFence(Catalog catalog) {
    return call(catalog, _ -> database.getFences().readLinearizably(getFenceFilter()));
  }

  @Override
  public CompletableFuture<ReadResult> read(
      Catalog catalog, List<ByteKey> keys, long snapshotTime) {
    return call(
        catalog,
        collections -> createReader(collections, snapshotTime).read(getFenceFilter(), keys));
  }

  @Override
  public CompletableFuture<List<ByteKey>> scanKeys(
      Catalog catalog, ByteKey fromKey, KeyFilter filter, int limit, long snapshotTime) {
    return call(
        catalog,
        collections -> createReader(collections, snapshotTime).scanKeys(fromKey, filter, limit));
  }

  @Override
  public CompletableFuture<WriteResult> write(
      Catalog catalog, List<Write> writes, long minFence, long newFence) {
    return call(
        catalog,
        collections -> {
          List<Integer> indexes =
              IntStream.range(0, writes.size())
                  .filter(index -> collections.containsKey(getCollectionId(writes.get(index))))
                  .boxed()
                  // The server executes adjacent inserts together, at a fraction of the cost.
                  .sorted(
                      Comparator.comparing(
                          index -> writes.get(index).expectedVersion() != NO_RECORD))
                  .toList();
          while (true) {
            BulkWrite bulk = createBulk(collections, indexes.stream().map(writes::get).toList());
            Fences.addRaise(bulk, getFenceFilter(), minFence, newFence, catalog.version());
            BsonDocument reply = database.getConnection().runAdminCommand(bulk.toCommand());
            BsonArray results = ShardReader.getFirstBatch(MongoConnection.requireDurable(reply));
            BsonDocument last = results.getLast().asDocument();
            if (last.getNumber("ok").intValue() == 1) {
              return toResult(reply, results, indexes);
            }
            // The command has stopped short of the fence, so its earlier writes remain unknown.
            requireExistingRecord(last);
            indexes = indexes.subList(last.getNumber("idx").intValue() + 1, indexes.size());
          }
        });
  }

  private BulkWrite createBulk(Map<Integer, ManagedCollection> collections, List<Write> writes) {
    BulkWrite bulk = new BulkWrite(database.getConnection().database().getName());
    for (Write write : writes) {
      bulk.addCompareAndSet(
          requireNonNull(collections.get(getCollectionId(write))), write, shard.index());
    }
    return bulk;
  }

  private WriteResult toResult(BsonDocument reply, BsonArray results, List<Integer> indexes) {
    BitSet applied = new BitSet();
    boolean isFenceRaised = false;
    for (BsonValue result : results) {
      int position = result.asDocument().getNumber("idx").intValue();
      boolean hasMatched = result.asDocument().getNumber("n").intValue() == 1;
      if (position < indexes.size()) {
        applied.set(indexes.get(position), hasMatched);
      } else {
        isFenceRaised = hasMatched;
      }
    }
    if (!isFenceRaised) {
      database.forgetCatalog();
    }
    return new WriteResult(isFenceRaised, applied, reply.getTimestamp("operationTime").getValue());
  }

  /** Throws unless an operation has failed because it would create a record that exists. */
  private void requireExistingRecord(BsonDocument failure) {
    if (failure.getNumber("code").intValue() != DUPLICATE_KEY
        || !failure.getDocument("keyPattern").keySet().equals(Set.of(RecordFormat.ID))) {
      database.forgetCatalog();
      throw TwofoldException.unavailable(
          "it rejects a write: " + failure.getString("errmsg").getValue());
    }
  }

  private static int getCollectionId(Write write) {
    return DocumentKeys.getCollectionId(write.key());
  }

  private BsonDocument getFenceFilter() {
    return Fences.createFilter(database.getFoundingId(), shard.index());
  }

  private ShardReader createReader(Map<Integer, ManagedCollection> collections, long snapshotTime) {
    return new ShardReader(database.getConnection(), collections, shard, shardCounts, snapshotTime);
  }

  /** Runs a task that gets the collections by id. */
  private <T> CompletableFuture<T> call(
      Catalog catalog, Function<Map<Integer, ManagedCollection>, T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Map<Integer, ManagedCollection> collections = new HashMap<>();
            database
                .applyCatalog(catalog)
                .collections()
                .forEach(each -> collections.put(each.id(), each));
            for (Catalog.DocumentCollection expected : catalog.collections().values()) {
              if (!collections.containsKey(expected.id())) {
                throw TwofoldException.unavailable(
                    "collection " + expected.name() + " has been dropped");
              }
            }
            collections.keySet().removeIf(id -> id >= catalog.nextId());
            return task.apply(collections);
          } catch (MongoException e) {
            database.forgetCatalog();
            throw TwofoldException.unavailable(MongoConnection.describeFailure(e));
          }
        },
        executor);
  }
}
