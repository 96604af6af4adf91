package io.twofold.rowstore.external;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.StoreRestrictions.PinnedRow;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The committed rows that have prepared adds, each as a transient record. A new leader applies the
 * adds to these, whatever the database holds by then. They are never flushed, so an aborted add
 * overwrites nothing.
 */
final class PinnedRows {
  private static final byte[] KEY_PREFIX = {RowKeys.PINNED_KEYSPACE};
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final ReplicatedStore store;

  /** The records of earlier leaders, until they change. Only a recovery needs their values. */
  private final Map<ByteKey, PinnedRow> recoveredRows = new HashMap<>();

  /** The {@link PinnedRow#alteredVersion} of every record. */
  private final Map<ByteKey, Integer> alteredVersions = new HashMap<>();

  private final Map<ByteKey, Integer> pinCounts = new HashMap<>();

  PinnedRows(ReplicatedStore store) {
    this.store = store;
  }

  /** Reads the records of earlier leaders. Each recovered prepare then pins its rows again. */
  void recover(DirtySet dirtySet, Runnable onRecovered) {
    recoverPage(KEY_PREFIX, dirtySet, onRecovered);
  }

  /** Decoding copies each row, so only one page of records is in memory at a time. */
  private void recoverPage(byte[] fromKey, DirtySet dirtySet, Runnable onRecovered) {
    store.scan(
        fromKey,
        KeyCodec.getPrefixEnd(KEY_PREFIX),
        Integer.MAX_VALUE,
        MAX_PAGE_BYTES,
        records -> {
          for (ReplicatedStore.Entry record : records) {
            byte[] key = Arrays.copyOfRange(record.key(), KEY_PREFIX.length, record.key().length);
            restoreRow(new ByteKey(key), decodeRow(record.value()), dirtySet);
          }
          if (records.isEmpty()) {
            onRecovered.run();
          } else {
            byte[] lastKey = records.getLast().key();
            recoverPage(Arrays.copyOf(lastKey, lastKey.length + 1), dirtySet, onRecovered);
          }
        });
  }

  /** Shares the array of an equal dirty row. */
  private void restoreRow(ByteKey key, PinnedRow row, DirtySet dirtySet) {
    byte[] dirtyValue = dirtySet.find(key);
    alteredVersions.put(key, row.alteredVersion());
    recoveredRows.put(
        key,
        dirtyValue != null && Arrays.equals(dirtyValue, row.value())
            ? new PinnedRow(dirtyValue, row.alteredVersion())
            : row);
  }

  @Nullable PinnedRow findRow(ByteKey key) {
    return recoveredRows.get(key);
  }

  void pinRow(ByteKey key, PinnedRow row) {
    pinCounts.merge(key, 1, Integer::sum);
    if (!alteredVersions.containsKey(key)) {
      logRow(key, row);
    }
  }

  void unpinRow(ByteKey key) {
    int remainingCount = requireNonNull(pinCounts.remove(key)) - 1;
    if (remainingCount > 0) {
      pinCounts.put(key, remainingCount);
    } else {
      recoveredRows.remove(key);
      alteredVersions.remove(key);
      store.deleteTransient(encodeKey(key));
    }
  }

  void onRowWritten(ByteKey key, byte[] value) {
    Integer alteredVersion = alteredVersions.get(key);
    if (alteredVersion != null) {
      recoveredRows.remove(key);
      logRow(key, new PinnedRow(value, alteredVersion));
    }
  }

  private void logRow(ByteKey key, PinnedRow row) {
    alteredVersions.put(key, row.alteredVersion());
    store.putTransient(
        encodeKey(key),
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeInt(row.alteredVersion())
            .writeBytes(row.value())
            .toByteArray());
  }

  private static byte[] encodeKey(ByteKey key) {
    return new ByteWriter().writeRaw(KEY_PREFIX).writeRaw(key.bytes()).toByteArray();
  }

  private static PinnedRow decodeRow(byte[] stored) {
    ByteReader reader = new ByteReader(stored);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown pinned row format version " + version);
    }
    int alteredVersion = reader.readInt();
    return new PinnedRow(reader.readBytes(), alteredVersion);
  }
}
