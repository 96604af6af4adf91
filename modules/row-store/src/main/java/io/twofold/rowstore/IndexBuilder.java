package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the entries of the rows that are older than their index (R112). It takes no lock, and
 * reads one page at a time, of each unfinished index in turn.
 */
final class IndexBuilder {
  private static final InternalLimit PAGE_ROW_COUNT =
      new InternalLimit("index_build_page_row_count", 256, 1);
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_INTERVAL_MS = 10;

  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final BiConsumer<byte[], IndexState> stateWriter;

  /** By index prefix, in the order of their next pages. */
  private final SequencedMap<ByteKey, Build> builds = new LinkedHashMap<>();

  private @Nullable RunningPage runningPage;

  private static final class Build {
    IndexLayout index;
    byte[] nextRowKey;

    /** The attempts that may have written the table without maintaining the index. */
    final List<RowBranch> earlierWriters;

    /** Names a row of the next page whose values are too large, if the last try found one. */
    @Nullable String blockage;

    Build(IndexLayout index, byte[] nextRowKey, List<RowBranch> earlierWriters) {
      this.index = index;
      this.nextRowKey = nextRowKey;
      this.earlierWriters = new ArrayList<>(earlierWriters);
    }
  }

  /** Has the entries that commits have written or deleted since the page's read began. */
  private static final class RunningPage {
    final Set<ByteKey> committedEntryKeys = new HashSet<>();
  }

  /** {@code stateWriter} takes an index's prefix and its new state. */
  IndexBuilder(
      ReplicatedStore store,
      StoreRestrictions restrictions,
      BiConsumer<byte[], IndexState> stateWriter) {
    this.store = store;
    this.restrictions = restrictions;
    this.stateWriter = stateWriter;
  }

  /** Queues a build, unless it is queued. Every later write must maintain {@code index}. */
  void addBuild(IndexLayout index, byte[] nextRowKey, List<RowBranch> earlierWriters) {
    builds.computeIfAbsent(
                new ByteKey(index.getPrefix()), _ -> new Build(index, nextRowKey, earlierWriters))
            .index =
        index;
  }

  void removeBuilds(Predicate<byte[]> prefixFilter) {
    builds.keySet().removeIf(prefix -> prefixFilter.test(prefix.bytes()));
  }

  /** Returns why the build of {@code index} cannot finish until a row changes, or null. */
  @Nullable String findBlockage(IndexLayout index) {
    Build build = builds.get(new ByteKey(index.getPrefix()));
    return build == null ? null : build.blockage;
  }

  void onEntryCommitted(byte[] entryKey) {
    if (runningPage != null) {
      runningPage.committedEntryKeys.add(new ByteKey(entryKey));
    }
  }

  /** Forgets the running read, whose callback an external database may have dropped. */
  void cancelPage() {
    runningPage = null;
  }

  /** Starts the next page, unless one runs or every build must wait. */
  void startPage() {
    if (builds.isEmpty()
        || runningPage != null
        || store.isCongested()
        || restrictions.findOutage() != null) {
      return;
    }
    for (int count = builds.size(); count > 0; count--) {
      Map.Entry<ByteKey, Build> next = requireNonNull(builds.pollFirstEntry());
      Build build = next.getValue();
      builds.put(next.getKey(), build);
      build.earlierWriters.removeIf(writer -> !writer.isActive());
      if (build.earlierWriters.isEmpty()
          && restrictions.findTableOutage(RowKeys.decodeTableId(build.nextRowKey), false) == null) {
        readPage(next.getKey(), build);
        return;
      }
    }
  }

  private void readPage(ByteKey prefix, Build build) {
    RunningPage page = new RunningPage();
    runningPage = page;
    store.scan(
        build.nextRowKey,
        KeyCodec.getPrefixEnd(build.index.getTable().getPrefix().bytes()),
        store.loop().getLimit(PAGE_ROW_COUNT),
        PAGE_BYTES,
        rows -> {
          if (!page.equals(runningPage)) {
            return;
          }
          if (builds.containsKey(prefix)) {
            writeEntries(build, rows, page.committedEntryKeys);
          }
          store.whenDurable(
              () -> store.loop().schedule(PAGE_INTERVAL_MS, () -> finishPage(page, build)));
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
      Build build, List<ReplicatedStore.Entry> rows, Set<ByteKey> committedEntryKeys) {
    IndexLayout index = build.index;
    build.blockage = null;
    for (ReplicatedStore.Entry row : rows) {
      byte[] valueKey = index.encodeValueKey(row.key(), row.value());
      if (!IndexKeys.fitsLimit(valueKey)) {
        build.blockage = index.describeOversizeRow(row.key());
        return;
      }
      byte[] entryKey = IndexKeys.toEntryKey(valueKey, row.key());
      if (!committedEntryKeys.contains(new ByteKey(entryKey))) {
        store.put(entryKey, IndexKeys.getEntryValue());
      }
      build.nextRowKey = KeyCodec.getSuccessor(row.key());
    }
    if (rows.isEmpty()) {
      builds.remove(new ByteKey(index.getPrefix()));
    }
    stateWriter.accept(index.getPrefix(), new IndexState(rows.isEmpty() ? null : build.nextRowKey));
  }
}
