package io.twofold.mongodb;

import static java.util.Objects.requireNonNull;

import com.mongodb.MongoException;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.external.DocumentDatabase.WriteResult;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.Edit;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.replication.external.InheritedFence;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** One shard's documents, which share their collections with the database's other shards. */
record MongoShard(
    ManagedDatabase database,
    ShardId shard,
    ShardMap shardMap,
    long leaderId,
    ReadLimiter limiter,
    AtomicReference<ForeignWriteLog.Report> lastReport,
    Executor executor,
    long minReadTimeoutMs)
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
  public boolean tryCheckIndexes(int collectionId, EncodedPatch patch) {
    return database.getIndexRestrictions(collectionId).tryValidate((MongoPatch) patch);
  }

  @Override
  public int countStorableValues(int collectionId, EncodedPatch body, List<EncodedPatch> values) {
    List<MongoPatch.Replacement> fittingValues = new ArrayList<>();
    long size = body.storedSize();
    for (EncodedPatch value : values) {
      size += value.storedSize() + MongoPatch.MAX_EXTRA_INDEX_BYTES;
      if (size <= RecordFormat.MAX_BODY_SIZE) {
        fittingValues.add((MongoPatch.Replacement) value);
      }
    }
    return database
        .getIndexRestrictions(collectionId)
        .countIndexableValues((MongoPatch.Replacement) body, fittingValues);
  }

  @Override
  public boolean restrictsStructure(int collectionId, EncodedPatch patch) {
    return database.getIndexRestrictions(collectionId).restrictsStructure((MongoPatch) patch);
  }

  @Override
  public boolean needsDryRun(int collectionId, EncodedPatch patch) {
    return database.getIndexRestrictions(collectionId).needsDryRun((MongoPatch) patch);
  }

  @Override
  public CompletableFuture<DryRunResult> dryRun(
      Catalog catalog, List<ByteKey> keys, List<EncodedPatch> bodies) {
    int collectionId = DocumentKeys.getCollectionId(keys.getFirst());
    return call(
        () -> {
          ManagedCollection collection = getCollections(catalog, LATEST).get(collectionId);
          if (collection == null) {
            throw TwofoldException.unavailable("it lacks the collection with id " + collectionId);
          }
          return new DryRunner(database.getConnection(), collection)
              .runBodies(
                  database.getIndexRestrictions(collectionId).structure().dependsOnId()
                      ? keys
                      : List.of(),
                  bodies.stream().map(MongoPatch.Replacement.class::cast).toList());
        });
  }

  @Override
  public DocumentDatabase withMinReadTimeout(long timeoutMs) {
    return new MongoShard(
        database,
        shard,
        shardMap,
        leaderId,
        database.getSlowReadLimiter(shard.index()),
        lastReport,
        executor,
        timeoutMs);
  }

  @Override
  public DocumentDatabase withPresentAcceptances() {
    return new MongoShard(
        database,
        shard,
        shardMap,
        leaderId,
        limiter,
        new AtomicReference<>(lastReport.get()),
        executor,
        minReadTimeoutMs);
  }

  @Override
  public CompletableFuture<Long> readFence(Catalog catalog) {
    database.getForeignWriteLog().resetShard(shard.index());
    return call(
        () -> {
          database.readRegistration(catalog);
          return database.getFences().readLinearizably(getFenceFilter());
        });
  }

  @Override
  public boolean isCreatedEmpty(int collectionId) {
    return database.isCreatedEmpty(collectionId);
  }

  @Override
  public long getLeaderId() {
    return leaderId;
  }

  @Override
  public CompletableFuture<Boolean> replaceFence(
      long expectedFence, long expectedLeaderId, long newFence) {
    return call(
        () -> {
          // The change stream and the registration may be those of the newer state.
          database.forgetCatalog();
          database.revokeUnusedAttachments();
          return database
              .getFences()
              .tryReplaceFence(getFenceFilter(), expectedFence, expectedLeaderId, newFence);
        });
  }

  @Override
  public CompletableFuture<?> checkOlderCollections(Catalog catalog) {
    return call(
        () -> {
          database.checkOlderCollections(catalog);
          return catalog;
        });
  }

  @Override
  public CompletableFuture<?> refreshForeignWrites(Catalog catalog) {
    return call(
        () -> {
          database.getDetector().refreshForeignWriteLog(database.getRegistration(catalog));
          return catalog;
        });
  }

  @Override
  public CompletableFuture<?> inheritFence(InheritedFence inherited) {
    return call(
        () -> {
          database.getFences().inheritFence(database.getFoundingId(), shard.index(), inherited);
          return inherited;
        });
  }

  @Override
  public CompletableFuture<ReadResult> read(
      Catalog catalog, List<ByteKey> keys, long snapshotTime) {
    return call(
        () -> {
          Map<Integer, ManagedCollection> collections = getCollections(catalog, snapshotTime);
          return createReader(collections, snapshotTime)
              .read(
                  getFenceFilter().getString(RecordFormat.ID),
                  keys,
                  time -> awaitForeignWrites(catalog, collections, time, snapshotTime));
        });
  }

  @Override
  public CompletableFuture<List<ByteKey>> scanKeys(
      Catalog catalog,
      ByteKey fromKey,
      @Nullable ByteKey toKey,
      KeyFilter filter,
      int limit,
      long snapshotTime,
      BooleanSupplier isCancelled) {
    return call(
        () -> {
          Map<Integer, ManagedCollection> collections = getCollections(catalog, snapshotTime);
          // A view's read checks its whole range, and an index build lists one collection.
          describePending(catalog, collections)
              .forEach(
                  (id, problem) -> {
                    if (filter == KeyFilter.WITH_BODY
                        && ShardReader.overlapsRange(
                            id, fromKey, DocumentKeys.getSuccessor(fromKey))) {
                      throw TwofoldException.unavailable(problem);
                    }
                  });
          return createReader(collections, snapshotTime)
              .scanKeys(fromKey, toKey, filter, limit, isCancelled);
        });
  }

  @Override
  public CompletableFuture<List<WriteTimeStore.Stamp>> readWriteTimes(
      Catalog catalog, List<ByteKey> keys) {
    return call(() -> createReader(getCollections(catalog, LATEST), LATEST).readWriteTimes(keys));
  }

  @Override
  public CompletableFuture<WriteResult> write(
      Catalog catalog, List<Write> writes, long minFence, long newFence) {
    return call(
        () -> {
          Map<Integer, ManagedCollection> collections = getCollections(catalog, LATEST);
          WriteResult rejection =
              FlushSession.findStoppedWrite(writes, describePending(catalog, collections));
          if (rejection != null) {
            return rejection;
          }
          // After the commit, a failure would leave it unknown whether a collection is attached.
          List<Integer> createdIds = database.listPendingCreations(catalog, collections.keySet());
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
                      FencingTokens.createRaiseFilter(
                          getFenceFilter(), minFence, newFence, catalog.version()),
                      newFence,
                      leaderId,
                      time -> awaitForeignWrites(catalog, collections, time, LATEST));
          if (result instanceof WriteResult.Committed) {
            database.addPendingCreations(createdIds);
            database.applyCatalog(catalog);
          } else if (!(result instanceof WriteResult.Rejected rejected
              && rejected.isUnstorable())) {
            database.forgetCatalog();
          }
          return result;
        });
  }

  @Override
  public CompletableFuture<ForeignWrites> findForeignWrites(
      Catalog catalog, Set<Integer> drainedIds) {
    return call(
        () -> {
          Map<Integer, ManagedCollection> collections = getCollections(catalog, LATEST);
          Registration registration = database.getRegistration(catalog);
          database
              .getForeignWriteLog()
              .acknowledgeReport(
                  requireNonNull(lastReport.get()),
                  shard.index(),
                  database.getDetector().selectResumable(drainedIds));
          database.runPeriodicTasks(shard.index(), catalog);
          database.getDetector().refreshForeignWriteLog(registration);
          // Without a failure, the caller's next write creates the pending collections.
          Map<Integer, String> problems =
              database.hasUpdateFailed() ? describePending(catalog, collections) : new HashMap<>();
          ForeignWriteLog.Report report = database.getForeignWriteLog().report(shard.index());
          MongoCollections.Damage damage = database.getDamage();
          lastReport.set(report);
          problems.putAll(registration.selectManaged(report.stopped()));
          problems.putAll(registration.selectManaged(damage.losses()));
          Map<Integer, String> refusals = new HashMap<>(damage.guardProblems());
          refusals.putAll(registration.selectManaged(report.describeResuming()));
          if (database.hasUpdateFailed()) {
            registration.collections().stream()
                .filter(each -> !collections.containsKey(each.id()))
                .forEach(
                    each ->
                        refusals.put(
                            each.id(),
                            "it still manages collection %s, since %s"
                                .formatted(each.name(), database.describePendingChange())));
          }
          return new ForeignWrites(problems, refusals);
        });
  }

  /** Is {@link #findForeignWrites} for a call that has seen the state at {@code clusterTime}. */
  private Map<Integer, String> awaitForeignWrites(
      Catalog catalog,
      Map<Integer, ManagedCollection> collections,
      long clusterTime,
      long snapshotTime) {
    Registration registration = database.getRegistration(catalog);
    database.getDetector().awaitForeignWriteLog(registration, clusterTime);
    Map<Integer, String> problems = describePending(catalog, collections);
    problems.putAll(
        registration.selectManaged(
            snapshotTime == LATEST
                ? database.getForeignWriteLog().describe(shard.index())
                : database
                    .getForeignWriteLog()
                    .describeSnapshot(requireNonNull(lastReport.get()), snapshotTime)));
    return problems;
  }

  /** Describes each collection of {@code catalog} that is not in {@code collections}, by its id. */
  private Map<Integer, String> describePending(
      Catalog catalog, Map<Integer, ManagedCollection> collections) {
    Map<Integer, String> problems = new HashMap<>();
    for (Catalog.DocumentCollection expected : catalog.collections().values()) {
      if (!collections.containsKey(expected.id())) {
        String problem =
            "it lacks collection "
                + expected.name()
                + ", since "
                + (database.getRegistration(catalog).hasApplied(catalog)
                    ? "that has been dropped"
                    : database.describePendingChange());
        problems.put(
            expected.id(), database.getDamage().losses().getOrDefault(expected.id(), problem));
      }
    }
    return problems;
  }

  private BsonDocument getFenceFilter() {
    return FencingTokens.createFilter(database.getFoundingId(), shard.index());
  }

  private ShardReader createReader(Map<Integer, ManagedCollection> collections, long snapshotTime) {
    return new ShardReader(
        database.getConnection(),
        collections,
        shard,
        shardMap,
        limiter,
        snapshotTime == LATEST && minReadTimeoutMs == 0 ? database.getSharedReads() : null,
        snapshotTime,
        minReadTimeoutMs);
  }

  /**
   * Returns the registered collections that are not lost, by id. A snapshot waits for the leader to
   * create them.
   */
  private Map<Integer, ManagedCollection> getCollections(Catalog catalog, long snapshotTime) {
    Registration registration = database.getRegistration(catalog);
    if (snapshotTime != LATEST
        && !registration.hasApplied(catalog)
        && !database.hasUpdateFailed()) {
      database.awaitCatalog(catalog);
      registration = database.getRegistration(catalog);
    }
    registration.requireSameHistory(catalog);
    Map<Integer, ManagedCollection> collections = new HashMap<>();
    registration.collections().forEach(each -> collections.put(each.id(), each));
    for (Catalog.DocumentCollection expected : catalog.collections().values()) {
      if (snapshotTime == LATEST
          && !collections.containsKey(expected.id())
          && registration.hasApplied(catalog)) {
        throw TwofoldException.unavailable("collection " + expected.name() + " has been dropped");
      }
    }
    CollectionDirectory directory = new CollectionDirectory(() -> catalog);
    collections.keySet().removeIf(id -> id >= catalog.nextId() || directory.isDropped(id));
    collections.keySet().removeAll(database.getDamage().losses().keySet());
    return collections;
  }

  private <T> CompletableFuture<T> call(Supplier<T> task) {
    // Unlike supplyAsync, this fails the future, and not the caller, once the store is closed.
    return CompletableFuture.completedFuture(task)
        .thenApplyAsync(
            _ -> {
              try {
                database.requireLease();
                return task.get();
              } catch (MongoException e) {
                database.getConnection().reconnectIfLoggedOut(e);
                database.forgetCatalog();
                throw TwofoldException.unavailable(database.getConnection().describeFailure(e));
              }
            },
            executor);
  }
}
