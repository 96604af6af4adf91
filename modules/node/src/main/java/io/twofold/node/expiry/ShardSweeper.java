package io.twofold.node.expiry;

import io.twofold.model.Catalog;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.Role;
import io.twofold.model.StoreName;
import io.twofold.replication.ExpirySource;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardExpiry;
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
            decodeState(new ByteReader(value));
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
    store.put(STATE_KEY, encodeState());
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
                storeId -> new StoreSweep(this, storeId, hasDocuments() ? getWriteTimeMs() : 0));
        if (sweep.setPolicy(entry.getKey(), policy)) {
          changeTimeMs = Math.max(changeTimeMs, policy.changeTimeMs());
          changedCount++;
        }
      }
    }
    // The sweeps share the clock, so a change of one policy must not move it for another.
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

  private byte[] encodeState() {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    history.encode(writer);
    return writer
        .writeVarint(catalogVersion)
        .writeLong(clock.getSlewedTimeMs())
        .writeList(List.copyOf(sweepsByStoreId.values()), StoreSweep::encode)
        .toByteArray();
  }

  private void decodeState(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "expiry state has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    history.load(reader);
    catalogVersion = reader.readVarint();
    clock.setSlewedTimeMs(reader.readLong());
    reader
        .readList(input -> StoreSweep.decode(this, input))
        .forEach(sweep -> sweepsByStoreId.put(sweep.storeId, sweep));
  }
}
