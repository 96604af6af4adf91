package io.twofold.document.participant;

import static java.util.Objects.requireNonNull;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.cold.ColdRead;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Patch;
import io.twofold.document.store.ColdHeads;
import io.twofold.document.store.Document;
import io.twofold.document.store.TieredStore;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.CommandCursor;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads and recalls the bodies of cold documents for an attempt that has locked them. */
final class ColdAccess {
  /** What one attempt may wait for the object store in total, since it holds locks (R274). */
  private static final int MAX_WAIT_MS = 250;

  /** Bounds the heads that one refusal reads. */
  private static final int MAX_RESTART_PREFETCH_COUNT = 4_096;

  private ColdAccess() {}

  /** Returns whether a scan should end its page, and not risk a refusal for another document. */
  static boolean hasWaitedLong(DocumentBranch branch) {
    return branch.coldWaitMs > MAX_WAIT_MS / 2;
  }

  /** Passes on a cold {@code document} with its value, or refuses the request. */
  static void readValue(
      DocumentHold hold, Document document, String projection, Consumer<Document> callback) {
    DocumentBranch branch = hold.branch;
    int size = document.outline().size();
    branch.addExaminedBytes(size);
    awaitRecord(
        hold,
        requireNonNull(document.cold()),
        read ->
            branch
                .participant
                .access()
                .examineValue(
                    branch,
                    size,
                    () -> document.withValue(new JsonTree(read.decodeText()).read(projection)),
                    callback));
  }

  /**
   * Stores the body of an unedited cold document locally and runs {@code retry}, or refuses the
   * request. The hold then rests on the new version, so no commit needs the object store (R272).
   */
  static void recallBody(DocumentHold hold, ColdBody cold, Runnable retry) {
    Invariants.check(
        hold.getMode() == LockMode.EXCLUSIVE && !hold.getDraft().hasEdits(),
        "only the first edit of a document recalls it");
    DocumentBranch branch = hold.branch;
    awaitRecord(
        hold,
        cold,
        read ->
            branch
                .participant
                .access()
                .examineValue(
                    branch,
                    hold.getDraft().getSize(),
                    () -> ColdHeads.createRecallPatch(read),
                    patch -> writeBody(hold, patch, retry)));
  }

  private static void writeBody(DocumentHold hold, Patch patch, Runnable retry) {
    DocumentBranch branch = hold.branch;
    if (!branch.reserveData(patch.size())) {
      return;
    }
    LongConsumer onWritten =
        version -> {
          if (!branch.isActive()) {
            return;
          }
          if (version < 0) {
            branch.refuse(branch.participant.createConflictError(hold.key));
            return;
          }
          branch.releaseData(patch.size());
          hold.version = version;
          hold.cold = null;
          retry.run();
        };
    getHeads(branch).recallDocument(hold.key, hold.version, patch, _ -> false, onWritten);
  }

  private static void awaitRecord(
      DocumentHold hold, ColdBody cold, Consumer<ColdRead.Found> callback) {
    DocumentBranch branch = hold.branch;
    CompletableFuture<ColdRead> result = getHeads(branch).readRecord(cold);
    if (result.isDone()) {
      deliverRecord(hold, result.join(), callback);
      return;
    }
    boolean isRefused = mustRestart(branch) || branch.coldWaitMs >= MAX_WAIT_MS;
    // One restart should find all bodies, since a rewrite may move them between two.
    int maxCount =
        isRefused
            ? MAX_RESTART_PREFETCH_COUNT
            : branch.participant.loop().getLimit(ColdHeads.PREFETCH_PAGE_COUNT);
    getHeads(branch).prefetchBodies(listNextKeys(branch, maxCount));
    if (isRefused) {
      refuseWhileFetching(hold);
      return;
    }
    EventLoop loop = branch.participant.loop();
    long startMs = loop.nowMs();
    // The result is shared, and its read goes on after the timeout.
    CompletableFuture<Boolean> hasArrived = result.thenApply(_ -> true);
    Cancellable timeout =
        loop.schedule(MAX_WAIT_MS - branch.coldWaitMs, () -> hasArrived.complete(false));
    Consumer<Boolean> onEnded =
        isInTime -> {
          timeout.cancel();
          branch.coldWaitMs += (int) (loop.nowMs() - startMs);
          if (!isInTime) {
            refuseWhileFetching(hold);
          } else if (branch.isActive()) {
            deliverRecord(hold, result.join(), callback);
          }
        };
    var _ = hasArrived.thenAccept(isInTime -> loop.execute(() -> onEnded.accept(isInTime)));
  }

  /**
   * A one-shot transaction may hold hot locks on other shards, even if it only reads here. A scan
   * spans all shards, and gets a short page unless this shard prepares.
   */
  private static boolean mustRestart(DocumentBranch branch) {
    return branch.isDistributedOneShot()
        && (branch.isPrepareRequested() || branch.runningScan == null);
  }

  /** Returns the documents that the running scan, or else the request, will probably read. */
  private static List<ByteKey> listNextKeys(DocumentBranch branch, int maxCount) {
    if (branch.runningScan != null) {
      return branch.runningScan.streamUnreadDocuments().limit(maxCount).toList();
    }
    List<ByteKey> keys = new ArrayList<>();
    CommandView command = new CommandView();
    CommandCursor commands = new CommandCursor().moveTo(branch.getCommands());
    if (!commands.hasCommand()) {
      // Index entries are computed after the last command.
      commands.rewind();
    }
    for (; commands.hasCommand() && keys.size() < maxCount; commands.advance()) {
      if (command.wrap(commands.bytes()).changesDocument()
          || DocumentCommand.decode(commands.bytes()) instanceof DocumentCommand.Read) {
        keys.add(command.copyKey());
      }
    }
    return keys;
  }

  private static void deliverRecord(
      DocumentHold hold, ColdRead read, Consumer<ColdRead.Found> callback) {
    switch (read) {
      case ColdRead.Found found -> callback.accept(found);
      case ColdRead.Failed(String cause) ->
          refuse(hold, ErrorCode.UNAVAILABLE, "is unavailable: " + cause);
    }
  }

  /** The coordinator restarts a one-shot transaction, which then finds the record in the cache. */
  private static void refuseWhileFetching(DocumentHold hold) {
    refuse(hold, ErrorCode.LOCK_LOST, "is still being read from the cold tier");
  }

  private static void refuse(DocumentHold hold, ErrorCode code, String predicate) {
    String subject = hold.branch.participant.describeKey(hold.key);
    hold.branch.refuse(new TransactionError(code, subject + " " + predicate));
  }

  private static ColdHeads getHeads(DocumentBranch branch) {
    return ((TieredStore) branch.participant.store()).getColdHeads();
  }
}
