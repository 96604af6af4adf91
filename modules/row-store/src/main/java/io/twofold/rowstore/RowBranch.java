package io.twofold.rowstore;

import io.twofold.replication.InheritedMemory;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.Branch;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.lock.Hold;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An attempt on a row shard. Its writes are in its {@link RowHold}s. As a {@link Runnable} it
 * continues its execution after a wait.
 */
final class RowBranch extends Branch implements Runnable {
  private final RowParticipant participant;

  /** The handle of its prepare record. */
  long prepareHandle = TransientLog.NO_RECORD;

  /** The token of its prepare record. */
  long voteToken = LockToken.NONE;

  /** The bytes of the rows that it writes or adds to, which bound its prepare and its commit. */
  int writtenBytes;

  /**
   * The bytes of the rows that it has loaded, its scanned ranges and a running lookup's entries.
   */
  long loadedBytes;

  /** The sum of {@link RowHold#measureChange}. */
  int changeBytes;

  /** The sum of {@link RowHold#measurePadding}. */
  int paddingBytes;

  /** What recovery has counted for it in the shard's {@link InheritedMemory}. */
  int inheritedBytes;

  /** Whether the shard's {@link LargeAddQueue} knows it. */
  boolean hasLargeAdds;

  /** Whether it waits for a read of a row. */
  boolean isWaitingForRow;

  /** Whether recovery has dropped an add that is in its prepare record. */
  boolean hasDroppedAdd;

  /** The keys that the running request uses in more than one mode, or null if there is none. */
  @Nullable Set<ByteKey> upgradedKeys;

  @Nullable ScanExecution runningScan;
  @Nullable ProbeLister runningLister;

  /** The last dry run of the running command, or null. */
  WriteCompleter.@Nullable Verdict dryRunVerdict;

  /** Likewise, of the dry run that computes the defaults to which that command adds. */
  WriteCompleter.@Nullable Verdict defaultsVerdict;

  /** The latest check of defaults that the running request has joined, or null. */
  StoreRestrictions.@Nullable DefaultCheck defaultCheck;

  /** The external tables that its commands have used, or null if there is none. */
  private @Nullable Set<Integer> tableIds;

  /** The holds whose writes may need probes, or null if there is none. */
  private @Nullable Map<RowHold, ProbeLister.Origin> uncheckedWrites;

  RowBranch(RowParticipant participant) {
    this.participant = participant;
  }

  /** Notes that the running command's write of {@code hold} may violate a constraint. */
  void addUncheckedWrite(RowHold hold) {
    if (uncheckedWrites == null) {
      uncheckedWrites = new LinkedHashMap<>();
    }
    uncheckedWrites.put(
        hold, new ProbeLister.Origin(getRequestNumber(), getCommands().operationIndex()));
  }

  boolean hasUncheckedWrite() {
    return uncheckedWrites != null;
  }

  Map<RowHold, ProbeLister.Origin> takeUncheckedWrites() {
    Map<RowHold, ProbeLister.Origin> taken = uncheckedWrites;
    uncheckedWrites = null;
    return taken == null ? Map.of() : taken;
  }

  void recordTable(int tableId) {
    if (tableIds == null) {
      tableIds = HashSet.newHashSet(1);
    }
    tableIds.add(tableId);
  }

  boolean usesTable(int tableId) {
    return tableIds != null && tableIds.contains(tableId);
  }

  @Nullable RowHold getFirstRowHold() {
    return (RowHold) getFirstHold();
  }

  void addLoadedBytes(RowHold hold, int byteCount) {
    hold.loadedBytes += byteCount;
    loadedBytes += byteCount;
  }

  /** Returns about how much its prepare logs, including the rows of {@link #pinRows}. */
  int estimatePrepareBytes(StoreRestrictions restrictions) {
    return restrictions.mayAcceptForeignRows() ? Math.max(changeBytes, writtenBytes) : changeBytes;
  }

  /** Pins the rows of its adds, if another program could replace them before the commit. */
  void pinRows(StoreRestrictions restrictions) {
    if (restrictions.mayAcceptForeignRows()) {
      forEachAddedRow(row -> restrictions.pinRow(row.getKey(), row.toPinnedRow()));
    }
  }

  void unpinRows(StoreRestrictions restrictions) {
    if (restrictions.mayAcceptForeignRows()) {
      forEachAddedRow(row -> restrictions.unpinRow(row.getKey()));
    }
  }

  private void forEachAddedRow(Consumer<LockedRow> action) {
    for (RowHold hold = getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
      if (hold.firstReservation != null) {
        action.accept(hold.getRow());
      }
    }
  }

  @Override
  public void run() {
    if (isActive()) {
      participant.selectExecutor(this).runCommands(this);
    }
  }

  @Override
  protected long preload() {
    long checksum = super.preload() + prepareHandle;
    RowHold hold = (RowHold) getLastHold();
    if (hold != null) {
      Reservation first = hold.firstReservation;
      participant.getStore().announceOverwrite(hold.getRow().cacheHint);
      checksum += hold.getRow().preload();
      checksum += first == null ? 0 : first.sum;
    }
    return checksum;
  }

  @Override
  protected boolean isWriting(Hold hold) {
    return ((RowHold) hold).isWriting();
  }
}
