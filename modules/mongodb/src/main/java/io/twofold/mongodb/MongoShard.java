package io.twofold.mongodb;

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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** One shard's documents, which share their collections with the database's other shards. */
record MongoShard(
    ManagedDatabase database, ShardId shard, ShardCounts shardCounts, Executor executor)
    implements DocumentDatabase {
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
    database.getFindings().resetShard(shard.index());
    return call(catalog, _ -> database.getFences().readLinearizably(getFenceFilter()));
  }

  @Override
  public CompletableFuture<ReadResult> read(
      Catalog catalog, List<ByteKey> keys, long snapshotTime) {
    return call(
        catalog,
        collections ->
            createReader(collections, snapshotTime)
                .read(
                    getFenceFilter(),
                    keys,
                    time -> awaitForeignWrites(catalog, time, snapshotTime)));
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
          WriteResult result =
              database
                  .getFlushSession(shard.index())
                  .write(
                      collections,
                      writes.stream()
                          .filter(
                              write ->
                                  collections.containsKey(
                                      DocumentKeys.getCollectionId(write.key())))
                          .toList(),
                      Fences.createRaiseFilter(
                          getFenceFilter(), minFence, newFence, catalog.version()),
                      newFence,
                      time -> awaitForeignWrites(catalog, time, LATEST));
          if (!(result instanceof WriteResult.Committed)) {
            database.forgetCatalog();
          }
          return result;
        });
  }

  @Override
  public CompletableFuture<Map<Integer, String>> findForeignWrites(Catalog catalog) {
    return call(
        catalog,
        _ -> {
          Registration registration = database.applyCatalog(catalog);
          database.getDetector().refreshFindings(registration);
          return registration.selectManaged(database.getFindings().report(shard.index()));
        });
  }

  /** Is {@link #findForeignWrites} for a call that has seen the state at {@code clusterTime}. */
  private Map<Integer, String> awaitForeignWrites(
      Catalog catalog, long clusterTime, long snapshotTime) {
    Registration registration = database.applyCatalog(catalog);
    database.getDetector().awaitFindings(registration, clusterTime);
    return registration.selectManaged(database.getFindings().describe(shard.index(), snapshotTime));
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
    // Unlike supplyAsync, this fails the future, and not the caller, once the store is closed.
    return CompletableFuture.completedFuture(catalog)
        .thenApplyAsync(
            _ -> {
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
