package io.twofold.rowstore;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TransactionError;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.transaction.CommandCursor;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands of a shard's requests in order, in place over their bytes.
 *
 * <p>A command changes nothing until it has its locks and its row. If it must wait for either, it
 * returns null, and {@link #runCommands} later starts it again from the top. So nothing in this
 * class outlasts a call; what does is in the {@link RowBranch}.
 */
final class CommandExecutor {
  private static final byte[] NO_RESULT = CommandResults.EMPTY;

  private final RowParticipant participant;
  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final LockTable lockTable;
  private final LockedRowMemory rowMemory;
  private final RowCommand command = new RowCommand();
  private final EscrowAdd escrowAdd = new EscrowAdd(command);
  private final RowEvaluator evaluator = new RowEvaluator();
  private final IndexWriter indexWriter;
  private final WriteCompleter completer;
  private final RowLoader loader;
  private final RowEditor editor = new RowEditor();
  private final ExecutionBudget budget = new ExecutionBudget();
  private final RuleEvaluator ruleEvaluator = new RuleEvaluator(evaluator, budget);
  private final CommandCursor lookahead = new CommandCursor();
  private final ByteSlice partitionKey = new ByteSlice();

  /** The running command's lock if the attempt has not written its row, or else null. */
  private @Nullable LockMode unwrittenLockMode;

  CommandExecutor(RowParticipant participant, StoreRestrictions restrictions) {
    this.participant = participant;
    this.store = participant.getStore();
    this.restrictions = restrictions;
    this.lockTable = participant.getLockTable();
    this.rowMemory = participant.getRowMemory();
    this.loader = new RowLoader(participant, restrictions, editor);
    this.indexWriter = new IndexWriter(participant);
    this.completer = new WriteCompleter(restrictions);
  }

  void start(RowBranch branch) {
    CommandCursor commands = branch.getCommands();
    branch.defaultCheck = null;
    branch.upgradedKeys = usesSeveralModes(commands) ? findUpgradedKeys(commands) : null;
    runCommands(branch);
  }

  /** Continues with the first command that is not completed. */
  void runCommands(RowBranch branch) {
    CommandCursor commands = branch.getCommands();
    budget.reset();
    try {
      while (commands.hasCommand()) {
        if (budget.deferIfExhausted(store.loop(), branch)) {
          return;
        }
        command.wrap(commands.bytes());
        byte[] result = executeOrSkipCommand(branch);
        if (result == null || !completeCommand(branch, result)) {
          return;
        }
      }
    } catch (Rejection rejection) {
      TransactionError error = rejection.toError(commands.operationIndex());
      // The rejected command keeps its lock and its row (R12).
      if (error.code() == ErrorCode.TOO_LARGE || RowLoader.reserveLockedBytes(branch)) {
        branch.reject(error);
      }
      return;
    }
    participant.completeExecution(branch);
  }

  private byte @Nullable [] executeOrSkipCommand(RowBranch branch) throws Rejection {
    unwrittenLockMode = null;
    try {
      return executeCommand(branch);
    } catch (Rejection rejection) {
      TransactionError error = rejection.toError(branch.getCommands().operationIndex());
      // R103: other attempts' adds may make a group's escrow rejection false.
      boolean isIndependent =
          unwrittenLockMode != null
              && (unwrittenLockMode != LockMode.ESCROW || error.code() != ErrorCode.BOUND_VIOLATED);
      if (branch.recordMemberRejection(error, isIndependent)) {
        return NO_RESULT;
      }
      throw rejection;
    }
  }

  /** Returns false if the request was refused for lack of memory. */
  private boolean completeCommand(RowBranch branch, byte[] result) throws Rejection {
    branch.dryRunVerdict = null;
    branch.defaultsVerdict = null;
    boolean isKept = branch.reserveResult(result.length);
    requireWithinLimit(branch.getResultBytes(), Limits.MAX_RESULT_BYTES, "results");
    requireWithinLimit(branch.writtenBytes, Limits.MAX_REQUEST_BYTES, "written rows");

    if (!RowLoader.reserveLockedBytes(branch)) {
      return false;
    }
    branch.completeCommand(isKept ? result : NO_RESULT);
    return true;
  }

  private boolean usesSeveralModes(CommandCursor commands) {
    if (commands.count() < 2) {
      return false;
    }
    LockMode firstMode = command.wrap(commands.bytes()).getLockMode();
    for (lookahead.moveTo(commands).advance(); lookahead.hasCommand(); lookahead.advance()) {
      if (command.wrap(lookahead.bytes()).getLockMode() != firstMode) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the keys that the commands use in more than one mode. They are locked exclusively at
   * once, because two requests that both check and then write a row would otherwise deadlock.
   */
  private @Nullable Set<ByteKey> findUpgradedKeys(CommandCursor commands) {
    Map<ByteKey, LockMode> modes = new HashMap<>();
    Set<ByteKey> upgradedKeys = new HashSet<>();
    for (lookahead.moveTo(commands); lookahead.hasCommand(); lookahead.advance()) {
      LockMode mode = command.wrap(lookahead.bytes()).getLockMode();
      ByteKey key = new ByteKey(command.getKey().toByteArray());
      LockMode earlierMode = modes.put(key, mode);
      if (earlierMode != null && earlierMode != mode) {
        upgradedKeys.add(key);
      }
    }
    return upgradedKeys.isEmpty() ? null : upgradedKeys;
  }

  private byte @Nullable [] executeCommand(RowBranch branch) throws Rejection {
    if (command.getType() == RowCommand.Type.LIST_PROBES) {
      return participant.createProbeLister(branch).encodeReport();
    }
    int tableId = RowKeys.decodeTableId(command.getKey());
    TableLayout layout = participant.findLayout(tableId);
    // Rows may have lost the values of a column that an old binding would show.
    if (layout == null || branch.getCatalogVersion() < layout.getAlteredVersion()) {
      branch.refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST, "a table of the transaction was dropped or altered"));
      return null;
    }
    if (restrictions.mayAcceptForeignRows()) {
      branch.recordTable(tableId);
    }
    if (restrictions.deferUntilTableIsReady(tableId, branch)) {
      return null;
    }
    TransactionError outage = restrictions.findTableOutage(tableId, command.isWrite());
    if (outage == null && command.isWrite()) {
      outage = restrictions.findWriteRefusal(command.getKey(), replacesRow());
    }
    if (outage != null) {
      branch.refuse(outage);
      return null;
    }
    if (layout.isAttached()
        && !completer.confirmDefaults(branch, layout, command, ruleEvaluator.createsRow(command))) {
      return null;
    }
    if (command.isScan()) {
      return scanRows(branch, layout);
    }
    if (command.isProbe()) {
      return new ProbeExecution(participant, loader).runProbe(branch, layout, command)
          ? NO_RESULT
          : null;
    }
    if (command.isWrite() && !participant.getIndexes().lockForWrite(branch, tableId, layout)) {
      return null;
    }
    RowHold hold = acquireLocks(branch, layout);
    if (hold == null || !loader.unloadOutdatedRow(branch, layout, hold)) {
      return null;
    }
    // The old row tells which index entries a put or delete changes.
    boolean needsRow =
        command.needsRow()
            || !layout.getIndexes().isEmpty()
            || (command.getType() == RowCommand.Type.WRITE && !layout.getDryRunColumns().isEmpty());
    if (needsRow && hold.afterImage == null && !loader.loadRow(branch, hold, command.getKey())) {
      return null;
    }
    budget.addExaminedBytes(hold.measureOwnRow());
    if (hold.measureOwnRow() > ByteBudget.SMALL_BUFFER_BYTES) {
      participant.replaceExecutor();
    }
    unwrittenLockMode = hold.isWriting() ? null : hold.getMode();
    int earlierChangeBytes = hold.measureChange();
    byte[] result =
        hold.getMode() == LockMode.ESCROW
            ? addUnderEscrow(branch, layout, hold)
            : applyCommand(branch, layout, hold);
    if (result != null) {
      branch.changeBytes += hold.measureChange() - earlierChangeBytes;
      if (hold.isWriting()) {
        participant.getWrittenCatalogVersion().raise(branch.getCatalogVersion());
      }
    }
    return result;
  }

  private boolean replacesRow() {
    return command.getType() == RowCommand.Type.DELETE
        || (command.getType() == RowCommand.Type.WRITE
            && command.getWriteKind() == RowCommand.WriteKind.PUT);
  }

  /** Locks the command's key. A write first takes the intention locks that scans conflict with. */
  private @Nullable RowHold acquireLocks(RowBranch branch, TableLayout layout) {
    ByteSlice key = command.getKey();
    if (command.isWrite()) {
      if (!participant.getScannedRanges().lockForWrite(branch, key, branch)) {
        return null;
      }
      if (layout.isClustered()) {
        partitionKey.wrap(key.array(), key.offset(), layout.getPartitionPrefixLength(key));
        if (lockTable.acquire(branch, partitionKey, LockMode.INTENTION, branch) == null) {
          return null;
        }
      }
    }
    return (RowHold)
        lockTable.acquire(branch, key, selectLockMode(branch, layout, command), branch);
  }

  /** Returns the mode in which a command on one row locks it. */
  static LockMode selectLockMode(RowBranch branch, TableLayout layout, RowCommand command) {
    boolean isUpgraded =
        branch.upgradedKeys != null
            && branch.upgradedKeys.contains(new ByteKey(command.getKey().toByteArray()));
    // An add under escrow does not know the value that its entry or its dry run would have.
    boolean needsSum =
        command.getType() == RowCommand.Type.ADD
            && (layout.getIndexes().hasAnyColumn(command.getValues())
                || layout.getDryRunColumns().affectsUpdate(command.getValues()));
    return isUpgraded || needsSum ? LockMode.EXCLUSIVE : command.getLockMode();
  }

  /** Runs a command under a shared or exclusive lock. */
  private byte @Nullable [] applyCommand(RowBranch branch, TableLayout layout, RowHold hold)
      throws Rejection {
    byte[] row = hold.readOwnRow(editor);
    return switch (command.getType()) {
      case GET -> finishRead(branch, hold, command.encodeResult(row, layout.getColumnCount()));
      case CHECK -> {
        try {
          evaluator.evaluateCheck(layout, command, row);
        } catch (RuntimeException e) {
          throw Rejection.ofDefect(store.loop(), e);
        }
        yield finishRead(branch, hold, NO_RESULT);
      }
      case WRITE, ADD, EXPRESSION_UPDATE, BOUNDED_ADD -> {
        Map<Integer, Value> defaults =
            row == null && !layout.getDryRunColumns().isEmpty() && ruleEvaluator.createsRow(command)
                ? completer.findDefaults(branch, layout, command)
                : Map.of();
        if (defaults == null) {
          yield null;
        }
        RuleEvaluator.Effect effect = computeEffect(layout, row, defaults);
        yield completeWrite(branch, layout, hold, row, effect.afterImage(), effect.feedWrite());
      }
      case DELETE -> {
        if (layout.getIndexes().isReferenced()) {
          branch.addUncheckedWrite(hold);
        }
        yield writeRow(branch, layout, hold, RowHold.DELETION);
      }
      case SCAN, REVERSE_SCAN, LIST_PROBES, PROBE_VALUE, PROBE_PARENT, ORDERING_LOCK ->
          throw new IllegalArgumentException(command.getType() + " is no command on one row");
    };
  }

  private RuleEvaluator.Effect computeEffect(
      TableLayout layout, byte @Nullable [] row, Map<Integer, Value> defaults) throws Rejection {
    try {
      return switch (command.getType()) {
        case WRITE ->
            new RuleEvaluator.Effect(evaluator.applyWrite(layout, command, row), NO_RESULT);
        case ADD -> new RuleEvaluator.Effect(evaluator.applyAdd(layout, command, row), NO_RESULT);
        default -> ruleEvaluator.applyCommand(layout, command, row, defaults);
      };
    } catch (RuntimeException e) {
      throw Rejection.ofDefect(store.loop(), e);
    }
  }

  /** Returns the command's result, or null if the branch must wait or has ended. */
  private byte @Nullable [] completeWrite(
      RowBranch branch,
      TableLayout layout,
      RowHold hold,
      byte @Nullable [] oldRow,
      byte[] afterImage,
      byte[] feedWrite)
      throws Rejection {
    if (layout.getDryRunColumns().isEmpty()) {
      return writeRow(branch, layout, hold, afterImage) == null ? null : feedWrite;
    }
    RuleEvaluator.Effect effect =
        completer.completeWrite(branch, layout, command, oldRow, afterImage);
    return effect == null || writeRow(branch, layout, hold, effect.afterImage()) == null
        ? null
        : effect.feedWrite();
  }

  /** Unloads a large row, unless the attempt writes it or the next command uses it. */
  private byte[] finishRead(RowBranch branch, RowHold hold, byte[] result) {
    if (!hold.isWriting() && hold.measureOwnRow() > rowMemory.getMaxRetainedBytes()) {
      boolean isUsedNext =
          lookahead.moveTo(branch.getCommands()).advance().hasCommand()
              && command.wrap(lookahead.bytes()).getKey().contentEquals(hold.getRow().getKey());
      if (!isUsedNext) {
        rowMemory.unloadLargeRow(branch, hold);
      }
    }
    return result;
  }

  /** Returns null if the branch must wait for the lock of an index entry. */
  private byte @Nullable [] writeRow(
      RowBranch branch, TableLayout layout, RowHold hold, byte[] afterImage) throws Rejection {
    byte[] key = hold.getRow().getKey();
    String validationError =
        afterImage.length == 0 ? null : restrictions.findValidationError(layout, key, afterImage);
    if (validationError != null) {
      throw new Rejection(ErrorCode.TYPE_MISMATCH, validationError);
    }
    if (!layout.getIndexes().isEmpty()
        && !indexWriter.writeEntries(
            branch,
            layout,
            key,
            hold.readOwnRow(editor),
            afterImage.length == 0 ? null : afterImage)) {
      return null;
    }
    branch.writtenBytes +=
        afterImage.length + (hold.isWriting() ? -hold.measureOwnRow() : key.length);
    branch.paddingBytes -= hold.measurePadding();
    hold.discardWrite();
    hold.afterImage = afterImage;
    branch.paddingBytes += hold.measurePadding();
    rowMemory.unloadLargeRow(branch, hold);
    return NO_RESULT;
  }

  private byte @Nullable [] addUnderEscrow(RowBranch branch, TableLayout layout, RowHold hold)
      throws Rejection {
    LockedRow row = hold.getRow();
    if (!escrowAdd.openOperands(row)) {
      // Unless this rejects the add, a column is newer than the row. No reader can tell that its
      // default is now stored, and a commit then needs no schema to apply its adds.
      byte[] extendedRow = evaluator.extendForAdd(layout, command, row.getValue());
      branch.addLoadedBytes(hold, extendedRow.length - hold.measureOwnRow());
      row.extend(extendedRow);
      store.put(row.getKey(), extendedRow);
      escrowAdd.openOperands(row);
    }
    boolean isFirstAdd = hold.firstReservation == null;
    if (!isFirstAdd && escrowAdd.isRunningSumOverflowing(hold)) {
      boolean isUpgraded =
          lockTable.acquire(branch, row.getKey(), LockMode.EXCLUSIVE, branch) != null;
      return isUpgraded ? applyCommand(branch, layout, hold) : null;
    }
    if (escrowAdd.reserve(layout, hold, !branch.isGroup())) {
      branch.writtenBytes += isFirstAdd ? row.getKey().length + hold.measureOwnRow() : 0;
      return NO_RESULT;
    }
    // A first add waits without the lock, so that such waiters do not wait for each other.
    if (lockTable.awaitCondition(hold, escrowAdd.createResumeCondition(layout, hold), branch)
        && isFirstAdd) {
      rowMemory.transferCharge(hold);
      branch.addLoadedBytes(hold, -hold.loadedBytes);
      lockTable.release(hold);
    }
    return null;
  }

  private byte @Nullable [] scanRows(RowBranch branch, TableLayout layout) throws Rejection {
    ScanExecution execution =
        branch.runningScan != null
            ? branch.runningScan
            : new ScanExecution(participant, branch, layout, command.decodeScan());
    RowCommand.Scan scan = execution.getScan();
    TransactionError refusal =
        scan.isIndexScan() ? participant.getIndexes().findLookupRefusal(layout, scan.key()) : null;
    if (refusal != null) {
      branch.refuse(refusal);
      return null;
    }
    branch.runningScan = execution;
    ScanPage page = execution.advance(loader);
    if (page == null) {
      return null;
    }
    branch.runningScan = null;
    return new RowResult(Math.max(scan.columnCount(), layout.getColumnCount()), page.toBytes())
        .toBytes();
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
