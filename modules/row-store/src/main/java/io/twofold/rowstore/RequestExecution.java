package io.twofold.rowstore;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.Command;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.Participant;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands of one request in order.
 *
 * <p>A command changes nothing until it has its locks and its row. If it must wait for either, it
 * returns null, and {@link #run} later starts it again from the top.
 */
final class RequestExecution implements Runnable {
  static final byte[] NO_RESULT = CommandResults.EMPTY;

  private static final long MAX_LOCKED_BYTES = 256 << 20;
  private static final InternalLimit MAX_RETAINED_ROW_BYTES =
      new InternalLimit("retained_row_bytes", 2 << 10, 1);
  private static final int BYTES_PER_LOCK = 256;

  private final RowParticipant participant;
  private final ReplicatedStore store;
  private final LockTable lockTable;
  private final RowBranch branch;
  private final List<Command> encodedCommands;
  private final RowCommand[] commands;
  private final Set<ByteKey> upgradedKeys;
  private final List<byte[]> results;
  private final Consumer<Participant.Execution> onExecuted;
  private final ExecutionBudget budget = new ExecutionBudget();
  private boolean isWaitingForRead;
  private @Nullable ScanExecution runningScan;

  RequestExecution(
      RowParticipant participant,
      RowBranch branch,
      List<Command> encodedCommands,
      Consumer<Participant.Execution> onExecuted) {
    this.participant = participant;
    this.store = participant.getStore();
    this.lockTable = participant.getLockTable();
    this.branch = branch;
    this.encodedCommands = encodedCommands;
    this.commands = new RowCommand[encodedCommands.size()];
    for (int index = 0; index < commands.length; index++) {
      commands[index] = RowCommand.decode(new ByteReader(encodedCommands.get(index).bytes()));
    }
    this.upgradedKeys = findUpgradedKeys(commands);
    this.results = new ArrayList<>(commands.length);
    this.onExecuted = onExecuted;
  }

  /** Continues with the first command that has no result. */
  @Override
  public void run() {
    if (!branch.isActive()) {
      return;
    }
    try {
      while (results.size() < commands.length) {
        if (budget.deferIfExhausted(store.loop(), this)) {
          return;
        }
        byte[] result = executeCommand(commands[results.size()]);
        if (result == null) {
          return;
        }
        boolean isKept = branch.reserveResult(result.length);
        requireWithinLimit(branch.getResultBytes(), Limits.MAX_RESULT_BYTES, "results");
        requireWithinLimit(branch.writtenBytes, Limits.MAX_REQUEST_BYTES, "written rows");
        long lockedBytes = branch.lockedBytes + (long) BYTES_PER_LOCK * branch.getHoldCount();
        requireWithinLimit(lockedBytes, MAX_LOCKED_BYTES, "locked rows");
        if (lockedBytes > branch.getDataBytes()
            && !branch.reserveData(lockedBytes - branch.getDataBytes())) {
          return;
        }
        results.add(isKept ? result : NO_RESULT);
      }
    } catch (Rejection rejection) {
      int operationIndex = encodedCommands.get(results.size()).operationIndex();
      onExecuted.accept(new Participant.Execution(List.of(), rejection.toError(operationIndex)));
      return;
    }
    onExecuted.accept(new Participant.Execution(results, null));
  }

  /**
   * Returns the keys that the commands use in more than one mode. They are locked exclusively at
   * once, because two requests that both check and then write a row would otherwise deadlock.
   */
  private static Set<ByteKey> findUpgradedKeys(RowCommand[] commands) {
    if (commands.length < 2) {
      return Set.of();
    }
    Map<ByteKey, LockMode> modes = new HashMap<>();
    Set<ByteKey> upgradedKeys = new HashSet<>();
    for (RowCommand command : commands) {
      ByteKey key = new ByteKey(command.key());
      LockMode earlierMode = modes.put(key, command.getLockMode());
      if (earlierMode != null && earlierMode != command.getLockMode()) {
        upgradedKeys.add(key);
      }
    }
    return upgradedKeys;
  }

  private byte @Nullable [] executeCommand(RowCommand command) throws Rejection {
    TableLayout layout = participant.findLayout(command.key());
    // Rows may have lost the values of a column that an old binding would show.
    if (layout == null || branch.getCatalogVersion() < layout.getAlteredVersion()) {
      branch.refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST, "a table of the transaction was dropped or altered"));
      return null;
    }
    TransactionError outage =
        participant.getRestrictions().findTableOutage(command.key(), command.isWrite());
    if (outage != null) {
      branch.refuse(outage);
      return null;
    }
    if (command instanceof RowCommand.Scan scan) {
      return scanRows(layout, scan);
    }
    Hold hold = acquireLocks(layout, command);
    if (hold == null || (needsStoredRow(command) && !loadRow(hold))) {
      return null;
    }
    budget.addExaminedBytes(PendingWrite.measureOwnRow(hold));
    return switch (command) {
      case RowCommand.Add add ->
          hold.getMode() == LockMode.ESCROW
              ? addUnderEscrow(layout, add, hold)
              : writeRow(
                  layout, hold, RowEvaluator.applyAdd(layout, add, PendingWrite.readOwnRow(hold)));
      case RowCommand.Get get -> {
        byte[] row = PendingWrite.readOwnRow(hold);
        unloadAfterRead(hold);
        yield row == null ? NO_RESULT : new RowResult(get.columnCount(), row).toBytes();
      }
      case RowCommand.Write write ->
          writeRow(
              layout, hold, RowEvaluator.applyWrite(layout, write, PendingWrite.readOwnRow(hold)));
      case RowCommand.Delete _ -> writeRow(layout, hold, null);
      case RowCommand.Check check -> {
        RowEvaluator.evaluateCheck(layout, check, PendingWrite.readOwnRow(hold));
        unloadAfterRead(hold);
        yield NO_RESULT;
      }
      case RowCommand.Scan _ -> throw new IllegalArgumentException("a scan has no row");
    };
  }

  private void unloadAfterRead(Hold hold) {
    int nextIndex = results.size() + 1;
    boolean isUsedNext =
        nextIndex < commands.length
            && Arrays.equals(commands[nextIndex].key(), hold.getLock().getKey());
    if (hold.getStoreState() == null && !isUsedNext) {
      branch.lockedBytes -=
          LockedRow.getOrCreate(hold).unloadIfLarger(store.loop().getLimit(MAX_RETAINED_ROW_BYTES));
    }
  }

  /** Locks the command's key. A write first takes the intention locks that scans conflict with. */
  private @Nullable Hold acquireLocks(TableLayout layout, RowCommand command) {
    byte[] keyBytes = command.key();
    if (command.isWrite()) {
      if (!participant.getScannedRanges().lockForWrite(branch, keyBytes, this)) {
        return null;
      }
      if (layout.isClustered()) {
        ByteKey partition =
            new ByteKey(Arrays.copyOf(keyBytes, layout.getPartitionPrefixLength(keyBytes)));
        if (lockTable.acquire(branch, partition.bytes(), LockMode.INTENTION, this) == null) {
          return null;
        }
      }
    }
    ByteKey key = new ByteKey(keyBytes);
    LockMode mode = upgradedKeys.contains(key) ? LockMode.EXCLUSIVE : command.getLockMode();
    return lockTable.acquire(branch, keyBytes, mode, this);
  }

  private static boolean needsStoredRow(RowCommand command) {
    return switch (command) {
      case RowCommand.Write write -> write.kind() != RowCommand.WriteKind.PUT;
      case RowCommand.Delete _, RowCommand.Scan _ -> false;
      case RowCommand.Add _, RowCommand.Get _, RowCommand.Check _ -> true;
    };
  }

  /** Returns whether the row is in memory. If not, this execution continues once it is. */
  private boolean loadRow(Hold hold) {
    LockedRow row = LockedRow.getOrCreate(hold);
    if (!row.isLoaded()) {
      store.get(
          hold.getLock().getKey(),
          storedRow -> {
            row.load(storedRow);
            branch.lockedBytes += storedRow == null ? 0 : storedRow.length;
            if (isWaitingForRead) {
              isWaitingForRead = false;
              run();
            }
          });
      isWaitingForRead = !row.isLoaded();
    }
    return row.isLoaded();
  }

  private byte[] writeRow(TableLayout layout, Hold hold, byte @Nullable [] newRow)
      throws Rejection {
    if (newRow != null) {
      String defect =
          participant.getRestrictions().findDefect(layout, hold.getLock().getKey(), newRow);
      if (defect != null) {
        throw new Rejection(ErrorCode.TYPE_MISMATCH, defect);
      }
    }
    if (hold.getStoreState() instanceof PendingWrite.AfterImage previous) {
      branch.writtenBytes -= measureWrite(hold, previous.row());
    }
    branch.writtenBytes += measureWrite(hold, newRow);
    PendingWrite.discardWrite(hold);
    hold.setStoreState(new PendingWrite.AfterImage(newRow));
    participant.getWrittenCatalogVersion().raise(layout.getAlteredVersion());
    return NO_RESULT;
  }

  private static int measureWrite(Hold hold, byte @Nullable [] row) {
    return hold.getLock().getKey().length + (row == null ? 0 : row.length);
  }

  private byte @Nullable [] addUnderEscrow(TableLayout layout, RowCommand.Add add, Hold hold)
      throws Rejection {
    LockedRow row = LockedRow.getOrCreate(hold);
    PendingWrite.Adds earlierAdds = (PendingWrite.Adds) hold.getStoreState();
    PendingWrite.Adds adds = earlierAdds != null ? earlierAdds : new PendingWrite.Adds();
    EscrowAdd escrowAdd = new EscrowAdd(layout, add, row, adds);
    if (!escrowAdd.hasOperands()) {
      byte[] storedRow = RowEvaluator.requirePresent(layout, add.key(), row.getEncodedRow());
      RowEvaluator.requireNoNullOperand(layout, add, layout.decodeValues(storedRow));
      // A column is newer than the row. No reader can tell that its default is now stored, and a
      // commit then needs no schema to apply its adds.
      byte[] extendedRow = row.addMissingColumns(layout);
      branch.lockedBytes += extendedRow.length - storedRow.length;
      store.put(add.key(), extendedRow);
    }
    if (earlierAdds != null && escrowAdd.isRunningSumOverflowing()) {
      Hold upgraded = lockTable.acquire(branch, hold.getLock().getKey(), LockMode.EXCLUSIVE, this);
      return upgraded == null ? null : executeCommand(add);
    }
    if (!escrowAdd.isDecidable()) {
      // An exclusive holder may delete the row or set a column to null meanwhile.
      BooleanSupplier canResume = () -> !escrowAdd.hasOperands() || escrowAdd.isDecidable();
      // A first add waits without the lock, so that such waiters do not wait for each other.
      if (lockTable.awaitCondition(hold, canResume, this) && earlierAdds == null) {
        lockTable.release(hold);
      }
      return null;
    }
    hold.setStoreState(adds);
    escrowAdd.reserve();
    return NO_RESULT;
  }

  private byte @Nullable [] scanRows(TableLayout layout, RowCommand.Scan scan) {
    if (runningScan == null) {
      runningScan = new ScanExecution(participant, branch, layout, scan, this);
    }
    ScanPage page = runningScan.advance();
    if (page == null) {
      return null;
    }
    runningScan = null;
    return new RowResult(scan.columnCount(), page.toBytes()).toBytes();
  }

  private void requireWithinLimit(long byteCount, long limit, String subject) throws Rejection {
    if (byteCount > limit) {
      throw new Rejection(
          ErrorCode.TOO_LARGE,
          "the transaction's %s on shard %s exceed %d bytes"
              .formatted(subject, store.shard(), limit));
    }
  }
}
