package io.twofold.checker.workload;

import io.twofold.checker.Transaction;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TransactionError;
import java.util.List;
import java.util.function.Consumer;

/** Adds and drops an index while others write its store, and records each read that it serves. */
final class IndexClient {
  private static final String NAME = "changing";

  private static final int MAX_READ_DELAY_MS = 100;

  private final Session session;
  private final SchemaChange addition;
  private final ReadGenerator reads;
  private final Consumer<SchemaChange> changeSender;
  private final int maxLifetimeMs;
  private final StoreName store;
  private final String counterName;

  private interface ReadGenerator {
    List<Action> drawReads(boolean isOnSnapshot);
  }

  private IndexClient(
      Session session,
      SchemaChange addition,
      ReadGenerator reads,
      Consumer<SchemaChange> changeSender,
      int maxLifetimeMs) {
    this.maxLifetimeMs = maxLifetimeMs;
    this.session = session;
    this.addition = addition;
    this.reads = reads;
    this.changeSender = changeSender;
    this.store = addition.findStore().orElseThrow();
    this.counterName =
        store.isTable() ? "COMMITTED.on_changing_index" : "COMMITTED.on_changing_document_index";
  }

  static IndexClient ofRows(
      Session session,
      ActionGenerator generator,
      Consumer<SchemaChange> changeSender,
      int maxLifetimeMs) {
    return new IndexClient(
        session,
        new SchemaChange.AddIndex(RowRegister.TABLE, NAME, RowRegister.SLOT_INDEX.columns()),
        _ -> generator.drawIndexComparison(NAME),
        changeSender,
        maxLifetimeMs);
  }

  static IndexClient ofDocuments(
      Session session,
      ActionGenerator generator,
      Consumer<SchemaChange> changeSender,
      int maxLifetimeMs) {
    return new IndexClient(
        session,
        new SchemaChange.AddCollectionIndex(
            DocumentRegister.COLLECTION, NAME, DocumentRegister.VALUE_INDEX.paths()),
        isOnSnapshot -> generator.drawDocumentIndexComparison(NAME, isOnSnapshot),
        changeSender,
        maxLifetimeMs);
  }

  /** Returns whether {@code reply} says that the index of this client is absent. */
  static boolean isIndexAbsent(Reply reply) {
    TransactionError error = reply.error();
    return error != null
        && error.code() == ErrorCode.UNKNOWN_INDEX
        && error.message().endsWith(NAME);
  }

  void start() {
    startChanges();
    startReads();
  }

  void startChanges() {
    sendChange(true);
  }

  void startReads() {
    readIndex();
    new SnapshotClient(session, () -> reads.drawReads(true), counterName + "_snapshot")
        .scheduleOpen();
  }

  private void sendChange(boolean isAddition) {
    if (session.isStopping()) {
      return;
    }
    changeSender.accept(isAddition ? addition : store.createIndexDrop(NAME));
    int maxDelayMs = isAddition ? maxLifetimeMs : maxLifetimeMs / 5;
    session.schedule(session.drawInt(maxDelayMs), () -> sendChange(!isAddition));
  }

  private void readIndex() {
    if (session.isStopping()) {
      return;
    }
    List<Action> actions = reads.drawReads(false);
    TransactionRecorder recorder = new TransactionRecorder(session, null);
    Request request = new Request.OneShot(null, Action.toOperations(actions), session.timeoutMs());
    session.send(
        request,
        reply -> {
          if (reply.isCommitted()) {
            recorder.addSuccess(actions, reply);
            recorder.finish(Transaction.Outcome.COMMITTED);
            session.replyCounts().merge(counterName, 1L, Long::sum);
          } else if (!Session.isRetryable(reply) && !isIndexAbsent(reply)) {
            session.reportReply("a read has no condition", request, reply);
          }
          session.schedule(session.drawInt(MAX_READ_DELAY_MS), this::readIndex);
        });
  }
}
