package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.storage.Database;
import io.twofold.storage.memory.ReadCache;
import org.jspecify.annotations.Nullable;

/**
 * What a store keeps only to serve reads: its cache, its filters and few sorted runs. A leader has
 * them, and so does a <em>warm</em> follower, which is expected to lead next (R264).
 */
final class ReadMemory {
  /** Successors change often around a slow node, and warming up again costs more than this. */
  private static final long COOLING_DELAY_MS = 60_000;

  /** Filters cost little to keep, so they outlast the cache and a start by this long. */
  private static final long FILTER_RETENTION_MS = 600_000;

  private final LocalStore store;
  private final Database database;
  private final EventLoop loop;
  private final StorageResources resources;
  private final CacheBudget budget;
  private final KeyFilters filters;
  private WarmKeyspaces keyspaces = WarmKeyspaces.NONE;
  private long warmUntilMs = Long.MIN_VALUE;
  private long keepsFiltersUntilMs = Long.MIN_VALUE;
  private boolean servesReads;
  private volatile boolean isLeader;
  private @Nullable Standby standby;
  private long reportedBytes;

  private record Standby(StandbyCache cache, CacheWarmer warmer, ActiveTables tables) {}

  ReadMemory(
      LocalStore store,
      Database database,
      EventLoop loop,
      StorageResources resources,
      KeyFilters filters) {
    this.store = store;
    this.database = database;
    this.loop = loop;
    this.resources = resources;
    this.budget = resources.getCacheBudget();
    this.filters = filters;
  }

  void loadFilters(CheckpointHeader header) {
    keepsFiltersUntilMs = loop.nowMs() + FILTER_RETENTION_MS;
    filters.load(header);
  }

  /** See {@link LocalStore#pollWarmth}. */
  void pollWarmth(@Nullable WarmKeyspaces requested, ActiveTables tables) {
    if (requested != null) {
      keyspaces = requested;
      warmUntilMs = loop.nowMs() + COOLING_DELAY_MS;
      keepsFiltersUntilMs = loop.nowMs() + FILTER_RETENTION_MS;
    }
    if (isLeader) {
      return;
    }
    if (!isWarm()) {
      coolDown();
      reportBytes(filters.getUsedBytes());
      return;
    }
    if (resources.getPressure().compareTo(Pressure.TAKEOVER) >= 0) {
      return;
    }
    Standby current = standby == null ? startStandby(tables) : standby;
    keyspaces.filtered().forEach(keyspace -> filters.buildIfUseful(Byte.toUnsignedInt(keyspace)));
    reportBytes(current.cache.getUsedBytes() + filters.getUsedBytes());
  }

  /** Returns a cache that reflects every batch that the store has taken. */
  ReadCache beginLeadership() {
    ReadCache warmCache = endStandby();
    reportBytes(0);
    isLeader = true;
    budget.addLeaders(1);
    setServesReads(true);
    return warmCache == null ? createCache() : warmCache;
  }

  /** The cache may hold writes that are never committed, whereas the filters stay valid. */
  void endLeadership(ReadCache cache) {
    cache.release();
    isLeader = false;
    budget.addLeaders(-1);
    setServesReads(isWarm());
  }

  /** Drops all that a follower keeps, as it must when its state is replaced. */
  void release() {
    keepsFiltersUntilMs = Long.MIN_VALUE;
    coolDown();
    reportBytes(0);
  }

  private void coolDown() {
    ReadCache cache = endStandby();
    if (cache != null) {
      cache.release();
    }
    setServesReads(false);
  }

  private boolean isWarm() {
    return loop.nowMs() < warmUntilMs;
  }

  private Standby startStandby(ActiveTables tables) {
    setServesReads(true);
    budget.addStandbys(1);
    StandbyCache cache = new StandbyCache(createCache(), keyspaces.cached());
    tables.setStandbyCache(cache);
    CacheWarmer warmer =
        new CacheWarmer(
            loop,
            store,
            () ->
                resources
                    .getScanPacer()
                    .reservePage(ScanPacer.Purpose.FOLLOWER_CACHE, loop.nowMs()),
            keyspace ->
                tables.isCachedOnStandby(keyspace)
                    && cache.getUsedBytes() < cache.getCache().getCapacityBytes() * 7 / 8,
            tables::fillStandbyCache);
    warmer.scanKeyspaces(keyspaces.cached(), budget.getStandbyShare());
    standby = new Standby(cache, warmer, tables);
    return standby;
  }

  private @Nullable ReadCache endStandby() {
    Standby ended = standby;
    if (ended == null) {
      return null;
    }
    standby = null;
    ended.warmer.close();
    ended.tables.setStandbyCache(null);
    budget.addStandbys(-1);
    return ended.cache.getCache();
  }

  private ReadCache createCache() {
    return new ReadCache(
        resources.getPool(),
        loop.random().nextLong(),
        () -> Math.max(0, getShare() - filters.getUsedBytes()));
  }

  /** A worker calls it too. */
  private long getShare() {
    return isLeader ? budget.getLeaderShare() : budget.getStandbyShare();
  }

  private void setServesReads(boolean isServing) {
    if (isServing != servesReads) {
      servesReads = isServing;
      database.setServesReads(isServing);
    }
    if (isServing) {
      filters.enable();
    } else if (loop.nowMs() >= keepsFiltersUntilMs) {
      filters.disable();
    }
  }

  private void reportBytes(long usedBytes) {
    budget.addStandbyBytes(usedBytes - reportedBytes);
    reportedBytes = usedBytes;
  }
}
