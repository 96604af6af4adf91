package io.twofold.replication.index;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.InternalLimit;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries of the rows or documents that are older than their index (R112). It takes no
 * lock, and reads one page at a time, of each unfinished index in turn.
 */
public final class IndexBuilder {
  /** The format version of an entry is its whole value. */
  private static final byte[] ENTRY_VALUE = {1};

  private static final InternalLimit PAGE_RECORD_COUNT =
      new InternalLimit("index_build_page_row_count", 256, 1);
  private static final int PAGE_INTERVAL_MS = 10;

  private final ReplicatedStore store;
  private final IndexStates states;

  /** By index prefix, in the order of their next pages. */
  private final SequencedMap<ByteKey, Build> builds = new LinkedHashMap<>();

  private @Nullable RunningPage runningPage;

  /** The records of one index. */
  public interface Source {
    /** Is false while a write that does not maintain the index may commit, or during an outage. */
    boolean isReadable();

    /** Reads up to {@code maxCount} records. The page reflects every write before this call. */
    void readPage(byte[] fromKey, int maxCount, Consumer<Page> onRead);
  }

  /**
   * The entries of the records before {@code nextKey}, which is null after the last record.
   *
   * @param blockage why the record at {@code nextKey} cannot be indexed until it changes, or null
   */
  public record Page(
      List<byte[]> entryKeys, byte @Nullable [] nextKey, @Nullable String blockage) {}

  private static final class Build {
    Source source;
    byte[] nextKey;
    @Nullable String blockage;

    Build(Source source, byte[] nextKey) {
      this.source = source;
      this.nextKey = nextKey;
    }
  }

  /** Has the entries that commits have written or deleted since the page's read began. */
  private static final class RunningPage {
    final ByteKey prefix;

    RunningPage(ByteKey prefix) {
      this.prefix = prefix;
    }

    final Set<ByteKey> committedEntryKeys = new HashSet<>();
  }

  public IndexBuilder(ReplicatedStore store, IndexStates states) {
    this.store = store;
    this.states = states;
  }

  /** The result must not be modified. */
  public static byte[] getEntryValue() {
    return ENTRY_VALUE;
  }

  /**
   * Queues the build of an index that is not built, or replaces its source. Every later write must
   * maintain the index.
   *
   * @param firstKey where the records start
   */
  public void addBuild(byte[] prefix, byte[] firstKey, Supplier<Source> sourceFactory) {
    IndexState state = states.findState(prefix);
    byte[] nextKey = state == null ? firstKey : state.nextRowKey();
    if (nextKey != null) {
      Source source = sourceFactory.get();
      builds.computeIfAbsent(new ByteKey(prefix), _ -> new Build(source, nextKey)).source = source;
    }
  }

  public void removeBuilds(Predicate<byte[]> prefixFilter) {
    builds.keySet().removeIf(prefix -> prefixFilter.test(prefix.bytes()));
  }

  /** Returns why the build of an index cannot finish until a record changes, or null. */
  public @Nullable String findBlockage(byte[] prefix) {
    Build build = builds.get(new ByteKey(prefix));
    return build == null ? null : build.blockage;
  }

  public void onEntryCommitted(byte[] entryKey) {
    if (runningPage != null) {
      runningPage.committedEntryKeys.add(new ByteKey(entryKey));
    }
  }

  /** Forgets the running read, whose callback an external database may have dropped. */
  public void cancelPage() {
    runningPage = null;
  }

  /**
   * Is {@link #cancelPage}, if {@code isStalled} holds for its prefix and other builds wait behind
   * it.
   */
  public void cancelStalledPage(Predicate<byte[]> isStalled) {
    if (runningPage != null && builds.size() > 1 && isStalled.test(runningPage.prefix.bytes())) {
      cancelPage();
    }
  }

  /** Starts the next page, unless one runs or every build must wait. */
  public void startPage() {
    if (builds.isEmpty() || runningPage != null || store.isCongested()) {
      return;
    }
    for (int count = builds.size(); count > 0; count--) {
      Map.Entry<ByteKey, Build> next = requireNonNull(builds.pollFirstEntry());
      Build build = next.getValue();
      builds.put(next.getKey(), build);
      if (build.source.isReadable()) {
        readPage(next.getKey(), build);
        return;
      }
    }
  }

  private void readPage(ByteKey prefix, Build build) {
    RunningPage running = new RunningPage(prefix);
    runningPage = running;
    build.source.readPage(
        build.nextKey,
        store.loop().getLimit(PAGE_RECORD_COUNT),
        page -> {
          if (!running.equals(runningPage)) {
            return;
          }
          if (builds.containsKey(prefix)) {
            writeEntries(prefix, build, page, running.committedEntryKeys);
          }
          store.whenDurable(
              () -> store.loop().schedule(PAGE_INTERVAL_MS, () -> finishPage(running, build)));
        });
  }

  private void finishPage(RunningPage page, Build build) {
    if (page.equals(runningPage)) {
      runningPage = null;
      if (build.blockage == null) {
        startPage();
      }
    }
  }

  private void writeEntries(
      ByteKey prefix, Build build, Page page, Set<ByteKey> committedEntryKeys) {
    for (byte[] entryKey : page.entryKeys) {
      if (!committedEntryKeys.contains(new ByteKey(entryKey))) {
        store.put(entryKey, ENTRY_VALUE);
      }
    }
    build.blockage = page.blockage;
    if (page.nextKey == null) {
      builds.remove(prefix);
    } else {
      build.nextKey = page.nextKey;
    }
    if (page.blockage == null) {
      states.writeState(prefix.bytes(), new IndexState(page.nextKey));
    }
  }
}
