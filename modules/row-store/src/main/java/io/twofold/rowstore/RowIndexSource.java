package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.index.IndexBuilder;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The rows from which an {@link IndexBuilder} builds one index. */
final class RowIndexSource implements IndexBuilder.Source {
  private static final int PAGE_BYTES = 256 << 10;

  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final IndexLayout index;

  /** The attempts that may have written the table without maintaining the index. */
  private final List<RowBranch> earlierWriters;

  RowIndexSource(
      ReplicatedStore store,
      StoreRestrictions restrictions,
      IndexLayout index,
      List<RowBranch> earlierWriters) {
    this.store = store;
    this.restrictions = restrictions;
    this.index = index;
    this.earlierWriters = new ArrayList<>(earlierWriters);
  }

  @Override
  public boolean isReadable() {
    earlierWriters.removeIf(writer -> !writer.isActive());
    return earlierWriters.isEmpty()
        && restrictions.findOutage() == null
        && restrictions.findTableOutage(RowKeys.decodeTableId(index.getPrefix()), false) == null;
  }

  @Override
  public void readPage(byte[] fromKey, int maxCount, Consumer<IndexBuilder.Page> onRead) {
    store.scan(
        fromKey,
        KeyCodec.getPrefixEnd(index.getTable().getPrefix().bytes()),
        maxCount,
        PAGE_BYTES,
        rows -> onRead.accept(createPage(rows)));
  }

  private IndexBuilder.Page createPage(List<ReplicatedStore.Entry> rows) {
    List<byte[]> entryKeys = new ArrayList<>(rows.size());
    for (ReplicatedStore.Entry row : rows) {
      byte[] valueKey = index.encodeValueKey(row.key(), row.value());
      if (!index.admitsEntry(valueKey, store.loop().getClusterVersion())) {
        return new IndexBuilder.Page(entryKeys, row.key(), index.describeOversizeRow(row.key()));
      }
      String spellingError = index.findSpellingError(row.key(), row.value());
      if (spellingError != null) {
        return new IndexBuilder.Page(entryKeys, row.key(), spellingError);
      }
      entryKeys.add(IndexKeys.toEntryKey(valueKey, row.key()));
    }
    return new IndexBuilder.Page(
        entryKeys, rows.isEmpty() ? null : KeyCodec.getSuccessor(rows.getLast().key()), null);
  }
}
