package io.twofold.document.participant;

import io.micrometer.core.instrument.Counter;
import io.twofold.document.json.Edit;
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
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.CommandCursor;
import io.twofold.transaction.MemberIndex;
import io.twofold.transaction.Participant;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.ParticipantStamp;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockTable;
import java.util.stream.Stream;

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
  private final IntentProtocol intents;
  private final BodyCache bodyCache;
  private final DocumentAccess access = new DocumentAccess(this);
  private final CommandRunner commands = new CommandRunner(this, access);
  private final CollectionDirectory collections;
  private final ParticipantServer<DocumentBranch> server;
  private final ScannedRanges scannedRanges;
  private final IndexLocks indexLocks;
  private final EntryWriter entryWriter;
  private final ByteSlice announcedKey = new ByteSlice();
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
    this.intents = new IntentProtocol(this, store, worker);
    this.bodyCache = new BodyCache(loop, context.budgets().participants());
    this.collections = new CollectionDirectory(context.catalog());
    this.inheritedIntentCounter = context.meters().counter("twofold.document.inherited.intents");
    this.conflictCounter = context.meters().counter("twofold.document.version.conflicts");
    this.server = new ParticipantServer<>(loop, shard, hostTerm, context, stamp, this);
    this.scannedRanges = new ScannedRanges(loop, server.getLockTable(), server.getBranches());
    this.indexLocks =
        new IndexLocks(
            server.getLockTable(),
            new ScannedRanges(loop, server.getLockTable(), server.getBranches()));
    this.entryWriter = new EntryWriter(this, context.catalog());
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
    store.setAbsentKeySupplier(participant::streamAbsentKeys);
    participant.server.start();
    new Sweeper(participant).start();
    return participant;
  }

  /** Omits the written documents, whose intents can rest on a later absent version. */
  private Stream<ByteKey> streamAbsentKeys() {
    return server.getBranches().stream()
        .flatMap(branch -> branch.listDocuments().stream())
        .filter(hold -> !hold.wasPresent && !hold.isWritten)
        .map(hold -> hold.key);
  }

  /** Frees the participant's gauges and memory. */
  public void close() {
    bodyCache.close();
    server.close();
  }

  @Override
  public void recover(Runnable onRecovered) {
    onRecovered.run();
  }

  @Override
  public DocumentBranch createBranch() {
    return new DocumentBranch(this);
  }

  @Override
  public Hold createHold() {
    return new DocumentHold();
  }

  @Override
  public void execute(DocumentBranch branch) {
    if (branch.isGroup()) {
      countGroupWaits(new CommandCursor().moveTo(branch.getCommands()));
    }
    commands.start(branch);
  }

  @Override
  public void preclaimLock(DocumentBranch branch, ByteSlice command) {
    commands.preclaimLock(branch, command);
  }

  @Override
  public void confirm(DocumentBranch branch) {
    new Confirmation(this, branch).run();
  }

  @Override
  public void prepare(DocumentBranch branch) {
    intents.prepare(branch);
  }

  @Override
  public void encodeVoteToken(DocumentBranch branch, ByteWriter writer) {
    IntentProtocol.encodeVoteToken(branch, writer);
  }

  @Override
  public void commit(DocumentBranch branch, ByteSlice voteToken) {
    intents.commit(branch, voteToken);
  }

  @Override
  public void abort(DocumentBranch branch) {
    intents.abort(branch);
  }

  /**
   * Returns the attempt that owns a document's intent, which from now on only its coordinator can
   * end (R2). An attempt that is already ending is left alone, and its intent is found again later.
   */
  DocumentBranch adoptIntent(ByteKey key, Document document) {
    Intent intent = Intent.decode(document.attachment());
    DocumentBranch owner = server.findBranch(intent.attempt());
    if (owner == null || !owner.isPrepared()) {
      owner = server.adoptPrepared(intent.attempt(), intent.otherVoters());
    }
    if (owner.isActive()
        && owner.addInheritedIntent(
            key,
            new DocumentBranch.InheritedIntent(
                document.version(), intent.baseVersion(), intent.indexUpdate()))) {
      inheritedIntentCounter.increment();
    }
    return owner;
  }

  /**
   * Counts a hot key's wait for each later member of a group that writes the first member's
   * document. It has waited for that document on its coordinator instead of in the lock table.
   */
  private void countGroupWaits(CommandCursor cursor) {
    if (!cursor.hasCommand()) {
      return;
    }
    CommandView command = new CommandView();
    ByteKey key = command.wrap(cursor.bytes()).copyKey();
    for (int memberIndex = MemberIndex.decodeMember(cursor.operationIndex());
        cursor.hasCommand();
        cursor.advance()) {
      int nextMemberIndex = MemberIndex.decodeMember(cursor.operationIndex());
      if (nextMemberIndex != memberIndex && command.wrap(cursor.bytes()).hasKey(key)) {
        memberIndex = nextMemberIndex;
        lockTable().getAwaitedKeys().add(key, loop.nowMs());
      }
    }
  }

  TransactionError createConflictError(ByteKey key) {
    conflictCounter.increment();
    return new TransactionError(
        ErrorCode.LOCK_LOST, describeKey(key) + " has changed since the transaction locked it");
  }

  @Override
  public boolean addsData(ByteSlice command) {
    CommandView view = new CommandView().wrap(command);
    if (view.isWrite() || !view.changesDocument()) {
      return view.isWrite() && view.getEdit().getType() != Edit.Type.DELETE;
    }
    return !(((RuleWrite) DocumentCommand.decode(command)).change()
            instanceof RuleWrite.PlainChange(byte[] write))
        || addsData(ByteSlice.of(write));
  }

  @Override
  public ByteSlice announceCommand(ByteSlice command) {
    store.announceGet(CommandView.readKey(command, announcedKey));
    return announcedKey;
  }

  @Override
  public void preloadAnnounced() {
    store.preloadAnnounced();
  }

  @Override
  public boolean isCongested() {
    return store.isCongested();
  }

  @Override
  public String describeKey(byte[] key) {
    if (IndexLocks.isIndexLockKey(key)) {
      return "a part of an index of collection "
          + collections.getName(IndexLocks.decodeCollectionId(key));
    }
    ByteKey lockKey = new ByteKey(key);
    ByteKey documentKey = IntentLock.findDocumentKey(lockKey);
    return documentKey == null ? describeKey(lockKey) : "an intent on " + describeKey(documentKey);
  }

  String describeKey(ByteKey key) {
    String collection = collections.getName(DocumentKeys.getCollectionId(key));
    return ScanExecution.isRangeLockKey(key)
        ? "a scanned range of collection " + collection
        : DocumentKeys.describeDocument(key, collection);
  }

  @Override
  public boolean isLeafKey(byte[] key) {
    return !IndexLocks.isIndexLockKey(key) && !ScanExecution.isRangeLockKey(new ByteKey(key));
  }

  ScannedRanges scannedRanges() {
    return scannedRanges;
  }

  IndexLocks indexLocks() {
    return indexLocks;
  }

  EntryWriter entryWriter() {
    return entryWriter;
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

  BodyCache bodyCache() {
    return bodyCache;
  }

  DocumentAccess access() {
    return access;
  }

  CommandRunner commands() {
    return commands;
  }

  IntentProtocol intents() {
    return intents;
  }

  CollectionDirectory collections() {
    return collections;
  }
}
