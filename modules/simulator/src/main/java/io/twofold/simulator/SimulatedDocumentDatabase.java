package io.twofold.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.document.external.StoredDocument;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import io.twofold.replication.external.InheritedFence;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Invariants;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each shard's {@link DocumentDatabase} in memory, failing in every way that its contract allows.
 */
public final class SimulatedDocumentDatabase implements DocumentDatabases {
  /** How many records a processor reads in the time of one write, about as MongoDB does. */
  public static final int READS_PER_WRITE = 4;

  private static final int HISTORY_LENGTH = 16;
  private static final int MAX_LATENCY_MS = 3;
  private static final int MAX_LATE_CALL_DELAY_MS = 2_000;

  private final SimulatedWorld world;
  private final SharedProcessor processor;
  private final Map<ShardId, Shard> shards = new TreeMap<>();
  private final SimulatedLeaseStore leaseStore = new SimulatedLeaseStore(this::drawFailure);
  private int failurePercent;
  private long lastSnapshotTime;
  private long fenceReadDurationMs;
  private long readDurationMs;
  private long writeDurationMs;
  private long snapshotReadDurationMs;
  private long lastSnapshotReadEndMs;
  private int maxTimelyBodyBytes = Integer.MAX_VALUE;

  /** The latest id of each collection's name. */
  private final Map<String, Integer> idsByName = new TreeMap<>();

  /**
   * {@code attachedIds} are the attached collections whose initial documents were added to {@code
   * records}.
   */
  private record State(
      long time,
      long fence,
      NavigableMap<ByteKey, StoredDocument> records,
      Set<Integer> attachedIds) {
    State(long time, long fence, NavigableMap<ByteKey, StoredDocument> records) {
      this(time, fence, records, new TreeSet<>());
    }
  }

  private record NewBody(byte @Nullable [] text) implements DocumentDatabase.EncodedPatch {
    @Override
    public int storedSize() {
      return text == null ? 0 : text.length;
    }

    @Override
    public int requestSize() {
      return storedSize();
    }

    /** Every collection has a compound index on these members, which rejects parallel arrays. */
    boolean hasParallelArrays() {
      return hasIndexedArray("left") && hasIndexedArray("right");
    }

    boolean hasIndexedArray(String member) {
      return text != null && new String(text, UTF_8).contains('"' + member + "\":[");
    }
  }

  public SimulatedDocumentDatabase(SimulatedWorld world) {
    this.world = world;
    this.processor = new SharedProcessor(world);
  }

  /** Makes a share of all calls fail or read outdated data, and returns what ends that. */
  public Runnable failCalls(int percent) {
    failurePercent = percent;
    return () -> failurePercent = 0;
  }

  /** Delays the first call of each new leader. */
  public void setFenceReadDurationMs(long durationMs) {
    fenceReadDurationMs = durationMs;
  }

  /** Delays the result of each read of the latest state, which is executed at once. */
  public void setReadDurationMs(long durationMs) {
    readDurationMs = durationMs;
  }

  /** Delays the result of each batch that has writes, which is executed at once. */
  public void setWriteDurationMs(long durationMs) {
    writeDurationMs = durationMs;
  }

  /** Makes each batch with a larger body time out, as if its index keys exceeded the cache. */
  public void setMaxTimelyBodyBytes(int byteCount) {
    maxTimelyBodyBytes = byteCount;
  }

  /** Makes reads and writes share a processor that can read this many records each second. */
  public void setCapacity(int recordsPerSecond) {
    processor.setCapacity(recordsPerSecond);
  }

  /** Makes snapshot reads run one at a time, each for {@code durationMs}, as large decodings do. */
  public void setSnapshotReadDurationMs(long durationMs) {
    snapshotReadDurationMs = durationMs;
  }

  /**
   * Puts each shard back to an earlier state. The result undoes that, except for a shard that had
   * lost nothing and has written on.
   */
  public Runnable rollBack() {
    List<Runnable> repairs = new ArrayList<>();
    for (Shard shard : shards.values()) {
      List<State> latest = shard.history;
      shard.history = new ArrayList<>(latest.subList(0, 1 + world.random().nextInt(latest.size())));
      repairs.add(
          () -> {
            if (latest.getLast().fence() > shard.history.getLast().fence()) {
              shard.history = latest;
            }
          });
    }
    return () -> repairs.forEach(Runnable::run);
  }

  @Override
  public DocumentDatabase getDatabase(ShardId shard) {
    return shards.computeIfAbsent(shard, Shard::new);
  }

  @Override
  public CompletableFuture<?> checkCatalog(Catalog current, Catalog next) {
    return call(() -> true);
  }

  @Override
  public CompletableFuture<?> applyCatalog(Catalog catalog) {
    adoptDocuments(catalog);
    return call(() -> true);
  }

  @Override
  public CompletableFuture<CollectionAttachment> attachCollection(
      String name, @Nullable KeyType keyType, boolean mayAlter) {
    if (idsByName.containsKey(name)) {
      return call(() -> new CollectionAttachment(KeyType.STRING, List.of(), false));
    }
    return CompletableFuture.failedFuture(
        TwofoldException.invalid(ErrorCode.UNKNOWN_COLLECTION, "it has no collection " + name));
  }

  @Override
  public CompletableFuture<?> finishDetachments(Catalog catalog) {
    return call(() -> true);
  }

  @Override
  public CompletableFuture<?> probeDatabase(ShardId shard) {
    return call(() -> true);
  }

  @Override
  public void close() {}

  /** A call that fails runs at once, much later, or never. */
  private <T> CompletableFuture<T> call(Supplier<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    boolean fails = drawFailure();
    if (fails) {
      world.schedule(
          MAX_LATENCY_MS,
          () -> future.completeExceptionally(TwofoldException.unavailable("an injected failure")));
    }
    if (!fails || world.random().nextInt(3) > 0) {
      boolean isLate = fails && world.random().nextBoolean();
      world.schedule(
          world.random().nextInt(isLate ? MAX_LATE_CALL_DELAY_MS : MAX_LATENCY_MS),
          () -> {
            T result = operation.get();
            if (!fails) {
              world.schedule(world.random().nextInt(MAX_LATENCY_MS), () -> future.complete(result));
            }
          });
    }
    return future;
  }

  /** Gives the documents of each collection that was attached again to their new shards. */
  private void adoptDocuments(Catalog catalog) {
    catalog
        .collections()
        .forEach(
            (name, collection) -> {
              int oldId = idsByName.getOrDefault(name, 0);
              if (collection.id() > oldId) {
                idsByName.put(name, collection.id());
                if (catalog.isDetached(oldId)) {
                  ShardMap shardMap = catalog.changedShardMap();
                  if (shardMap != null) {
                    shardMap.listShards(Role.DOCUMENT).forEach(this::getDatabase);
                  }
                  shards.values().forEach(shard -> shard.addAttachedRecords(shard.newestState));
                  shards
                      .values()
                      .forEach(shard -> moveDocuments(catalog, shard, oldId, collection.id()));
                }
              }
            });
  }

  private void moveDocuments(Catalog catalog, Shard source, int oldId, int newId) {
    ShardMap shardMap =
        catalog.getShardMap(ShardMap.createFounding(new ShardCounts(1, 1, shards.size())));
    source
        .newestState
        .records()
        .forEach(
            (oldKey, document) -> {
              if (DocumentKeys.getCollectionId(oldKey) == oldId
                  && source.holdsLatestRecord(catalog, oldKey)) {
                ByteKey key = DocumentKeys.encode(newId, DocumentKeys.getName(oldKey));
                requireNonNull(shards.get(DocumentKeys.locate(key, shardMap)))
                    .attachedRecords
                    .computeIfAbsent(newId, _ -> new TreeMap<>())
                    .put(
                        key,
                        new StoredDocument(
                            1,
                            DocumentStore.NO_ATTACHMENT,
                            document.text(),
                            document.storedSize()));
              }
            });
  }

  SimulatedLeaseStore getLeaseStore() {
    return leaseStore;
  }

  private boolean drawFailure() {
    return world.random().nextInt(100) < failurePercent;
  }

  private final class Shard implements DocumentDatabase {
    /** The latest states, the current one last. */
    List<State> history = new ArrayList<>(List.of(new State(0, 0, new TreeMap<>())));

    State newestState = history.getLast();
    final Map<Integer, Map<ByteKey, StoredDocument>> attachedRecords = new TreeMap<>();
    final ShardId shardId;

    Shard(ShardId shardId) {
      this.shardId = shardId;
    }

    /** After a split, both shards have copies of the other's earlier records. */
    boolean ownsKey(Catalog catalog, ByteKey key) {
      ShardMap shardMap = catalog.changedShardMap();
      return shardMap == null || DocumentKeys.locate(key, shardMap).equals(shardId);
    }

    /** A child's records are in its parent until it has inherited its fence. */
    boolean holdsLatestRecord(Catalog catalog, ByteKey key) {
      ShardMap shardMap = catalog.changedShardMap();
      return shardMap == null
          || ownsKey(catalog, key)
          || (requireNonNull(shards.get(DocumentKeys.locate(key, shardMap))).newestState.fence()
                  == 0
              && shardMap.getRangeVersion(shardId)
                  == shardMap.getRangeVersion(DocumentKeys.locate(key, shardMap)));
    }

    @Override
    public CompletableFuture<?> inheritFence(InheritedFence inherited) {
      return call(
          () -> {
            Shard parent = requireNonNull(shards.get(inherited.parent()));
            State state = parent.addAttachedRecords(parent.history.getLast());
            if (history.getLast().fence() == 0 && state.fence() >= inherited.fence()) {
              NavigableMap<ByteKey, StoredDocument> records = new TreeMap<>(state.records());
              attachedRecords.values().forEach(records::putAll);
              addState(inherited.fence(), records);
            }
            return inherited;
          });
    }

    @Override
    public String getName() {
      return "simulated://documents";
    }

    @Override
    public @Nullable EncodedPatch encodePatch(
        List<Edit> patch, int storedSize, @Nullable StoredDocument document) {
      boolean discardsBody = !patch.isEmpty() && patch.getFirst().discardsBody();
      StoredDocument base = document == null && discardsBody ? StoredDocument.MISSING : document;
      return base == null ? null : new NewBody(base.editBody(patch).read(""));
    }

    @Override
    public boolean restrictsStructure(int collectionId, EncodedPatch patch) {
      return needsDryRun(collectionId, patch);
    }

    @Override
    public boolean needsDryRun(int collectionId, EncodedPatch patch) {
      return ((NewBody) patch).hasIndexedArray("left");
    }

    @Override
    public CompletableFuture<DryRunResult> dryRun(
        Catalog catalog, List<ByteKey> keys, List<EncodedPatch> bodies) {
      return call(
          () -> {
            int count = 0;
            for (; count < bodies.size() && (count == 0 || !drawFailure()); count++) {
              if (((NewBody) bodies.get(count)).hasParallelArrays()) {
                return new DryRunResult(
                    count, new EditException(ErrorCode.TYPE_MISMATCH, "it has parallel arrays"));
              }
            }
            return new DryRunResult(count, null);
          });
    }

    @Override
    public CompletableFuture<Long> readFence(Catalog catalog) {
      return delayResult(fenceReadDurationMs, () -> call(() -> history.getLast().fence()));
    }

    @Override
    public long getLeaderId() {
      return 0;
    }

    @Override
    public CompletableFuture<Boolean> replaceFence(
        long expectedFence, long expectedLeaderId, long newFence) {
      return call(
          () -> {
            boolean isExpected = history.getLast().fence() == expectedFence;
            if (isExpected) {
              addState(newFence, new TreeMap<>(addAttachedRecords(history.getLast()).records()));
            }
            return isExpected;
          });
    }

    /** No collection here has an option or an index of another program. */
    @Override
    public CompletableFuture<?> checkOlderCollections(Catalog catalog) {
      return call(() -> true);
    }

    /** No other program writes here. */
    @Override
    public CompletableFuture<?> refreshForeignWrites(Catalog catalog) {
      return call(() -> true);
    }

    @Override
    public CompletableFuture<ReadResult> read(
        Catalog catalog, List<ByteKey> keys, long snapshotTime) {
      adoptDocuments(catalog);
      if (snapshotTime == LATEST) {
        return processor.runCall(
            keys.size(),
            () -> delayResult(readDurationMs, () -> readDocuments(keys, snapshotTime)));
      }
      if (snapshotReadDurationMs == 0) {
        return readDocuments(keys, snapshotTime);
      }
      lastSnapshotReadEndMs =
          Math.max(lastSnapshotReadEndMs, world.nowMs()) + snapshotReadDurationMs;
      return delayResult(
          lastSnapshotReadEndMs - world.nowMs(), () -> readDocuments(keys, snapshotTime));
    }

    private <T> CompletableFuture<T> delayResult(
        long delayMs, Supplier<CompletableFuture<T>> call) {
      if (delayMs == 0) {
        return call.get();
      }
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      world.schedule(delayMs, () -> delay.complete(true));
      return call.get().thenCombine(delay, (result, _) -> result);
    }

    private CompletableFuture<ReadResult> readDocuments(List<ByteKey> keys, long snapshotTime) {
      return call(
          () -> {
            State state = addAttachedRecords(selectState(snapshotTime));
            Map<ByteKey, StoredDocument> documents = new TreeMap<>();
            for (ByteKey key : keys) {
              if (documents.isEmpty() || !drawFailure()) {
                documents.put(key, state.records().getOrDefault(key, StoredDocument.MISSING));
              }
            }
            return new ReadResult(state.fence(), documents, Map.of(), Map.of());
          });
    }

    @Override
    public CompletableFuture<WriteResult> write(
        Catalog catalog, List<Write> writes, long minFence, long newFence) {
      if (writes.stream()
          .anyMatch(
              write -> write.patch() != null && write.patch().storedSize() > maxTimelyBodyBytes)) {
        return processor.timeOutCall();
      }
      return processor.runCall(
          READS_PER_WRITE * writes.size(),
          () ->
              delayResult(
                  writes.isEmpty() ? 0 : writeDurationMs,
                  () -> applyWrites(catalog, writes, minFence, newFence)));
    }

    private CompletableFuture<WriteResult> applyWrites(
        Catalog catalog, List<Write> writes, long minFence, long newFence) {
      adoptDocuments(catalog);
      return call(
          () -> {
            long fence = history.getLast().fence();
            if (fence < minFence || fence >= newFence) {
              return new WriteResult.Fenced();
            }
            if (!writes.isEmpty() && drawFailure()) {
              return new WriteResult.Rejected(writes.getLast(), "an injected rejection");
            }
            NavigableMap<ByteKey, StoredDocument> records =
                new TreeMap<>(addAttachedRecords(history.getLast()).records());
            writes.forEach(write -> applyWrite(records, write));
            addState(newFence, records);
            return new WriteResult.Committed(lastSnapshotTime);
          });
    }

    @Override
    public CompletableFuture<ForeignWrites> findForeignWrites(
        Catalog catalog, Set<Integer> drainedIds) {
      return call(() -> new ForeignWrites(Map.of(), Map.of()));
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
      CollectionDirectory collections = new CollectionDirectory(() -> catalog);
      return call(
          () ->
              selectState(snapshotTime).records().tailMap(fromKey).entrySet().stream()
                  .filter(
                      entry ->
                          filter == KeyFilter.WITH_BODY
                              ? entry.getValue().text() != null
                              : entry.getValue().attachment().length > 0)
                  .map(Map.Entry::getKey)
                  .filter(key -> ownsKey(catalog, key))
                  .filter(key -> toKey == null || key.compareTo(toKey) < 0)
                  .filter(key -> !collections.isDropped(DocumentKeys.getCollectionId(key)))
                  .limit(limit)
                  .toList());
    }

    @Override
    public CompletableFuture<List<WriteTimeStore.Stamp>> readWriteTimes(
        Catalog catalog, List<ByteKey> keys) {
      return call(
          () ->
              selectState(LATEST).records().entrySet().stream()
                  .filter(entry -> keys.contains(entry.getKey()))
                  .map(
                      entry ->
                          new WriteTimeStore.Stamp(
                              entry.getKey(),
                              entry.getValue().version(),
                              entry.getValue().writeTimeMs()))
                  .toList());
    }

    /** A snapshot that has left the history shows no fence, which its reader must refuse. */
    private State selectState(long snapshotTime) {
      if (snapshotTime != LATEST) {
        return history.stream()
            .filter(state -> state.time() == snapshotTime)
            .findFirst()
            .orElse(new State(snapshotTime, -1, new TreeMap<>()));
      }
      return drawFailure()
          ? history.get(world.random().nextInt(history.size()))
          : history.getLast();
    }

    private State addAttachedRecords(State state) {
      attachedRecords.forEach(
          (id, records) -> {
            if (state.attachedIds().add(id)) {
              state.records().putAll(records);
            }
          });
      return state;
    }

    private void addState(long fence, NavigableMap<ByteKey, StoredDocument> records) {
      history.add(
          new State(++lastSnapshotTime, fence, records, new TreeSet<>(attachedRecords.keySet())));
      // A late write can apply to a state that was rolled back.
      newestState = fence > newestState.fence() ? history.getLast() : newestState;
      history.subList(0, Math.max(0, history.size() - HISTORY_LENGTH)).clear();
    }

    private static void applyWrite(Map<ByteKey, StoredDocument> records, Write write) {
      StoredDocument current = records.getOrDefault(write.key(), StoredDocument.MISSING);
      Invariants.check(
          current.version() == write.expectedVersion(),
          "a leader that passes the fence knows each record's version");
      byte[] text = write.patch() instanceof NewBody body ? body.text() : current.text();
      Invariants.check(
          !new NewBody(text).hasParallelArrays(), "the indexes accept each committed body (R193)");
      int storedSize = text == null ? 0 : text.length;
      if (write.version() == NO_RECORD) {
        records.remove(write.key());
      } else {
        records.put(
            write.key(),
            new StoredDocument(write.version(), DocumentStore.NO_ATTACHMENT, text, storedSize)
                .withWriteTime(
                    write.patch() == null ? current.writeTimeMs() : write.writeTimeMs()));
      }
    }
  }
}
