package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.Database;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.Page;
import io.twofold.storage.memory.BloomFilter;
import io.twofold.storage.memory.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Filters that let a leader prove on its loop that no checkpoint has a key, which is the usual
 * answer for a transaction id without a time and for a new document.
 *
 * <p>A keyspace gets a filter once many disk reads find nothing there, or on a warm follower, and a
 * larger one once it is overloaded. The store's single writer thread fills it: with the keys of
 * each checkpoint that it writes from then on, and by a slow scan of the earlier ones. Large
 * filters are {@link StoredFilters stored}.
 */
final class KeyFilters {
  private static final int MIN_WORD_COUNT = 16;
  private static final int GROWTH_FACTOR = 4;

  /** Above this load about a fifth of absent keys pass, and a filter is no longer worth a scan. */
  private static final int MAX_KEYS_PER_WORD = 16;

  private static final InternalLimit SCAN_PAGE_BYTES =
      new InternalLimit("filter_scan_page_bytes", 256 << 10, 64);

  /** A scan of fewer keys takes under a second. */
  private static final InternalLimit MIN_STORED_KEY_COUNT =
      new InternalLimit("stored_filter_key_count", 1 << 17, 1);

  private final Database database;
  private final EventLoop loop;
  private final StorageResources resources;
  private final DiskTasks diskTasks;
  private final ReadRates absentReadRates;
  private final Counter buildCounter;

  /** The complete filters and the one being built. Owned by the writer thread. */
  private final List<BloomFilter> maintained = new ArrayList<>();

  /** The complete ones, by keyspace. Owned by the writer thread. */
  private final Map<Integer, BloomFilter> complete = new TreeMap<>();

  private final StoredFilters stored;
  private final Key storedKey = new Key();

  /** By keyspace, or empty while the filters are disabled. */
  private @Nullable Keyspace[] keyspaces = {};

  private @Nullable Build currentBuild;
  private final AtomicLong usedBytes = new AtomicLong();

  private static final class Keyspace {
    @Nullable BloomFilter filter;

    /** The filter's key count when it became complete. */
    long initialKeyCount;

    boolean isTooLarge;
  }

  /** The scan for a new filter. The writer thread owns it during a page, and the loop otherwise. */
  private static final class Build {
    final int keyspace;
    final int maxWordCount;
    int wordCount;
    @Nullable BloomFilter filter;
    KeyRange remaining;

    /** Owned by the loop. */
    ScanPacer.Purpose purpose = ScanPacer.Purpose.FOLLOWER_FILTER;

    Build(int keyspace, int wordCount, int maxWordCount) {
      this.keyspace = keyspace;
      this.wordCount = Math.min(wordCount, maxWordCount);
      this.maxWordCount = maxWordCount;
      this.remaining = KeyRange.ofKeyspace(keyspace);
    }
  }

  private enum Progress {
    UNFINISHED,
    COMPLETE,
    TOO_LARGE
  }

  KeyFilters(Database database, EventLoop loop, StorageResources resources, DiskTasks diskTasks) {
    this.database = database;
    this.loop = loop;
    this.resources = resources;
    this.diskTasks = diskTasks;
    this.absentReadRates = new ReadRates(loop, resources);
    this.stored =
        new StoredFilters(
            database,
            resources.getCacheBudget().getBudgetBytes(),
            loop.getLimit(MIN_STORED_KEY_COUNT));
    this.buildCounter = resources.getMeters().counter("twofold.storage.filters.built");
  }

  /** Enables the filters, and loads those of the opened checkpoint before any other is written. */
  void load(CheckpointHeader header) {
    enable();
    // No scan starts meanwhile.
    Build loading = new Build(0, 0, 0);
    currentBuild = loading;
    DiskTasks.Task<List<BloomFilter>> task =
        () -> {
          List<BloomFilter> filters = stored.load(header, resources.getPool());
          maintained.addAll(filters);
          filters.forEach(filter -> complete.put(filter.getKeyspace(), filter));
          return filters;
        };
    Consumer<List<BloomFilter>> onLoaded =
        filters -> {
          if (loading.equals(currentBuild)) {
            currentBuild = null;
            filters.forEach(filter -> adoptFilter(getState(filter.getKeyspace()), filter));
          }
        };
    diskTasks.write(task, onLoaded, () -> onLoaded.accept(List.of()));
  }

  void enable() {
    if (keyspaces.length == 0) {
      keyspaces = new Keyspace[256];
    }
  }

  /** Drops all filters. A received snapshot would not be added to them. */
  void disable() {
    if (keyspaces.length == 0) {
      return;
    }
    keyspaces = new Keyspace[0];
    currentBuild = null;
    usedBytes.set(0);
    diskTasks.cleanUp(
        () -> {
          stored.forgetFilters();
          complete.clear();
          maintained.forEach(BloomFilter::release);
          maintained.clear();
        });
  }

  /** Returns the size of the complete filters, by which the read cache shrinks. */
  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns false if the checkpoint lacks a key that no memtable has changed. */
  boolean mayContain(Key key) {
    Keyspace state = key.getKeyspace() < keyspaces.length ? keyspaces[key.getKeyspace()] : null;
    return state == null || state.filter == null || state.filter.mayContain(key);
  }

  /** Takes note of a disk read of a leader that found nothing. */
  void onAbsentRead(int keyspace) {
    if (absentReadRates.countRead(keyspace)) {
      buildIfUseful(keyspace);
      if (currentBuild != null) {
        currentBuild.purpose = ScanPacer.Purpose.LEADER_FILTER;
      }
    }
  }

  /** Starts a scan unless one is running, or the keyspace has the best filter that it can have. */
  void buildIfUseful(int keyspace) {
    if (currentBuild == null) {
      startBuildIfUseful(keyspace, getState(keyspace));
    }
  }

  private Keyspace getState(int keyspace) {
    Keyspace state = requireNonNullElseGet(keyspaces[keyspace], Keyspace::new);
    keyspaces[keyspace] = state;
    return state;
  }

  /** Adds a key that a checkpoint is about to store. Runs on the writer thread. */
  void addStoredKey(ByteSlice key) {
    for (int i = 0; i < maintained.size(); i++) {
      BloomFilter filter = maintained.get(i);
      if (filter.getKeyspace() == (key.array()[key.offset()] & 0xFF)
          && filter.addHash(storedKey.wrap(key).getHash())) {
        stored.addHash(filter, storedKey.getHash());
      }
    }
  }

  /** Precedes the commit of a checkpoint whose keys were added. Runs on the writer thread. */
  void storeFilters(CheckpointHeader header) {
    // The last key may be part of a large array.
    storedKey.wrap(CheckpointHeader.KEY, 0, 1);
    stored.store(List.copyOf(complete.values()), header);
  }

  private void startBuildIfUseful(int keyspace, Keyspace state) {
    BloomFilter old = state.filter;
    long maxBytes = resources.getCacheBudget().getStandbyShare();
    int maxWordCount =
        Integer.highestOneBit(Math.clamp(maxBytes / Long.BYTES, MIN_WORD_COUNT, 1 << 28));
    // At its full size, a new filter differs only by the keys that were deleted.
    boolean isUseful =
        old == null
            || (isOverloaded(old)
                && (old.getWordCount() < maxWordCount
                    || old.getKeyCount() > 2 * state.initialKeyCount));
    if (isUseful && !state.isTooLarge) {
      int wordCount =
          old == null
              ? Math.max(MIN_WORD_COUNT, maxWordCount / 64)
              : GROWTH_FACTOR * old.getWordCount();
      currentBuild = new Build(keyspace, wordCount, maxWordCount);
      continueBuild(currentBuild, state);
    }
  }

  private void continueBuild(Build build, Keyspace state) {
    if (!build.equals(currentBuild)) {
      return;
    }
    Consumer<Progress> onPage =
        progress -> {
          if (progress == Progress.UNFINISHED) {
            loop.schedule(
                resources.getScanPacer().reservePage(build.purpose, loop.nowMs()),
                () -> continueBuild(build, state));
          } else if (build.equals(currentBuild)) {
            finishBuild(build, state, progress);
          }
        };
    diskTasks.write(() -> scanPage(build), onPage, () -> onPage.accept(Progress.UNFINISHED));
  }

  private void finishBuild(Build build, Keyspace state, Progress progress) {
    currentBuild = null;
    BloomFilter built = requireNonNull(build.filter);
    BloomFilter obsolete = progress == Progress.COMPLETE ? state.filter : built;
    state.isTooLarge = progress == Progress.TOO_LARGE;
    if (progress == Progress.COMPLETE) {
      adoptFilter(state, built);
      buildCounter.increment();
    }
    if (obsolete != null) {
      diskTasks.cleanUp(() -> dropFilter(obsolete));
    }
  }

  private void adoptFilter(Keyspace state, BloomFilter filter) {
    int addedWordCount =
        filter.getWordCount() - (state.filter == null ? 0 : state.filter.getWordCount());
    usedBytes.addAndGet((long) Long.BYTES * addedWordCount);
    state.filter = filter;
    state.initialKeyCount = filter.getKeyCount();
  }

  /** Runs on the writer thread, and so between two checkpoints. */
  private Progress scanPage(Build build) throws IOException {
    BloomFilter filter = build.filter;
    if (filter == null) {
      filter = new BloomFilter(resources.getPool(), build.keyspace, build.wordCount);
      build.filter = filter;
      maintained.add(filter);
    }
    Page page;
    try (Checkpoint newest = database.openCheckpoint()) {
      page = newest.scan(build.remaining, Integer.MAX_VALUE, loop.getLimit(SCAN_PAGE_BYTES));
    }
    for (KeyValue entry : page.getEntries()) {
      filter.addHash(Key.of(entry.key()).getHash());
    }
    if (isOverloaded(filter) && build.wordCount < build.maxWordCount) {
      dropFilter(filter);
      build.filter = null;
      build.wordCount = Math.min(GROWTH_FACTOR * build.wordCount, build.maxWordCount);
      build.remaining = KeyRange.ofKeyspace(build.keyspace);
      return Progress.UNFINISHED;
    }
    if (filter.getKeyCount() > (long) MAX_KEYS_PER_WORD * build.wordCount) {
      return Progress.TOO_LARGE;
    }
    if (!page.isFull()) {
      complete.put(build.keyspace, filter);
      return Progress.COMPLETE;
    }
    build.remaining = build.remaining.startAfter(page.getLastKey());
    return Progress.UNFINISHED;
  }

  private void dropFilter(BloomFilter filter) {
    maintained.remove(filter);
    filter.release();
  }

  private static boolean isOverloaded(BloomFilter filter) {
    return filter.getKeyCount() > (long) BloomFilter.NOMINAL_KEYS_PER_WORD * filter.getWordCount();
  }
}
