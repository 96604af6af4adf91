package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves the rows with which a restore has seeded the replicated store to the database. They pass
 * through the dirty set, so a new leader continues where the last one stopped.
 */
final class RestoredRowLoader {
  private static final byte[] CURSOR_KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 1};
  private static final byte[] FIRST_KEY = {RowKeys.ROW_KEYSPACE};
  private static final byte[] END_KEY = KeyCodec.getPrefixEnd(FIRST_KEY);
  private static final int PAGE_ROW_COUNT = 1_000;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int POLL_INTERVAL_MS = 10;

  private final ReplicatedStore source;
  private final ExternalRowStore target;
  private final Runnable onLoaded;

  RestoredRowLoader(ReplicatedStore source, ExternalRowStore target, Runnable onLoaded) {
    this.source = source;
    this.target = target;
    this.onLoaded = onLoaded;
  }

  void start() {
    source.get(CURSOR_KEY, this::loadPage);
  }

  /** {@code cursor} is null until a row has been moved. */
  private void loadPage(byte @Nullable [] cursor) {
    if (cursor != null && (target.isCongested() || target.findWriteOverload(0) != null)) {
      source.loop().schedule(POLL_INTERVAL_MS, () -> loadPage(cursor));
      return;
    }
    source.scan(
        Objects.requireNonNullElse(cursor, FIRST_KEY),
        END_KEY,
        PAGE_ROW_COUNT,
        PAGE_BYTES,
        rows -> {
          if (!rows.isEmpty()) {
            rows.forEach(target::putRestoredRow);
            byte[] nextCursor = KeyCodec.getSuccessor(rows.getLast().key());
            source.put(CURSOR_KEY, nextCursor);
            loadPage(nextCursor);
            return;
          }
          if (cursor != null) {
            source.deleteRange(FIRST_KEY, END_KEY);
            source.delete(CURSOR_KEY);
            finishWhenFlushed();
          } else {
            onLoaded.run();
          }
        });
  }

  private void finishWhenFlushed() {
    if (target.hasDirtyRows()) {
      source.loop().schedule(POLL_INTERVAL_MS, this::finishWhenFlushed);
    } else {
      onLoaded.run();
    }
  }
}
