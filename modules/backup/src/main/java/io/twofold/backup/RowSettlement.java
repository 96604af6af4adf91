package io.twofold.backup;

import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.PreparedWrite;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.AttemptId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Settles a row shard. The backup holds each row under its stored key, in its stored encoding. */
final class RowSettlement implements ShardSettlement {
  private final Catalog catalog;
  private final Map<AttemptId, byte[]> committedVotes;
  private final TableLayouts layouts = new TableLayouts();
  private final Map<ByteKey, List<PreparedWrite>> writesByKey = new HashMap<>();

  RowSettlement(Catalog catalog, Map<AttemptId, byte[]> committedVotes) {
    this.catalog = catalog;
    this.committedVotes = committedVotes;
  }

  @Override
  public int getValueKeyspace() {
    return RowKeys.ROW_KEYSPACE;
  }

  /** Takes a prepare record. All must precede the first {@link #settleValue}. */
  void addPrepared(ReplicatedStore.Entry entry) {
    for (PreparedWrite write : PreparedWrite.decodeAll(entry.key(), entry.value())) {
      if (Arrays.equals(write.getVoteToken(), committedVotes.get(write.getAttempt()))) {
        writesByKey.computeIfAbsent(write.getRowKey(), _ -> new ArrayList<>()).add(write);
      }
    }
  }

  @Override
  public Set<ByteKey> getChangedKeys() {
    return writesByKey.keySet();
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
}
