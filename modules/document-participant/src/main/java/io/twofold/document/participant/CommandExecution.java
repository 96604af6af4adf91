package io.twofold.document.participant;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.participant.DocumentBranch.Access;
import io.twofold.document.participant.DocumentCommand.Precondition;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.PatchValidator;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.Command;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.Participant;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands of one request in order: locks each document, reads it and edits a draft.
 *
 * <p>The reads are possibly stale. A later confirmation or prepare checks their versions (R8).
 */
final class CommandExecution {
  private static final byte[] NO_RESULT = {};

  /** Above this, drafts release their bodies before another is loaded. */
  private static final InternalLimit MAX_LOADED_BYTES =
      new InternalLimit("loaded_body_bytes", 4 << 20, 1);

  /** Above this, drafts release their bodies at the end of a request. */
  private static final InternalLimit MAX_RETAINED_BYTES =
      new InternalLimit("retained_body_bytes", 16 << 10, 1);

  /** A wait for an inherited intent is invisible to the deadlock policy, so it is kept short. */
  private static final long MAX_INTENT_WAIT_MS = 500;

  private final DocumentParticipant participant;
  private final DocumentBranch branch;
  private final List<Command> commands;
  private final DocumentCommand[] decodedCommands;
  private final Set<ByteKey> exclusiveKeys;
  private final Consumer<Participant.Execution> onExecuted;
  private final List<byte[]> results;
  private final Runnable resumeTask = this::resume;
  private final ExecutionBudget budget = new ExecutionBudget();
  private boolean isRunning;
  private boolean isResumed;

  /** False for a scan's read, whose value counts as a part of the page. */
  boolean countsResults = true;

  CommandExecution(
      DocumentParticipant participant,
      DocumentBranch branch,
      List<Command> commands,
      Consumer<Participant.Execution> onExecuted) {
    this.participant = participant;
    this.branch = branch;
    this.commands = commands;
    this.onExecuted = onExecuted;
    this.results = new ArrayList<>(commands.size());
    this.decodedCommands = new DocumentCommand[commands.size()];
    for (int index = 0; index < decodedCommands.length; index++) {
      decodedCommands[index] =
          DocumentCommand.decode(commands.get(index).bytes(), participant.paths());
    }
    this.exclusiveKeys = findExclusiveKeys(decodedCommands);
  }

  /**
   * Returns the keys that a command after the first needs exclusively. Earlier reads lock them that
   * way too, because two requests that both check and then write a document would deadlock.
   */
  private static Set<ByteKey> findExclusiveKeys(DocumentCommand[] commands) {
    if (commands.length < 2) {
      return Set.of();
    }
    Set<ByteKey> keys = new HashSet<>();
    for (int index = 1; index < commands.length; index++) {
      if (commands[index].isExclusive()) {
        keys.add(commands[index].key());
      }
    }
    return keys;
  }

  /** Runs the first command without a result. A synchronous callback loops instead of recursing. */
  void resume() {
    isResumed = true;
    if (isRunning) {
      return;
    }
    isRunning = true;
    while (isResumed && branch.isActive()) {
      isResumed = false;
      if (results.size() == commands.size()) {
        validateAndFinish();
      } else if (!budget.deferIfExhausted(participant.loop(), resumeTask)) {
        lockAndRun(decodedCommands[results.size()]);
      }
    }
    isRunning = false;
  }

  private void lockAndRun(DocumentCommand command) {
    ByteKey key = command.key();
    if (participant.collections().isDropped(DocumentKeys.getCollectionId(key))) {
      refuse(ErrorCode.UNAVAILABLE, key, "belongs to a dropped collection");
      return;
    }
    String outage = participant.store().findOutage(key);
    if (outage != null) {
      refuse(ErrorCode.UNAVAILABLE, key, "is unavailable: " + outage);
      return;
    }
    if (command instanceof DocumentCommand.Scan scan) {
      new ScanExecution(participant, branch, scan, page -> completeGet(key, page, page.length))
          .start();
      return;
    }
    boolean isExclusive = command.isExclusive() || exclusiveKeys.contains(key);
    if (isExclusive && !participant.scannedRanges().lockForWrite(branch, key.bytes(), resumeTask)) {
      return;
    }
    LockMode mode = isExclusive ? LockMode.EXCLUSIVE : LockMode.SHARED;
    Hold hold = participant.lockTable().acquire(branch, key.bytes(), mode, resumeTask);
    if (hold == null) {
      return;
    }
    if (hold.getStoreState() instanceof Access access) {
      runOnDraft(command, access);
      return;
    }
    String projection =
        command instanceof DocumentCommand.Read read && !isOnlyMeasured(read) ? read.path() : null;
    readDocument(key, projection, document -> onFirstRead(command, hold, document));
  }

  /** Returns whether the outline shows all that is still needed of a read: its result's size. */
  private boolean isOnlyMeasured(DocumentCommand command) {
    return branch.hasDiscardedResults()
        && command instanceof DocumentCommand.Get get
        && get.path().isEmpty()
        && get.slice() == null;
  }

  private void onFirstRead(DocumentCommand command, Hold hold, Document document) {
    if (document.hasAttachment()) {
      DocumentBranch owner = participant.adoptIntent(command.key(), document);
      if (owner != branch) {
        // The owner may need this lock to repeat its prepare.
        participant.lockTable().release(hold);
        awaitEnd(owner, command.key());
        return;
      }
    }
    Access access = new Access(command.key(), document);
    hold.setStoreState(access);
    branch.accesses.add(access);
    if (isOnlyMeasured(command)) {
      completeGet(command.key(), NO_RESULT, document.outline().size());
    } else if (command instanceof DocumentCommand.Read read) {
      completeRead(read, document.value());
    } else {
      runOnDraft(command, access);
    }
  }

  /** Reads the document again after its intent's owner has ended, whatever the outcome. */
  private void awaitEnd(DocumentBranch owner, ByteKey key) {
    EventLoop loop = participant.loop();
    long timeoutMs = Math.min(MAX_INTENT_WAIT_MS, branch.getWaitDeadlineMs() - loop.nowMs());
    owner.awaitEnd(
        loop,
        timeoutMs,
        resumeTask,
        () -> refuse(ErrorCode.LOCK_TIMEOUT, key, "has an intent of attempt " + owner.getId()));
  }

  private void runOnDraft(DocumentCommand command, Access access) {
    switch (command) {
      case DocumentCommand.Write write -> runWrite(write, access);
      case DocumentCommand.Read _ when isOnlyMeasured(command) ->
          completeGet(access.key, NO_RESULT, access.draft.getSize());
      case DocumentCommand.Get get when get.path().isEmpty() && access.draft.getEdits().isEmpty() ->
          rereadDocument(access, document -> completeRead(get, document.value()));
      case DocumentCommand.Read read when access.draft.hasBody() ->
          this.<byte @Nullable []>compute(
              access.draft.measure(read.path()),
              () -> access.draft.read(read.path()),
              value -> completeRead(read, value));
      case DocumentCommand.Read _ -> loadBody(access);
      case DocumentCommand.Scan _ -> throw new IllegalArgumentException("a scan has no draft");
    }
  }

  private void runWrite(DocumentCommand.Write write, Access access) {
    boolean exists = access.draft.exists();
    int commandBytes = commands.get(results.size()).bytes().length;
    if (write.precondition() == Precondition.PRESENT && !exists) {
      reject(ErrorCode.NOT_FOUND, access.key, "does not exist");
    } else if (write.precondition() == Precondition.ABSENT && exists) {
      reject(ErrorCode.ALREADY_EXISTS, access.key, "already exists");
    } else if (branch.writtenBytes + commandBytes > Limits.MAX_REQUEST_BYTES) {
      reject(
          ErrorCode.TOO_LARGE,
          access.key,
          "takes the transaction's writes past " + Limits.MAX_REQUEST_BYTES + " bytes");
    } else {
      applyEdit(write.edit(), access, commandBytes);
    }
  }

  private void applyEdit(Edit edit, Access access, int commandBytes) {
    boolean isApplied;
    try {
      isApplied = access.draft.tryApply(edit);
    } catch (EditException e) {
      reject(e.getCode(), access.key, "cannot be changed: " + e.getMessage());
      return;
    }
    if (isApplied) {
      branch.writtenBytes += commandBytes;
      completeCommand(NO_RESULT);
    } else {
      loadBody(access);
    }
  }

  private void loadBody(Access access) {
    if (branch.loadedBytes > participant.loop().getLimit(MAX_LOADED_BYTES)) {
      branch.unloadBodies();
    }
    rereadDocument(
        access,
        document -> {
          if (!branch.reserveData(document.outline().size())) {
            return;
          }
          branch.loadedBytes += document.outline().size();
          List<String> paths =
              participant.worker().isInline(document.outline().size())
                  ? List.of()
                  : listPaths(access);
          compute(
              document.outline().size(),
              () -> {
                JsonTree body = new JsonTree(document.value());
                paths.forEach(body::expand);
                return body;
              },
              body -> {
                try {
                  access.draft.loadBody(body);
                } catch (EditException _) {
                  // Another program has changed an external document, but not its version (R27).
                  branch.refuse(participant.createConflictError(access.key));
                  return;
                }
                resume();
              });
        });
  }

  private void rereadDocument(Access access, Consumer<Document> callback) {
    readDocument(
        access.key,
        "",
        document -> {
          if (document.version() == access.version) {
            callback.accept(document);
          } else {
            branch.refuse(participant.createConflictError(access.key));
          }
        });
  }

  /** Returns the paths of a document that its draft and the remaining commands use. */
  private List<String> listPaths(Access access) {
    List<String> paths = new ArrayList<>();
    access.draft.getEdits().forEach(edit -> paths.add(edit.path()));
    for (int index = results.size(); index < decodedCommands.length; index++) {
      if (decodedCommands[index].key().equals(access.key)) {
        paths.add(decodedCommands[index].path());
      }
    }
    return paths;
  }

  private <T extends @Nullable Object> void compute(
      long byteCount, Supplier<T> task, Consumer<T> callback) {
    participant
        .worker()
        .run(
            byteCount,
            task,
            result -> {
              if (branch.isActive()) {
                callback.accept(result);
              }
            });
  }

  private void completeCheck(DocumentCommand.Check check, @Nullable String violation) {
    if (violation == null) {
      completeCommand(NO_RESULT);
    } else {
      reject(ErrorCode.CHECK_FAILED, check.key(), violation);
    }
  }

  private void completeRead(DocumentCommand.Read read, byte @Nullable [] value) {
    budget.addExaminedBytes(value == null ? 0 : value.length);
    if (read instanceof DocumentCommand.Check check) {
      this.<@Nullable String>compute(
          value == null ? 0 : value.length,
          () -> check.findViolation(value, ValueMapping.of(participant.store())),
          violation -> completeCheck(check, violation));
      return;
    }
    DocumentCommand.Get get = (DocumentCommand.Get) read;
    Operation.ArraySlice slice = get.slice();
    if (value == null) {
      completeCommand(NO_RESULT);
    } else if (slice == null) {
      completeGet(read.key(), value, value.length);
    } else if (value[0] != '[') {
      reject(ErrorCode.TYPE_MISMATCH, read.key(), get.describeMissingArray());
    } else {
      compute(
          value.length,
          () -> JsonScanner.sliceArray(value, slice),
          part -> completeGet(read.key(), part, part.length));
    }
  }

  private void completeGet(ByteKey key, byte[] result, long byteCount) {
    boolean isKept = !countsResults || branch.reserveResult(byteCount);
    if (branch.getResultBytes() > Limits.MAX_RESULT_BYTES) {
      reject(
          ErrorCode.TOO_LARGE, key, "takes the results past " + Limits.MAX_RESULT_BYTES + " bytes");
    } else {
      completeCommand(isKept ? result : NO_RESULT);
    }
  }

  private void completeCommand(byte[] result) {
    results.add(result);
    resume();
  }

  private void readDocument(ByteKey key, @Nullable String projection, Consumer<Document> callback) {
    participant
        .store()
        .get(
            key,
            projection,
            DocumentStore.Consistency.POSSIBLY_STALE,
            document -> {
              if (branch.isActive()) {
                budget.addExaminedBytes(projection == null ? 0 : document.outline().size());
                callback.accept(document);
              }
            });
  }

  private void reject(ErrorCode code, ByteKey key, String predicate) {
    String message = participant.describeKey(key) + " " + predicate;
    int operationIndex = commands.get(results.size()).operationIndex();
    finish(
        new Participant.Execution(List.of(), new TransactionError(code, message, operationIndex)));
  }

  private void refuse(ErrorCode code, ByteKey key, String predicate) {
    branch.refuse(new TransactionError(code, participant.describeKey(key) + " " + predicate));
  }

  private void validateAndFinish() {
    if (participant.store() instanceof PatchValidator validator) {
      new PatchValidation(participant, validator, commands, decodedCommands)
          .run(
              branch,
              rejection ->
                  finish(
                      new Participant.Execution(
                          rejection == null ? results : List.of(), rejection)));
    } else {
      finish(new Participant.Execution(results, null));
    }
  }

  private void finish(Participant.Execution execution) {
    if (branch.loadedBytes > participant.loop().getLimit(MAX_RETAINED_BYTES)) {
      branch.unloadBodies();
    }
    onExecuted.accept(execution);
  }
}
