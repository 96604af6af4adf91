package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;

/**
 * Accounts for the rows that a shard's locks keep in memory (R31).
 *
 * <p>A row is charged to the attempt that loads or writes it. If the lock outlasts that attempt's
 * hold, the charge moves to the lock. Further holders are not charged for the row.
 */
final class LockedRowMemory {
  private static final InternalLimit MAX_RETAINED_ROW_BYTES =
      new InternalLimit("retained_row_bytes", 2 << 10, 1);

  private final EventLoop loop;
  private final ByteBudget.Account account;

  LockedRowMemory(ReplicatedStore store, ByteBudget budget) {
    this.loop = store.loop();
    this.account = budget.openAccount();
    store.onClose(account::close);
  }

  int getMaxRetainedBytes() {
    return loop.getLimit(MAX_RETAINED_ROW_BYTES);
  }

  /** Drops a row above {@link #getMaxRetainedBytes} that no add depends on. */
  void unloadLargeRow(RowBranch branch, RowHold hold) {
    if (hold.getRow().unloadIfLarger(getMaxRetainedBytes())) {
      branch.addLoadedBytes(hold, -hold.loadedBytes);
      releaseCharge(hold.getRow());
    }
  }

  /** Charges the lock for a row that stays in memory after the imminent release of {@code hold}. */
  void transferCharge(RowHold hold) {
    LockedRow row = hold.getRow();
    if (row.isShared()
        && (hold.loadedBytes != 0 || hold.afterImage != null || row.chargedBytes != 0)) {
      setCharge(row, RowHold.estimateHeapBytes(row.getValue()));
    }
  }

  void releaseCharge(LockedRow row) {
    setCharge(row, 0);
  }

  private void setCharge(LockedRow row, int byteCount) {
    if (byteCount > row.chargedBytes) {
      account.forceReserve(byteCount - row.chargedBytes);
    } else {
      account.release(row.chargedBytes - byteCount);
    }
    row.chargedBytes = byteCount;
  }
}
