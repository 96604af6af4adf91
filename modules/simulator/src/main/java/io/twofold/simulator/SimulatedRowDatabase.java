package io.twofold.simulator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.InheritedFence;
import io.twofold.rowstore.RowDryRun;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.rowstore.external.RowRange;
import io.twofold.rowstore.external.SequenceRequest;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link RowDatabase} in memory, whose calls fail in every way that its contract allows. */
public final class SimulatedRowDatabase implements RowDatabase {

  private static final int MAX_LATE_WRITE_DELAY_MS = 2_000;
  private static final long FLUSH_BARRIER_TIMEOUT_US = 5_000_000;

  private final SimulatedWorld world;

  private final Map<Integer, StateHistory<State>> histories = new TreeMap<>();
  private final StateHistory<Catalog> catalogs;

  /** A standby from before this time may lack something that no replay repairs. */
  private long minStandbyTimeUs;

  /** Whether an attachment may be in a catalog that this database has yet to record. */
  private boolean isAttaching;

  private final Map<String, Catalog.Table> detachedTables = new TreeMap<>();

  /** The id under which each detached table was attached again. */
  private final Map<Integer, Integer> successorIds = new TreeMap<>();

  private int failurePercent;
  private final SimulatedLeaseStore leaseStore = new SimulatedLeaseStore(this::drawFailure);

  private record State(long fence, NavigableMap<ByteKey, byte[]> rows) {}

  private final Map<Integer, Integer> snapshotCounts = new HashMap<>();
  private int openSnapshotCount;

  private boolean areWritesBlocked;
  private Runnable writeListener = () -> {};
  private long flushBarrierExpiryUs = Long.MIN_VALUE;

  public SimulatedRowDatabase(SimulatedWorld world) {
    this.world = world;
    this.catalogs = new StateHistory<>(world, Catalog.EMPTY);
  }

  /** Makes a share of all calls fail, and returns what ends that. */
  public Runnable failCalls(int percent) {
    failurePercent = percent;
    return () -> failurePercent = 0;
  }

  /**
   * Puts each shard back to an earlier state. The result undoes that, except for a shard that had
   * lost nothing and has written on.
   */
  public Runnable rollBack() {
    List<Runnable> repairs = new ArrayList<>();
    for (StateHistory<State> history : histories.values()) {
      State newest = history.getValue();
      history.setValue(new Choices(world.random()).pick(history.listValues()));
      repairs.add(
          () ->
              history.setValue(
                  newest.fence() > history.getValue().fence() ? newest : history.getValue()));
    }
    minStandbyTimeUs = world.nowUs();
    return () -> {
      repairs.forEach(Runnable::run);
      minStandbyTimeUs = world.nowUs();
    };
  }

  /** Permanently discards the flushes and the DDL of up to the last {@code lagMs}. */
  public void promoteStandby(long lagMs) {
    if (!isAttaching) {
      revertTo(Math.max(minStandbyTimeUs, world.nowUs() - 1_000 * lagMs));
    }
  }

  /** Is {@link #promoteStandby} for one that no attachment or detachment could wait for. */
  public void promoteDisconnectedStandby(long lagMs) {
    revertTo(world.nowUs() - 1_000 * lagMs);
  }

  private void revertTo(long minTimeUs) {
    List<StateHistory<?>> parts = new ArrayList<>(histories.values());
    parts.add(catalogs);
    long timeUs =
        parts.stream().mapToLong(StateHistory::getOldestTimeUs).reduce(minTimeUs, Math::max);
    parts.forEach(history -> history.revertTo(timeUs));
  }

  /** Returns a task that puts the rows and fences of all shards back to their present state. */
  public Runnable takeBackup() {
    Map<Integer, State> states = new TreeMap<>();
    histories.forEach((index, history) -> states.put(index, history.getValue()));
    return () ->
        histories.forEach(
            (index, history) ->
                history.setValue(states.getOrDefault(index, new State(0, new TreeMap<>()))));
  }

  /** Runs {@code listener} after each write that takes effect. */
  public void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  /** Returns how many snapshots a shard has opened, which is one for each scan. */
  public int getSnapshotCount(int shardIndex) {
    return snapshotCounts.getOrDefault(shardIndex, 0);
  }

  /** Makes every flush time out, as a lock on the tables does, until the returned task runs. */
  public Runnable blockWrites() {
    areWritesBlocked = true;
    return () -> areWritesBlocked = false;
  }

  public int getOpenSnapshotCount() {
    return openSnapshotCount;
  }

  @Override
  public String getName() {
    return "simulated://rows";
  }

  @Override
  public @Nullable String findValidationError(Value value) {
    return null;
  }

  @Override
  public Rows read(Caller caller, List<byte[]> keys) throws DatabaseException {
    State state = beginCall(caller);
    List<Entry> rows = new ArrayList<>();
    for (byte[] key : keys) {
      byte[] row = convertRow(caller, key, state.rows().get(new ByteKey(key)));
      if (row != null) {
        rows.add(new Entry(key, row));
      }
    }
    return new Rows(state.fence(), rows, List.of());
  }

  @Override
  public Inspection inspectTables(Caller caller) {
    return new Inspection(
        catalogs.getValue().version(),
        listPendingTableIds(caller),
        Map.of(),
        true,
        world.nowUs() < flushBarrierExpiryUs);
  }

  @Override
  public Snapshot openSnapshot(Caller caller, List<Catalog.Table> tables) throws DatabaseException {
    State state = beginCall(caller);
    snapshotCounts.merge(caller.shardIndex(), 1, Integer::sum);
    openSnapshotCount++;
    return new Snapshot() {
      @Override
      public long getFence() {
        return state.fence();
      }

      @Override
      public void scan(
          RowRange range,
          int expectedCount,
          Predicate<byte[]> keyFilter,
          BooleanSupplier isCancelled,
          Predicate<Entry> consumer)
          throws DatabaseException {
        failAtRandom(() -> {});
        for (Map.Entry<ByteKey, byte[]> row :
            (range.isReversed() ? state.rows().descendingMap() : state.rows()).entrySet()) {
          if (isCancelled.getAsBoolean()) {
            return;
          }
          byte[] key = row.getKey().bytes();
          if (range.contains(key)
              && keyFilter.test(key)
              && !consumer.test(
                  new Entry(key, requireNonNull(convertRow(caller, key, row.getValue()))))) {
            return;
          }
        }
      }

      @Override
      public void close() {
        openSnapshotCount--;
      }
    };
  }

  @Override
  public void write(Caller caller, Batch batch) throws DatabaseException {
    if (areWritesBlocked) {
      throw new DatabaseException("an injected lock timeout", null);
    }
    failAtRandom(
        () ->
            world.schedule(
                world.random().nextInt(MAX_LATE_WRITE_DELAY_MS), () -> tryWrite(caller, batch)));
    beginCall(caller);
    caller.requireMinCatalogVersion(catalogs.getValue().version());
    if (hasPendingTable(caller, batch)) {
      throw DatabaseException.ofPendingChange(
          "of the batch", getHistory(caller).getValue().fence());
    }
    if (!tryWrite(caller, batch)) {
      throw new DatabaseException("the fence does not admit batch " + batch.number(), null);
    }
    failAtRandom(() -> {});
  }

  @Override
  public void inheritFence(Caller caller, InheritedFence inherited) throws DatabaseException {
    failAtRandom(() -> {});
    StateHistory<State> parent = histories.get(inherited.parent().index());
    if (parent != null
        && parent.getValue().fence() >= inherited.fence()
        && getHistory(caller).getValue().fence() == 0) {
      getHistory(caller).setValue(new State(inherited.fence(), parent.getValue().rows()));
    }
    failAtRandom(() -> {});
  }

  @Override
  public Runnable checkCatalog(String foundingId, Catalog current, Catalog next)
      throws DatabaseException {
    failAtRandom(() -> {});
    return () -> {};
  }

  @Override
  public Map<Integer, String> applyCatalog(Caller caller, FenceCheck fenceCheck)
      throws DatabaseException {
    failAtRandom(() -> {});
    fenceCheck.requireIntact(getHistory(caller).getValue().fence());
    Catalog catalog = catalogs.getValue();
    caller.requireMinCatalogVersion(catalog.version());
    if (caller.catalog().version() > catalog.version()) {
      recordAttachments(catalog, caller.catalog());
      catalogs.setValue(caller.catalog());
    }
    return Map.of();
  }

  @Override
  public long readCatalogVersion(String foundingId) throws DatabaseException {
    failAtRandom(() -> {});
    return catalogs.getValue().version();
  }

  @Override
  public List<Integer> listRecordedTableIds(String foundingId) {
    return catalogs.getValue().tables().values().stream().map(Catalog.Table::id).toList();
  }

  @Override
  public List<String> listTableNames(String foundingId) {
    return List.copyOf(detachedTables.keySet());
  }

  @Override
  public FlushBarrier openFlushBarrier(String foundingId) {
    isAttaching = true;
    flushBarrierExpiryUs = world.nowUs() + FLUSH_BARRIER_TIMEOUT_US;
    return new FlushBarrier() {
      @Override
      public Map<Integer, Long> readFences() throws DatabaseException {
        failAtRandom(() -> {});
        flushBarrierExpiryUs = world.nowUs() + FLUSH_BARRIER_TIMEOUT_US;
        Map<Integer, Long> fences = new TreeMap<>();
        histories.forEach((index, history) -> fences.put(index, history.getValue().fence()));
        return fences;
      }

      @Override
      public void close() {
        flushBarrierExpiryUs = Long.MIN_VALUE;
      }
    };
  }

  @Override
  public TableSchema attachTable(
      String foundingId, String name, Map<Integer, Long> minFences, int clusterVersion) {
    if (name.equals(IntervalTable.SCHEMA.name())) {
      return IntervalTable.SCHEMA;
    }
    Catalog.Table table = detachedTables.get(name);
    if (table == null) {
      throw TwofoldException.invalid(ErrorCode.UNKNOWN_TABLE, "the database has no table " + name);
    }
    return table.schema();
  }

  @Override
  public AttachmentPlan planAttachment(String foundingId, List<String> names) {
    return new AttachmentPlan(
        names.stream()
            .map(name -> new AttachmentPlan.Group(List.of(name), List.of(), List.of()))
            .toList());
  }

  @Override
  public List<SchemaChange> alterAndAttachTables(
      String foundingId, List<String> names, Map<Integer, Long> minFences, int clusterVersion) {
    throw new UnsupportedOperationException("no simulated table needs DDL");
  }

  @Override
  public Draw fetchNextValues(
      String foundingId, SequenceRequest request, Map<String, Long> lastValues) {
    throw TwofoldException.invalid(ErrorCode.MALFORMED, "no simulated column has a sequence");
  }

  @Override
  public RowDryRun.Outcome tryWrite(Caller caller, RowDryRun dryRun) throws DatabaseException {
    beginCall(caller);
    return IntervalTable.tryWrite(dryRun);
  }

  @Override
  public void cancelAttachment(String foundingId, String name) {}

  @Override
  public long reattachTable(
      String foundingId, Catalog catalog, String name, Map<Integer, Long> minFences) {
    return 0;
  }

  @Override
  public void waitForStandbys() {
    minStandbyTimeUs = world.nowUs();
  }

  @Override
  public void cancelReattachment(String foundingId, String name, long callId) {}

  @Override
  public boolean isTableChanged(String foundingId, Catalog.Table table) {
    return false;
  }

  @Override
  public void close() {}

  private void recordAttachments(Catalog previous, Catalog next) {
    previous
        .tables()
        .forEach(
            (name, table) -> {
              if (next.isDetached(table.id())) {
                detachedTables.put(name, table);
              }
            });
    next.tables()
        .forEach(
            (name, table) -> {
              if (table.attachedVersion() > previous.version()) {
                minStandbyTimeUs = world.nowUs();
                isAttaching = false;
                Catalog.Table detached = detachedTables.get(name);
                if (detached != null) {
                  successorIds.put(detached.id(), table.id());
                }
              }
            });
  }

  /** Gives the rows of each table that was attached again the table's new id. */
  private void renumberRows(StateHistory<State> history) {
    successorIds.forEach(
        (oldId, newId) -> {
          byte[] prefix = RowKeys.encodeTablePrefix(oldId);
          State state = history.getValue();
          Map<ByteKey, byte[]> oldRows =
              state.rows().subMap(new ByteKey(prefix), new ByteKey(KeyCodec.getPrefixEnd(prefix)));
          if (!oldRows.isEmpty()) {
            NavigableMap<ByteKey, byte[]> rows = new TreeMap<>(state.rows());
            for (ByteKey key : oldRows.keySet()) {
              ByteWriter newKey =
                  new ByteWriter()
                      .writeRaw(RowKeys.encodeTablePrefix(newId))
                      .writeRaw(key.bytes(), prefix.length, key.bytes().length - prefix.length);
              rows.put(new ByteKey(newKey.toByteArray()), rows.remove(key));
            }
            history.setValue(new State(state.fence(), rows));
          }
        });
  }

  private State beginCall(Caller caller) throws DatabaseException {
    failAtRandom(() -> {});
    State state = getHistory(caller).getValue();
    Catalog catalog = catalogs.getValue();
    if (catalog.version() > caller.catalog().version()) {
      throw DatabaseException.ofCatalogMismatch(
          catalog.version(), caller.catalog().version(), state.fence());
    }
    return state;
  }

  private Set<Integer> listPendingTableIds(Caller caller) {
    return caller.catalog().tables().values().stream()
        .filter(table -> !table.equals(catalogs.getValue().tables().get(table.schema().name())))
        .map(Catalog.Table::id)
        .collect(Collectors.toSet());
  }

  SimulatedLeaseStore getLeaseStore() {
    return leaseStore;
  }

  private boolean drawFailure() {
    return world.random().nextInt(100) < failurePercent;
  }

  private void failAtRandom(Runnable beforeFailure) throws DatabaseException {
    if (drawFailure()) {
      beforeFailure.run();
      throw new DatabaseException("an injected failure", null);
    }
  }

  private boolean tryWrite(Caller caller, Batch batch) {
    StateHistory<State> history = getHistory(caller);
    long fence = history.getValue().fence();
    long catalogVersion = catalogs.getValue().version();
    if (fence < batch.minFence()
        || fence >= batch.number()
        || batch.gaps().stream().anyMatch(gap -> gap.contains(fence))
        || catalogVersion > caller.catalog().version()
        || catalogVersion < caller.minCatalogVersion()
        || hasPendingTable(caller, batch)) {
      return false;
    }
    NavigableMap<ByteKey, byte[]> rows = new TreeMap<>(history.getValue().rows());
    Catalog.Table intervals = caller.catalog().tables().get(IntervalTable.SCHEMA.name());
    for (Entry row : batch.rows()) {
      if (intervals != null
          && intervals.id() == RowKeys.decodeTableId(row.key())
          && row.value().length > 0) {
        IntervalTable.requireFlushable(row.value());
      }
      boolean isDetached =
          batch.detachedTables().stream()
              .anyMatch(table -> table.id() == RowKeys.decodeTableId(row.key()));
      rows.compute(
          new ByteKey(row.key()),
          (_, _) ->
              isDetached && row.value().length > 0
                  ? row.value()
                  : convertRow(caller, row.key(), row.value()));
    }
    history.setValue(new State(batch.number(), rows));
    if (fence == 0
        || batch.rows().stream()
            .anyMatch(
                row ->
                    catalogs
                        .getValue()
                        .findDetachment(RowKeys.decodeTableId(row.key()))
                        .isPresent())) {
      minStandbyTimeUs = world.nowUs();
    }
    writeListener.run();
    return true;
  }

  private boolean hasPendingTable(Caller caller, Batch batch) {
    Set<Integer> pendingIds = listPendingTableIds(caller);
    return batch.rows().stream()
        .anyMatch(row -> pendingIds.contains(RowKeys.decodeTableId(row.key())));
  }

  private StateHistory<State> getHistory(Caller caller) {
    StateHistory<State> history =
        histories.computeIfAbsent(
            caller.shardIndex(), _ -> new StateHistory<>(world, new State(0, new TreeMap<>())));
    renumberRows(history);
    return history;
  }

  /** Gives a row exactly the columns that the caller knows, as a typed table does. */
  private static byte @Nullable [] convertRow(Caller caller, byte[] key, byte @Nullable [] row) {
    TableLayout layout = new TableLayouts().findLayout(caller.catalog(), key);
    if (layout == null || row == null || row.length == 0) {
      return null;
    }
    return RowCodec.encode(
        Arrays.copyOf(layout.decodeValues(row), layout.createDefaultValues().length));
  }
}
