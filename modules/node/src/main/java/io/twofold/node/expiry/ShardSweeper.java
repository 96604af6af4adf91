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
  /** The only record of its keyspace, on row and document shards. It exists while a policy does. */
  private static final byte[] STATE_KEY = {12};

  private static final int FORMAT_VERSION = 1;
  private static final long TICK_MS = 100;
  private static final long SAVE_INTERVAL_MS = 1_000;

  final ExpiryService service;
  final ReplicatedStore store;
  final ExpiryClock clock;

  private final Map<Integer, StoreSweep> sweepsByStoreId = new TreeMap<>();
  private @Nullable ExpirySource source;
  private long catalogVersion;
  private long nextSaveMs = Long.MIN_VALUE;

  ShardSweeper(ExpiryService service, ReplicatedStore store) {
    this.service = service;
    this.store = store;
    this.clock = new ExpiryClock(store.loop(), service.topology);
  }

  void loadState() {
    store.get(
        STATE_KEY,
        value -> {
          if (value != null) {
            decodeState(new ByteReader(value));
          }
          store.loop().scheduleRepeating(TICK_MS, this::onTick);
        });
  }

  @Override
  public long getWriteTimeMs() {
    return clock.getWriteTimeMs();
  }

  @Override
  public void startSweeps(ExpirySource newSource) {
    source = newSource;
  }

  private void onTick() {
    Catalog catalog = service.context.catalog().get();
    if (sweepsByStoreId.isEmpty() && catalog.expiryPolicies().isEmpty()) {
      return;
    }
    // A new leader's catalog may be older than the stored state.
    if (catalog.version() > catalogVersion
        || (catalog.version() == catalogVersion
            && !sweepsByStoreId.values().stream().allMatch(StoreSweep::hasPolicy))) {
      followCatalog(catalog);
    }
    if (sweepsByStoreId.isEmpty()) {
      return;
    }
    clock.slewTime();
    for (StoreSweep sweep : sweepsByStoreId.values()) {
      if (source != null) {
        sweep.continueIfDue(source);
      }
    }
    reportProgress();
    if (store.loop().nowMs() >= nextSaveMs) {
      nextSaveMs = store.loop().nowMs() + SAVE_INTERVAL_MS;
      store.put(STATE_KEY, encodeState());
    }
  }

  private void followCatalog(Catalog catalog) {
    catalogVersion = catalog.version();
    nextSaveMs = Long.MIN_VALUE;
    boolean wasRemoved =
        sweepsByStoreId.keySet().removeIf(storeId -> catalog.findExpiryPolicy(storeId).isEmpty());
    long changeTimeMs = 0;
    int changedCount = 0;
    for (Map.Entry<StoreName, ExpiryPolicy> entry : catalog.mapExpiryPolicies().entrySet()) {
      ExpiryPolicy policy = entry.getValue();
      if (entry.getKey().isTable() == (store.shard().role() == Role.ROW)) {
        StoreSweep sweep =
            sweepsByStoreId.computeIfAbsent(
                policy.storeId(), storeId -> new StoreSweep(this, storeId));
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
      store.delete(STATE_KEY);
      reportProgress();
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
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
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
    catalogVersion = reader.readVarint();
    clock.setSlewedTimeMs(reader.readLong());
    reader
        .readList(input -> StoreSweep.decode(this, input))
        .forEach(sweep -> sweepsByStoreId.put(sweep.storeId, sweep));
  }
}
