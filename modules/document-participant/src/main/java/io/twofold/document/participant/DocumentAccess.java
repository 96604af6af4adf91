package io.twofold.document.participant;

import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.CommandCursor;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps that reads and writes share: locking a document, opening it and loading its body.
 *
 * <p>The reads are possibly stale. A later confirmation or prepare checks their versions (R8).
 */
final class DocumentAccess {
  /** Above this, drafts release their bodies before another is loaded. */
  private static final InternalLimit MAX_LOADED_BYTES =
      new InternalLimit("loaded_body_bytes", 4 << 20, 1);

  private final DocumentParticipant participant;

  DocumentAccess(DocumentParticipant participant) {
    this.participant = participant;
  }

  /** Returns whether commands on {@code key} can run, and refuses the request if not. */
  boolean checkAvailable(DocumentBranch branch, ByteKey key) {
    if (participant.collections().isDropped(DocumentKeys.getCollectionId(key))) {
      refuse(branch, ErrorCode.UNAVAILABLE, key, "belongs to a dropped collection");
      return false;
    }
    return checkNoOutage(branch, key);
  }

  /**
   * Returns whether the versions of the attempt's documents still prove their bodies, and refuses
   * the request if not. During an outage, the store may not have learned of a foreign write.
   */
  boolean checkNoForeignWrite(DocumentBranch branch) {
    for (DocumentHold hold = branch.getFirstDocument();
        hold != null;
        hold = hold.getNextDocument()) {
      if (!checkNoOutage(branch, hold.key)) {
        return false;
      }
      if (hold.invalidationCount != participant.store().getInvalidationCount(hold.key)) {
        branch.refuse(participant.createConflictError(hold.key));
        return false;
      }
    }
    return true;
  }

  private boolean checkNoOutage(DocumentBranch branch, ByteKey key) {
    String outage = participant.store().findOutage(key);
    if (outage != null) {
      refuse(branch, ErrorCode.UNAVAILABLE, key, "is unavailable: " + outage);
    }
    return outage == null;
  }

  /** Returns null if the request was refused, or if {@code retry} will run after a wait. */
  @Nullable DocumentHold lock(
      DocumentBranch branch, ByteKey key, boolean isExclusive, Runnable retry) {
    if (!checkAvailable(branch, key)
        || (isExclusive && !participant.scannedRanges().lockForWrite(branch, key.bytes(), retry))) {
      return null;
    }
    LockMode mode = isExclusive ? LockMode.EXCLUSIVE : LockMode.SHARED;
    DocumentHold hold =
        (DocumentHold) participant.lockTable().acquire(branch, key.bytes(), mode, retry);
    if (hold != null && !hold.isOpen()) {
      hold.branch = branch;
      hold.key = key;
      hold.invalidationCount = participant.store().getInvalidationCount(key);
    }
    return hold;
  }

  /**
   * Opens a hold on the first read of its document, unless that shows another attempt's intent.
   * Then the hold is released, and {@code retry} runs after that attempt has ended.
   */
  boolean tryOpen(DocumentHold hold, Document document, Runnable retry) {
    DocumentBranch branch = hold.branch;
    DocumentBranch owner =
        document.hasAttachment() ? participant.adoptIntent(hold.key, document) : branch;
    if (owner == branch) {
      hold.open(document);
      return true;
    }
    // The owner may need this lock to repeat its prepare.
    participant.lockTable().release(hold);
    IntentLock.awaitOwnerEnd(branch, owner, hold.key, retry);
    return false;
  }

  /** Gets a document, and passes it on unless the attempt has ended. */
  void read(DocumentHold hold, @Nullable String projection, Consumer<Document> callback) {
    participant
        .store()
        .getIfNeeded(
            hold.key,
            projection,
            hold.branch::isActive,
            document -> {
              if (!hold.branch.isActive()) {
                return;
              }
              if (projection != null && document.cold() != null) {
                ColdAccess.readValue(hold, document, projection, callback);
              } else if (document.isBodyLost()) {
                refuse(hold.branch, ErrorCode.UNAVAILABLE, hold.key, Document.LOST_BODY_MESSAGE);
              } else {
                hold.branch.addExaminedBytes(projection == null ? 0 : document.outline().size());
                callback.accept(document);
              }
            });
  }

  /** Gets a value of the version on which an open hold rests, or refuses the request. */
  void reread(DocumentHold hold, String projection, Consumer<Document> callback) {
    read(
        hold,
        projection,
        document -> {
          if (document.version() == hold.version) {
            callback.accept(document);
          } else {
            hold.branch.refuse(participant.createConflictError(hold.key));
          }
        });
  }

  /** Gives a draft its body and runs {@code retry}, or refuses the request. */
  void loadBody(DocumentHold hold, Runnable retry) {
    if (hold.cold != null) {
      ColdAccess.recallBody(hold, hold.cold, () -> loadBody(hold, retry));
      return;
    }
    DocumentBranch branch = hold.branch;
    if (branch.loadedBytes > participant.loop().getLimit(MAX_LOADED_BYTES)) {
      branch.unloadBodies();
    }
    JsonTree cachedBody = participant.bodyCache().takeBody(hold);
    if (cachedBody != null) {
      installBody(hold, cachedBody, retry);
    } else {
      reread(hold, "", document -> installBody(hold, new JsonTree(document.value()), retry));
    }
  }

  private void installBody(DocumentHold hold, JsonTree body, Runnable retry) {
    DocumentBranch branch = hold.branch;
    int size = body.getSize();
    if (!branch.reserveData(size)) {
      return;
    }
    branch.loadedBytes += size;
    List<String> paths = participant.worker().isInline(size) ? List.of() : listPaths(hold);
    long byteCount = (long) size + hold.getDraft().getPatch().size();
    compute(branch, byteCount, () -> replayEdits(hold, body, paths, retry), Runnable::run);
  }

  /** May run on a worker, and returns how the loop continues. */
  private Runnable replayEdits(
      DocumentHold hold, JsonTree body, List<String> paths, Runnable retry) {
    try {
      hold.getDraft().loadBody(body);
    } catch (EditException _) {
      // Another program has changed an external document, but not its version (R27).
      return () -> hold.branch.refuse(participant.createConflictError(hold.key));
    }
    paths.forEach(body::expand);
    return retry;
  }

  /** Returns the paths of a document that the remaining commands use. */
  private static List<String> listPaths(DocumentHold hold) {
    List<String> paths = new ArrayList<>();

    CommandView command = new CommandView();
    CommandCursor commands = new CommandCursor().moveTo(hold.branch.getCommands());
    int currentIndex = commands.index();
    for (; commands.hasCommand(); commands.advance()) {
      // The current command may be a scan, which has another key.
      if (command.wrap(commands.bytes()).hasKey(hold.key) || commands.index() == currentIndex) {
        paths.add(
            command.isWrite()
                ? command.getEdit().getPath()
                : DocumentCommand.decode(commands.bytes()).path());
      }
    }
    return paths;
  }

  /**
   * As {@link #compute}, but reserves a value while it waits for the worker, or refuses the
   * request.
   */
  <T extends @Nullable Object> void examineValue(
      DocumentBranch branch, long valueBytes, Supplier<T> task, Consumer<T> callback) {
    if (participant.worker().isInline(valueBytes)) {
      this.<T>compute(branch, valueBytes, task, callback);
    } else if (branch.reserveData(valueBytes)) {
      this.<T>compute(
          branch,
          valueBytes,
          task,
          result -> {
            branch.releaseData(valueBytes);
            callback.accept(result);
          });
    }
  }

  /**
   * Runs a task on the worker if it is large, and passes on its result unless the attempt ends. The
   * task may change only the attempt's drafts, so that its failure just rejects the request (R27).
   */
  <T extends @Nullable Object> void compute(
      DocumentBranch branch, long byteCount, Supplier<T> task, Consumer<T> callback) {
    participant
        .worker()
        .run(
            byteCount,
            () -> runTask(branch, task, callback),
            continuation -> {
              if (branch.isActive()) {
                continuation.run();
              }
            });
  }

  /** Returns how the loop continues. */
  private <T extends @Nullable Object> Runnable runTask(
      DocumentBranch branch, Supplier<T> task, Consumer<T> callback) {
    try {
      T result = task.get();
      return () -> callback.accept(result);
    } catch (RuntimeException e) {
      return () -> participant.commands().rejectDefect(branch, e);
    }
  }

  private void refuse(DocumentBranch branch, ErrorCode code, ByteKey key, String predicate) {
    branch.refuse(new TransactionError(code, participant.describeKey(key) + " " + predicate));
  }
}
