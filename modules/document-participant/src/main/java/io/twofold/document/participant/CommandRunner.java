package io.twofold.document.participant;

import static io.twofold.document.store.DocumentStore.Consistency.POSSIBLY_STALE;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.participant.DocumentCommand.Precondition;
import io.twofold.document.store.Document;
import io.twofold.document.store.PatchValidator;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.SegmentBuilder;
import io.twofold.transaction.CommandCursor;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.lock.LockMode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands of each request in order. A write goes from the request's bytes straight into
 * its document's draft. A request's progress is in its {@link DocumentBranch}.
 */
final class CommandRunner {
  /** Above this, drafts release their bodies at the end of a request. */
  private static final InternalLimit MAX_RETAINED_BYTES =
      new InternalLimit("retained_body_bytes", 16 << 10, 1);

  /**
   * A view is replaced after this much. So it keeps no large request alive, and stays in the young
   * generation, where storing a reference needs no memory fence.
   */
  private static final int MAX_VIEWED_BYTES = 64 << 10;

  /** Bounds a vote, which names each intent, and the log entry of a prepare (R30). */
  private static final int MAX_WRITTEN_DOCUMENTS = 1 << 20;

  private final DocumentParticipant participant;
  private final DocumentAccess access;

  /**
   * Valid only until the next call of the lock table or the store, which may run other requests.
   */
  private CommandView command = new CommandView();

  private final ByteWriter buffer = new ByteWriter();

  CommandRunner(DocumentParticipant participant, DocumentAccess access) {
    this.participant = participant;
    this.access = access;
  }

  void start(DocumentBranch branch) {
    branch.writtenDocument = null;
    branch.resolvedWrite = null;
    branch.exclusiveKeys = null;
    resume(branch);
  }

  /** Continues the current command. A synchronous callback loops instead of recursing. */
  void resume(DocumentBranch branch) {
    branch.isResumed = true;
    if (branch.isRunning) {
      return;
    }
    branch.isRunning = true;
    while (branch.isResumed && branch.isActive()) {
      branch.isResumed = false;
      CommandCursor commands = branch.getCommands();
      if (branch.writtenDocument != null) {
        RuleWrite.Accepted resolved = branch.resolvedWrite;
        applyWrite(
            branch,
            branch.writtenDocument,
            resolved == null ? commands.bytes() : ByteSlice.of(resolved.command()));
      } else if (!commands.hasCommand()) {
        validateAndFinish(branch);
      } else if (branch.budget == null
          || !branch.budget.deferIfExhausted(participant.loop(), branch)) {
        startCommand(branch, commands.bytes());
      }
    }
    branch.isRunning = false;
    if (command.getViewedBytes() > MAX_VIEWED_BYTES) {
      command = new CommandView();
    }
  }

  private void startCommand(DocumentBranch branch, ByteSlice bytes) {
    if (command.wrap(bytes).isWrite()) {
      startWrite(branch, command.copyKey());
      return;
    }
    DocumentCommand decoded = DocumentCommand.decode(bytes);
    if (decoded instanceof DocumentCommand.Read read) {
      startRead(branch, read);
    } else if (decoded instanceof RuleWrite write) {
      write.resolveWrite(branch, bytes.length(), this::continueRuleWrite);
    } else if (decoded instanceof DocumentCommand.VersionCheck check) {
      new DocumentRead(
              branch, check.key(), null, true, (hold, _) -> completeVersionCheck(hold, check))
          .run();
    } else if (decoded instanceof DocumentCommand.IndexCommand indexCommand) {
      if (participant.entryWriter().updateEntries(branch)) {
        IndexCommandRunner.startCommand(branch, indexCommand);
      }
    } else if (access.checkAvailable(branch, decoded.key())) {
      new ScanExecution(
              participant,
              branch,
              (DocumentCommand.Scan) decoded,
              page -> completeGet(branch, decoded.key(), page, page.length))
          .start();
    }
  }

  void preclaimLock(DocumentBranch branch, ByteSlice bytes) {
    boolean isWrite = command.wrap(bytes).changesDocument();
    ByteKey key = command.copyKey();
    if (isWrite || command.isRead()) {
      boolean isExclusive = isWrite || isLockedExclusivelyLater(branch, key);
      participant
          .lockTable()
          .preclaim(
              branch,
              ByteSlice.of(key.bytes()),
              isExclusive ? LockMode.EXCLUSIVE : LockMode.SHARED);
    }
  }

  private void startWrite(DocumentBranch branch, ByteKey key) {
    DocumentHold hold = access.lock(branch, key, true, branch);
    branch.writtenDocument = hold;
    if (hold != null && hold.isOpen()) {
      resume(branch);
    } else if (hold != null) {
      participant.store().get(key, null, POSSIBLY_STALE, hold);
    }
  }

  private void continueRuleWrite(DocumentHold hold, RuleWrite.Resolution resolution) {
    switch (resolution) {
      case RuleWrite.Rejected(ErrorCode code, String predicate) ->
          reject(hold.branch, code, hold.key, predicate);
      case RuleWrite.Accepted accepted -> {
        if (hold.branch.reserveData(accepted.command().length)) {
          hold.branch.resolvedWrite = accepted;
          hold.branch.writtenDocument = hold;
          resume(hold.branch);
        }
      }
    }
  }

  /** Continues a write with the first read of its document. */
  void onDocumentRead(DocumentHold hold, Document document) {
    DocumentBranch branch = hold.branch;
    if (!branch.isActive() || branch.writtenDocument != hold) {
      return;
    }
    if (access.tryOpen(hold, document, branch)) {
      resume(branch);
    } else {
      branch.writtenDocument = null;
    }
  }

  private void applyWrite(DocumentBranch branch, DocumentHold hold, ByteSlice bytes) {
    Draft draft = hold.getDraft();
    Precondition precondition = command.wrap(bytes).getPrecondition();
    if (precondition == Precondition.PRESENT && !draft.exists()) {
      reject(branch, ErrorCode.NOT_FOUND, hold.key, "does not exist");
      return;
    }
    if (precondition == Precondition.ABSENT && draft.exists()) {
      reject(branch, ErrorCode.ALREADY_EXISTS, hold.key, "already exists");
      return;
    }
    if (branch.writtenBytes + bytes.length() > Limits.MAX_REQUEST_BYTES) {
      String excess = "takes the transaction's writes past " + Limits.MAX_REQUEST_BYTES + " bytes";
      reject(branch, ErrorCode.TOO_LARGE, hold.key, excess);
      return;
    }
    if (!hold.isWritten && branch.writtenDocumentCount == MAX_WRITTEN_DOCUMENTS) {
      String excess =
          "takes the transaction past " + MAX_WRITTEN_DOCUMENTS + " written documents on one shard";
      reject(branch, ErrorCode.TOO_LARGE, hold.key, excess);
      return;
    }
    if (branch.isGroup()
        && participant.store() instanceof PatchValidator validator
        && !branch.hasRejectedMember()
        && draft.hasEdits()
        && !hold.isDraftValidated
        && command.getEdit().discardsBody()) {
      validateBeforeReplacement(branch, hold, validator);
      return;
    }
    int byteCount = bytes.length();
    if (byteCount > participant.loop().getLimit(SegmentBuilder.MAX_SMALL_MESSAGE_BYTES)) {
      applyLargeWrite(branch, hold, bytes);
      return;
    }
    boolean isApplied;
    try {
      isApplied = hold.tryApply(command.getEdit(), buffer);
    } catch (EditException e) {
      rejectEdit(branch, hold, e);
      return;
    } catch (RuntimeException e) {
      rejectDefect(branch, e);
      return;
    }
    onWriteTried(branch, hold, isApplied, byteCount);
  }

  /** The edits that a put or delete discards may be other members', which commit by themselves. */
  private void validateBeforeReplacement(
      DocumentBranch branch, DocumentHold hold, PatchValidator validator) {
    new PatchValidation(branch, validator)
        .run(
            List.of(hold),
            rejection -> {
              if (rejection == null) {
                hold.isDraftValidated = true;
                resume(branch);
              } else {
                finish(branch, rejection);
              }
            });
  }

  /** Has a worker copy the edit into the draft. The bytes of so large a message never change. */
  private void applyLargeWrite(DocumentBranch branch, DocumentHold hold, ByteSlice bytes) {
    int byteCount = bytes.length();
    EditCursor edit = new CommandView().wrap(bytes).getEdit();
    Supplier<Runnable> task =
        () -> {
          try {
            boolean isApplied = hold.tryApply(edit, new ByteWriter());
            return () -> onWriteTried(branch, hold, isApplied, byteCount);
          } catch (EditException e) {
            return () -> rejectEdit(branch, hold, e);
          }
        };
    access.compute(branch, byteCount, task, Runnable::run);
  }

  private void onWriteTried(
      DocumentBranch branch, DocumentHold hold, boolean isApplied, int byteCount) {
    if (isApplied) {
      branch.addPathCost(hold.getDraft());
      branch.writtenBytes += byteCount;
      branch.writtenDocumentCount += hold.isWritten ? 0 : 1;
      hold.isWritten = true;
      hold.isDraftValidated = false;
      hold.indexUpdate = IndexUpdate.NONE;
      branch.indexedCatalogVersion = EntryWriter.OUTDATED;
      branch.writtenDocument = null;
      RuleWrite.Accepted resolved = branch.resolvedWrite;
      if (resolved == null) {
        completeCommand(branch, CommandResults.EMPTY);
      } else {
        branch.resolvedWrite = null;
        completeGet(branch, hold.key, resolved.feedWrite(), resolved.feedWrite().length);
      }
    } else {
      access.loadBody(hold, branch);
    }
  }

  private void rejectEdit(DocumentBranch branch, DocumentHold hold, EditException cause) {
    branch.addPathCost(hold.getDraft());
    if (!branch.isGroup() && cause.getCode() != ErrorCode.TOO_LARGE) {
      participant.bodyCache().offerBody(hold);
    }
    reject(branch, cause.getCode(), hold.key, "cannot be changed: " + cause.getMessage());
  }

  private void startRead(DocumentBranch branch, DocumentCommand.Read read) {
    boolean isExclusive = read.isExclusive() || isLockedExclusivelyLater(branch, read.key());
    // The outline shows all that is still needed of such a read: its result's size.
    boolean isOnlyMeasured =
        branch.hasDiscardedResults()
            && read instanceof DocumentCommand.Get get
            && get.path().isEmpty()
            && get.slice() == null;
    DocumentRead.Callback onRead =
        isOnlyMeasured
            ? (hold, _) ->
                completeGet(branch, read.key(), CommandResults.EMPTY, hold.getDraft().getSize())
            : (_, value) -> completeRead(branch, read, value);
    new DocumentRead(branch, read.key(), isOnlyMeasured ? null : read.path(), isExclusive, onRead)
        .run();
  }

  /**
   * A read of such a key locks it exclusively too, because two requests that both check and then
   * write a document would deadlock.
   */
  private boolean isLockedExclusivelyLater(DocumentBranch branch, ByteKey key) {
    CommandCursor current = branch.getCommands();
    if (current.index() + 1 == current.count()) {
      return false;
    }
    if (branch.exclusiveKeys == null) {
      Set<ByteKey> keys = new HashSet<>();
      for (CommandCursor later = new CommandCursor().moveTo(current);
          later.advance().hasCommand(); ) {
        if (command.wrap(later.bytes()).isWrite()
            || DocumentCommand.decode(later.bytes()).isExclusive()) {
          keys.add(command.copyKey());
        }
      }
      branch.exclusiveKeys = keys;
    }
    return branch.exclusiveKeys.contains(key);
  }

  private void completeRead(
      DocumentBranch branch, DocumentCommand.Read read, byte @Nullable [] value) {
    int valueSize = value == null ? 0 : value.length;
    branch.addExaminedBytes(valueSize);
    if (read instanceof DocumentCommand.Check check) {
      access.<@Nullable String>examineValue(
          branch,
          valueSize,
          () -> check.findViolation(value, ValueMapping.of(participant.store())),
          violation -> completeCheck(branch, check, violation));
      return;
    }
    DocumentCommand.Get get = (DocumentCommand.Get) read;
    Operation.ArraySlice slice = get.slice();
    if (value == null) {
      completeCommand(branch, CommandResults.EMPTY);
    } else if (slice == null) {
      completeGet(branch, read.key(), value, valueSize);
    } else if (value[0] != '[') {
      reject(branch, ErrorCode.TYPE_MISMATCH, read.key(), get.describeMissingArray());
    } else {
      access.examineValue(
          branch,
          valueSize,
          () -> JsonScanner.sliceArray(value, slice),
          part -> completeGet(branch, read.key(), part, part.length));
    }
  }

  private void completeVersionCheck(DocumentHold hold, DocumentCommand.VersionCheck check) {
    completeCheck(
        hold.branch,
        check,
        hold.version == check.version() ? null : "has changed since it expired");
  }

  private void completeCheck(
      DocumentBranch branch, DocumentCommand check, @Nullable String violation) {
    if (violation == null) {
      completeCommand(branch, CommandResults.EMPTY);
    } else {
      reject(branch, ErrorCode.CHECK_FAILED, check.key(), violation);
    }
  }

  void completeGet(DocumentBranch branch, ByteKey key, byte[] result, long byteCount) {
    boolean isKept = branch.reserveResult(byteCount);
    if (branch.getResultBytes() > Limits.MAX_RESULT_BYTES) {
      String excess = "takes the results past " + Limits.MAX_RESULT_BYTES + " bytes";
      reject(branch, ErrorCode.TOO_LARGE, key, excess);
    } else {
      completeCommand(branch, isKept ? result : CommandResults.EMPTY);
    }
  }

  void completeCommand(DocumentBranch branch, byte[] result) {
    if (branch.reserveLocks(0)) {
      branch.completeCommand(result);
      resume(branch);
    }
  }

  void reject(DocumentBranch branch, ErrorCode code, ByteKey key, String predicate) {
    String message = participant.describeKey(key) + " " + predicate;
    TransactionError rejection =
        new TransactionError(code, message, branch.getCommands().operationIndex());
    if (branch.isGroup()
        && code != ErrorCode.TOO_LARGE
        && branch.recordMemberRejection(rejection, !hasWritten(branch, key))) {
      branch.resolvedWrite = null;
      branch.writtenDocument = null;
      completeCommand(branch, CommandResults.EMPTY);
    } else {
      finish(branch, rejection);
    }
  }

  /** Rejects the request for an unexpected failure of a computation on its data (R27). */
  void rejectDefect(DocumentBranch branch, RuntimeException failure) {
    participant.loop().reportDefect(failure);
    // Index entries are computed after the last command.
    CommandCursor commands = new CommandCursor().moveTo(branch.getCommands());
    int operationIndex = TransactionError.NO_OPERATION;
    for (commands.rewind();
        commands.hasCommand() && commands.index() <= branch.getCommands().index();
        commands.advance()) {
      operationIndex = commands.operationIndex();
    }
    EditException cause = EditException.ofDefect(failure);
    finish(
        branch,
        new TransactionError(cause.getCode(), String.valueOf(cause.getMessage()), operationIndex));
  }

  private boolean hasWritten(DocumentBranch branch, ByteKey key) {
    return ((DocumentHold) requireNonNull(participant.lockTable().findHold(branch, key.bytes())))
        .isWritten;
  }

  private void validateAndFinish(DocumentBranch branch) {
    if (!branch.hasRejectedMember() && !participant.entryWriter().updateEntries(branch)) {
      return;
    }
    if (participant.store() instanceof PatchValidator validator && !branch.hasRejectedMember()) {
      new PatchValidation(branch, validator)
          .run(branch.listDocuments(), rejection -> finish(branch, rejection));
    } else {
      finish(branch, null);
    }
  }

  private void finish(DocumentBranch branch, @Nullable TransactionError rejection) {
    if (branch.loadedBytes > 0
        && branch.loadedBytes > participant.loop().getLimit(MAX_RETAINED_BYTES)) {
      branch.unloadBodies();
    }
    if (rejection == null) {
      branch.completeExecution();
    } else {
      branch.reject(rejection);
    }
  }
}
