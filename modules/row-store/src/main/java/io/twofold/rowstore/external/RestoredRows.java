package io.twofold.rowstore.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.RestoreLoader;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Moves the rows with which a restore has seeded the replicated store to the database. They pass
 * through the dirty set, so a new leader continues where the last one stopped.
 */
final class RestoredRows implements RestoreLoader.Target {
  private static final byte[] CURSOR_KEY = {RowKeys.EXTERNAL_STATE_KEYSPACE, 1};
  private static final byte[] FIRST_KEY = {RowKeys.ROW_KEYSPACE};
  private static final byte[] END_KEY = KeyCodec.getPrefixEnd(FIRST_KEY);
  private static final int POLL_INTERVAL_MS = 10;

  private final ReplicatedStore source;
  private final ExternalRowStore target;
  private boolean hasLoadedAny;

  private RestoredRows(ReplicatedStore source, ExternalRowStore target, boolean hasLoadedAny) {
    this.source = source;
    this.target = target;
    this.hasLoadedAny = hasLoadedAny;
  }

  /**
   * Passes {@code callback} a loader that starts after the rows that earlier leaders have moved.
   */
  static void createLoader(
      ReplicatedStore source, ExternalRowStore target, Consumer<RestoreLoader> callback) {
    source.get(
        CURSOR_KEY,
        cursor ->
            callback.accept(
                new RestoreLoader(
                    source,
                    Objects.requireNonNullElse(cursor, FIRST_KEY),
                    END_KEY,
                    new RestoredRows(source, target, cursor != null))));
  }

  @Override
  public boolean isCongested() {
    return target.isCongested() || target.findWriteOverload(0) != null;
  }

  @Override
  public void writePage(List<ReplicatedStore.Entry> page, byte[] nextKey, Runnable onWritten) {
    hasLoadedAny = true;
    page.forEach(row -> target.put(row.key(), row.value()));
    source.put(CURSOR_KEY, nextKey);
    onWritten.run();
  }

  @Override
  public void finishLoad(Runnable onLoaded) {
    if (hasLoadedAny) {
      source.deleteRange(FIRST_KEY, END_KEY);
      source.delete(CURSOR_KEY);
      runWhenFlushed(onLoaded);
    } else {
      onLoaded.run();
    }
  }

  private void runWhenFlushed(Runnable task) {
    if (target.hasDirtyRows()) {
      source.loop().schedule(POLL_INTERVAL_MS, () -> runWhenFlushed(task));
    } else {
      task.run();
    }
  }
}
