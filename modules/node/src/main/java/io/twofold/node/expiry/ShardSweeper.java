package io.twofold.node.expiry;

import io.twofold.model.Catalog;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Role;
import io.twofold.model.StoreName;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardExpiry;
import io.twofold.replication.SweepCursor;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link StoreSweep} for each policy on a shard's leader, and replicates their state. */
final class ShardSweeper implements ShardExpiry {
  /** The only record of its keyspace, on row and document shards. */
  private static final byte[] STATE_KEY = {12};

  private static final int FORMAT_VERSION = 1;
  private static final long TICK_MS = 100;
  private static final long SAVE_INTERVAL_MS = 1_000;

  /** Without policies and writes. A change of leader delays expiry by up to this long. */
  private static final long IDLE_SAVE_INTERVAL_MS = 10_000;

  final ExpiryService service;
  final ReplicatedStore store;
  final ExpiryClock clock;

  private final WriteTimeHistory history;
  private final Map<Integer, StoreSweep> sweepsByStoreId = new TreeMap<>();
  private @Nullable ExpirySource source;
  private long catalogVersion;
  private long savedAtMs;
  private boolean hasIssuedWriteTime;

  ShardSweeper(ExpiryService service, ReplicatedStore store) {
    this.service = service;
    this.store = store;
    this.clock = new ExpiryClock(store.loop(), service.medians);
    this.history = new WriteTimeHistory(store.loop());
    this.savedAtMs = store.loop().nowMs();
  }

  @Override
  public void loadState(Runnable onLoaded) {
    store.get(
        STATE_KEY,
        value -> {
          if (value != null) {
            StoredState state = StoredState.decode(new ByteReader(value), history);
            catalogVersion = state.catalogVersion;
            clock.setSlewedTimeMs(state.slewedTimeMs);
            state.sweeps.forEach(
                sweep -> sweepsByStoreId.put(sweep.storeId(), new StoreSweep(this, sweep)));
          }
          store.loop().scheduleRepeating(TICK_MS, this::onTick);
          onLoaded.run();
        });
  }

  @Override
  public long getWriteTimeMs() {
    long timeMs = clock.getWriteTimeMs();
    if (history.isEmpty()) {
      history.followClock(timeMs);
      saveState();
    }
    hasIssuedWriteTime = true;
    return Math.max(timeMs, history.getMinWriteTimeMs());
  }

  /** Returns the latest time of a record that is {@code periodMs} old at {@code timeMs}. */
  long computeCutoffMs(long timeMs, long periodMs) {
    return hasDocuments()
        ? Math.min(timeMs - periodMs, history.computeCutoffMs(periodMs))
        : timeMs - periodMs;
  }

  private boolean hasDocuments() {
    return store.shard().role() != Role.ROW;
  }

  @Override
  public void startSweeps(ExpirySource newSource) {
    source = newSource;
  }

  private void onTick() {
    Catalog catalog = service.context.catalog().get();
    // A new leader's catalog may be older than the stored state.
    if (catalog.version() > catalogVersion
        || (catalog.version() == catalogVersion
            && !sweepsByStoreId.values().stream().allMatch(StoreSweep::hasPolicy))) {
      followCatalog(catalog);
    }
    boolean hasPolicy = !sweepsByStoreId.isEmpty();
    if (hasPolicy) {
      clock.slewTime();
      for (StoreSweep sweep : sweepsByStoreId.values()) {
        sweep.slewTime();
        if (source != null) {
          sweep.continueIfDue(source);
        }
      }
      reportProgress();
    } else if (history.isEmpty()) {
      return;
    }
    boolean hasNewSegment =
        !history.isEmpty() && clock.hasUpperMedian() && history.followClock(clock.getWriteTimeMs());
    long intervalMs = hasPolicy || hasIssuedWriteTime ? SAVE_INTERVAL_MS : IDLE_SAVE_INTERVAL_MS;
    if (hasNewSegment || store.loop().nowMs() - savedAtMs >= intervalMs) {
      saveState();
    }
  }

  private void saveState() {
    savedAtMs = store.loop().nowMs();
    hasIssuedWriteTime = false;
    List<StoreSweep.Stored> sweeps =
        sweepsByStoreId.values().stream().map(StoreSweep::toStored).toList();
    store.put(
        STATE_KEY,
        new StoredState(catalogVersion, clock.getSlewedTimeMs(), sweeps).encodeWith(history));
  }

  private void followCatalog(Catalog catalog) {
    catalogVersion = catalog.version();
    boolean wasRemoved =
        sweepsByStoreId.keySet().removeIf(storeId -> catalog.findExpiryPolicy(storeId).isEmpty());
    long changeTimeMs = 0;
    int changedCount = 0;
    for (Map.Entry<StoreName, ExpiryPolicy> entry : catalog.mapExpiryPolicies().entrySet()) {
      ExpiryPolicy policy = entry.getValue();
      if (entry.getKey().isTable() == (store.shard().role() == Role.ROW)) {
        StoreSweep sweep =
            sweepsByStoreId.computeIfAbsent(
                policy.storeId(),
                storeId ->
                    new StoreSweep(
                        this,
                        new StoreSweep.Stored(
                            storeId,
                            hasDocuments() ? getWriteTimeMs() : 0,
                            0,
                            0,
                            new SweepCursor())));
        if (sweep.setPolicy(entry.getKey(), policy)) {
          changeTimeMs = Math.max(changeTimeMs, policy.changeTimeMs());
          changedCount++;
        }
      }
    }
    // All sweeps follow the shard's clock, so a change of one policy must not move it for another.
    if (changedCount > 0 && changedCount == sweepsByStoreId.size()) {
      clock.setSlewedTimeMs(changeTimeMs);
    } else if (wasRemoved && sweepsByStoreId.isEmpty()) {
      clock.setSlewedTimeMs(0);
      reportProgress();
    }
    if (wasRemoved || changedCount > 0) {
      saveState();
    }
  }

  private void reportProgress() {
    service.setReport(
        store.shard(),
        new ExpiryService.Report(
            sweepsByStoreId.values().stream().map(StoreSweep::getProgress).toList(),
            sweepsByStoreId.values().stream().mapToLong(StoreSweep::getOverdueMs).max().orElse(0)));
  }

  /** Returns the sweeps whose policies run in {@code catalog}, by the names of their stores. */
  Map<String, StoreSweep> mapRunningSweeps(Catalog catalog) {
    Map<String, StoreSweep> sweeps = new TreeMap<>();
    catalog
        .mapExpiryPolicies()
        .forEach(
            (name, policy) -> {
              StoreSweep sweep = sweepsByStoreId.get(policy.storeId());
              if (sweep != null && sweep.isRunning(policy)) {
                sweeps.put(name.name(), sweep);
              }
            });
    return sweeps;
  }

  static void resetCounts(ReplicatedStore store, Runnable onWritten) {
    if (store.shard().role() == Role.COORDINATOR) {
      onWritten.run();
      return;
    }
    store.get(
        STATE_KEY,
        value -> {
          if (value != null) {
            WriteTimeHistory history = new WriteTimeHistory(store.loop());
            StoredState state = StoredState.decode(new ByteReader(value), history);
            List<StoreSweep.Stored> sweeps =
                state.sweeps.stream().map(StoreSweep.Stored::withoutCount).toList();
            store.put(
                STATE_KEY,
                new StoredState(state.catalogVersion, state.slewedTimeMs, sweeps)
                    .encodeWith(history));
          }
          onWritten.run();
        });
  }

  /** The stored record, apart from its {@link WriteTimeHistory}. */
  private record StoredState(
      long catalogVersion, long slewedTimeMs, List<StoreSweep.Stored> sweeps) {
    static StoredState decode(ByteReader reader, WriteTimeHistory emptyHistory) {
      int formatVersion = reader.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new DecodingException(
            "expiry state has format version " + formatVersion + ", expected " + FORMAT_VERSION);
      }
      emptyHistory.load(reader);
      return new StoredState(
          reader.readVarint(), reader.readLong(), reader.readList(StoreSweep.Stored::decode));
    }

    byte[] encodeWith(WriteTimeHistory history) {
      ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
      history.encode(writer);
      return writer
          .writeVarint(catalogVersion)
          .writeLong(slewedTimeMs)
          .writeList(sweeps, StoreSweep.Stored::encode)
          .toByteArray();
    }
  }
}
