package io.twofold.snapshot.view;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.PreparedWrite;
import io.twofold.rowstore.RowSnapshotReads;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.SnapshotRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Settles a row shard. Each row is under its stored key, in its stored encoding. */
final class RowInDoubtResolution implements ShardInDoubtResolution {
  private final Catalog catalog;

  private final TableLayouts layouts = new TableLayouts();
  private final NavigableMap<ByteKey, List<PreparedWrite>> writesByKey = new TreeMap<>();

  RowInDoubtResolution(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public byte getPreparedKeyspace() {
    return RowKeys.PREPARE_KEYSPACE;
  }

  @Override
  public void addPrepared(
      List<ReplicatedStore.Entry> records, Map<AttemptId, byte[]> committedVotes) {
    for (ReplicatedStore.Entry entry :
        TransientLog.decodeRecords(RowKeys.PREPARE_KEYSPACE, records)) {
      for (PreparedWrite write : PreparedWrite.decodeAll(entry.key(), entry.value())) {
        if (Arrays.equals(write.getVoteToken(), committedVotes.get(write.getAttempt()))) {
          writesByKey.computeIfAbsent(write.getRowKey(), _ -> new ArrayList<>()).add(write);
        }
      }
    }
  }

  @Override
  public NavigableSet<ByteKey> getChangedKeys() {
    return writesByKey.navigableKeySet();
  }

  /** Only adds can share a row, and they commute (R10). */
  @Override
  public byte @Nullable [] settleValue(byte[] key, byte @Nullable [] storedValue) {
    TableLayout layout = layouts.findLayout(catalog, key);
    if (layout == null) {
      return null;
    }
    byte[] row = storedValue;
    for (PreparedWrite write : writesByKey.getOrDefault(new ByteKey(key), List.of())) {
      row = write.applyTo(row, layout);
    }
    return row;
  }

  @Override
  public SnapshotRead decodeRead(byte[] command) {
    return RowSnapshotReads.decode(
        command, key -> requireNonNull(layouts.findLayout(catalog, key)));
  }
}
