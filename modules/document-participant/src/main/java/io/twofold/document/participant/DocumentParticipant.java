package io.twofold.document.participant;

import io.micrometer.core.instrument.Counter;
import io.twofold.document.json.Edit;
import io.twofold.document.json.PathCache;
import io.twofold.document.participant.DocumentBranch.Access;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.Participant;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.ParticipantStamp;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.LockTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Two-phase commit for one document shard, over {@link DocumentStore} alone.
 *
 * <p>It recovers nothing at its start, because an intent is a lock that every reader sees. Whoever
 * finds an inherited intent adopts its attempt, and the coordinator's answer resolves it.
 */
public final class DocumentParticipant implements Participant<DocumentBranch> {
  private final EventLoop loop;
  private final DocumentStore store;
  private final BodyWorker worker;
  private final IntentProtocol intentProtocol;
  private final CollectionDirectory collections;
  private final PathCache paths = new PathCache();
  private final ParticipantServer<DocumentBranch> server;
  private final ScannedRanges scannedRanges;
  private final Counter inheritedIntentCounter;
  private final Counter conflictCounter;

  private DocumentParticipant(
      EventLoop loop,
      ShardId shard,
      long hostTerm,
      ClusterContext context,
      ParticipantStamp stamp,
      DocumentStore store,
      BodyWorker worker) {
    this.loop = loop;
    this.store = store;
    this.worker = worker;
    this.intentProtocol = new IntentProtocol(store, worker);
    this.collections = new CollectionDirectory(context.catalog());
    this.inheritedIntentCounter = context.meters().counter("twofold.document.inherited.intents");
    this.conflictCounter = context.meters().counter("twofold.document.version.conflicts");
    this.server = new ParticipantServer<>(loop, shard, hostTerm, context, stamp, this);
    this.scannedRanges = new ScannedRanges(loop, server.getLockTable(), server.getBranches());
  }

  /**
   * Serves {@code shard} until {@code loop}'s timers and registrations end.
   *
   * @param hostTerm the Raft term of the shard whose leader hosts the participant
   */
  public static DocumentParticipant start(
      EventLoop loop,
      ShardId shard,
      long hostTerm,
      ClusterContext context,
      ParticipantStamp stamp,
      DocumentStore store,
      BodyWorker worker) {
    DocumentParticipant participant =
        new DocumentParticipant(loop, shard, hostTerm, context, stamp, store, worker);
    participant.server.start();
    new Sweeper(participant).start();
    return participant;
  }

  /** Removes the participant's gauges. */
  public void close() {
    server.close();
  }

  @Override
  public void recover(Runnable onRecovered) {
    onRecovered.run();
  }

  @Override
  public DocumentBranch createBranch() {
    return new DocumentBranch();
  }

  @Override
  public void execute(DocumentBranch branch) {
    new CommandExecution(this, branch, branch.listCommands(), branch::complete).resume();
  }

  @Override
  public void confirm(DocumentBranch branch) {
    new Confirmation(this, branch).run(branch::completeConfirmation);
  }

  @Override
  public void prepare(DocumentBranch branch) {
    branch.beginPreparing();
    Countdown.runAll(
        branch.accesses,
        (access, onSettled) -> {
          if (access.draft.getEdits().isEmpty()) {
            onSettled.run();
          } else {
            intentProtocol.writeIntent(branch, access, onSettled);
          }
        },
        () -> {
          castVote(branch);
          branch.finishPreparing();
        });
  }

  private void castVote(DocumentBranch branch) {
    boolean needsConfirmation = !branch.scannedRanges.isEmpty();
    for (Access access : branch.accesses) {
      if (!access.isPrepared && !access.draft.getEdits().isEmpty()) {
        branch.refuse(createConflictError(access.key));
        return;
      }
      needsConfirmation |= !access.isPrepared;
    }
    branch.completePrepare(needsConfirmation);
  }

  @Override
  public void encodeVoteToken(DocumentBranch branch, ByteWriter writer) {
    for (Access access : branch.accesses) {
      if (access.isPrepared) {
        new IntentToken(access.key, access.intentVersion).encode(writer);
      }
    }
  }

  @Override
  public void commit(DocumentBranch branch, ByteSlice voteToken) {
    List<IntentToken> tokens = IntentToken.decodeVoteToken(voteToken.toByteArray());
    branch.runAfterPreparing(() -> applyIntents(branch, tokens, branch::acknowledgeCommit));
  }

  /** Applies the intents that {@code tokens} name, then removes the attempt's others (R6). */
  private void applyIntents(DocumentBranch branch, List<IntentToken> tokens, Runnable onDurable) {
    Commit commit = new Commit(branch, tokens.size() + 1, onDurable);
    boolean areAllKnown = true;
    for (IntentToken token : tokens) {
      ObservedIntent known = branch.intents.remove(token.key());
      areAllKnown &= known != null && known.version() == token.version();
      intentProtocol.commitIntent(token, known, commit);
    }
    if (areAllKnown && store.areUpdatesVisible()) {
      commit.endAttempt();
    } else if (branch.hasWaiters()) {
      releaseLocksIfVisible(branch, tokens);
    }
    commit.run();
  }

  /**
   * Counts a commit's writes until they are durable. Its locks are released as soon as the writes
   * are visible, so the next intent shares their replication round. Should they be lost, the next
   * holder has read a version that it can neither confirm nor prepare on (R7, R8).
   */
  private final class Commit implements Runnable {
    private final Runnable onDurable;
    private @Nullable DocumentBranch branch;
    private int remainingCount;

    Commit(DocumentBranch branch, int remainingCount, Runnable onDurable) {
      this.branch = branch;
      this.remainingCount = remainingCount;
      this.onDurable = onDurable;
    }

    @Override
    public void run() {
      if (--remainingCount == 0) {
        onDurable.run();
        endAttempt();
      }
    }

    void endAttempt() {
      DocumentBranch ending = branch;
      branch = null;
      if (ending != null) {
        removeIntentsAndEnd(ending);
      }
    }
  }

  private void releaseLocksIfVisible(DocumentBranch branch, List<IntentToken> tokens) {
    Countdown.runAll(
        tokens,
        (token, onVisible) ->
            store.get(
                token.key(),
                null,
                DocumentStore.Consistency.POSSIBLY_STALE,
                document -> {
                  if (!document.hasAttachment()) {
                    onVisible.run();
                  }
                }),
        () -> lockTable().releaseAll(branch));
  }

  @Override
  public void abort(DocumentBranch branch) {
    branch.runAfterPreparing(() -> removeIntentsAndEnd(branch));
  }

  private void removeIntentsAndEnd(DocumentBranch branch) {
    Countdown.runAll(
        branch.intents.toList(),
        (intent, onSettled) ->
            intentProtocol.abortIntent(intent.key(), intent.version(), onSettled),
        branch::endAndNotify);
  }

  /**
   * Returns the attempt that owns a document's intent, which from now on only its coordinator can
   * end (R2). An attempt that is already ending is left alone, and its intent is found again later.
   */
  DocumentBranch adoptIntent(ByteKey key, Document document) {
    Intent intent = Intent.decode(document.attachment());
    DocumentBranch owner = server.findBranch(intent.attempt());
    if (owner == null || !owner.isPrepared()) {
      owner = server.adoptPrepared(intent.attempt());
    }
    if (owner.isActive() && owner.intents.get(key) == null) {
      owner.intents.put(new ObservedIntent(key, document.version(), intent));
      inheritedIntentCounter.increment();
    }
    return owner;
  }

  TransactionError createConflictError(ByteKey key) {
    conflictCounter.increment();
    return new TransactionError(
        ErrorCode.LOCK_LOST, describeKey(key) + " has changed since the transaction locked it");
  }

  @Override
  public boolean addsData(ByteSlice command) {
    return DocumentCommand.decode(command.toByteArray(), paths)
            instanceof DocumentCommand.Write write
        && !(write.edit() instanceof Edit.Delete);
  }

  @Override
  public boolean isCongested() {
    return store.isCongested();
  }

  @Override
  public String describeKey(byte[] key) {
    return describeKey(new ByteKey(key));
  }

  String describeKey(ByteKey key) {
    String collection = collections.getName(DocumentKeys.getCollectionId(key));
    return ScanExecution.isRangeLockKey(key)
        ? "a scanned range of collection " + collection
        : describeDocument(key, collection);
  }

  @Override
  public boolean isLeafKey(byte[] key) {
    return !ScanExecution.isRangeLockKey(new ByteKey(key));
  }

  static String describeDocument(ByteKey key, String collection) {
    return "document '" + DocumentKeys.getName(key) + "' of collection " + collection;
  }

  ScannedRanges scannedRanges() {
    return scannedRanges;
  }

  EventLoop loop() {
    return loop;
  }

  DocumentStore store() {
    return store;
  }

  LockTable lockTable() {
    return server.getLockTable();
  }

  BodyWorker worker() {
    return worker;
  }

  PathCache paths() {
    return paths;
  }

  CollectionDirectory collections() {
    return collections;
  }
}
