package io.twofold.document.external;

import io.twofold.document.external.DocumentDatabase.DryRunResult;
import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.json.EditException;
import io.twofold.document.store.DocumentKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that a database must accept before their votes (R193), in one call at a time. A call
 * that fails is repeated until its requests time out.
 */
final class DryRunQueue {
  private static final int MAX_BATCH_COUNT = 100;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private record DryRun(
      ByteKey key,
      EncodedPatch body,
      BooleanSupplier isNeeded,
      Consumer<@Nullable EditException> callback) {}

  private final EventLoop loop;
  private final DocumentDatabase database;
  private final DatabaseSession session;
  private final Deque<DryRun> queue = new ArrayDeque<>();
  private boolean isCalling;

  DryRunQueue(EventLoop loop, DocumentDatabase database, DatabaseSession session) {
    this.loop = loop;
    this.database = database;
    this.session = session;
  }

  /** Passes why the database rejects {@code body}, or null, unless that is no longer needed. */
  void submitBody(
      ByteKey key,
      EncodedPatch body,
      BooleanSupplier isNeeded,
      Consumer<@Nullable EditException> callback) {
    session.retainBody(body.requestSize());
    queue.add(new DryRun(key, body, isNeeded, callback));
    if (!isCalling) {
      isCalling = true;
      loop.runAtIterationEnd(this::sendBatch);
    }
  }

  private void sendBatch() {
    List<DryRun> batch = takeBatch();
    if (batch.isEmpty()) {
      isCalling = false;
      return;
    }
    DatabaseCalls.await(
        loop,
        database.dryRun(
            session.getAppliedCatalog(),
            batch.stream().map(DryRun::key).toList(),
            batch.stream().map(DryRun::body).toList()),
        result -> completeBatch(batch, result),
        _ -> {
          // At the end of the queue, so that a body that always fails delays no other for long.
          queue.addAll(batch.reversed());
          loop.schedule(DatabaseSession.RETRY_DELAY_MS, this::sendBatch);
        });
  }

  private List<DryRun> takeBatch() {
    List<DryRun> batch = new ArrayList<>();
    long byteCount = 0;
    while (!queue.isEmpty() && batch.size() < MAX_BATCH_COUNT) {
      DryRun next = queue.element();
      if (!next.isNeeded.getAsBoolean()) {
        session.releaseBody(queue.remove().body.requestSize());
        continue;
      }
      byteCount += next.body.requestSize();
      if (!batch.isEmpty()
          && (byteCount > MAX_BATCH_BYTES
              || DocumentKeys.getCollectionId(next.key)
                  != DocumentKeys.getCollectionId(batch.getFirst().key))) {
        break;
      }
      batch.add(queue.remove());
    }
    return batch;
  }

  private void completeBatch(List<DryRun> batch, DryRunResult result) {
    int completedCount = result.acceptedCount() + (result.rejection() == null ? 0 : 1);
    batch.subList(completedCount, batch.size()).reversed().forEach(queue::addFirst);
    for (int index = 0; index < completedCount; index++) {
      DryRun completed = batch.get(index);
      session.releaseBody(completed.body.requestSize());
      completed.callback.accept(index < result.acceptedCount() ? null : result.rejection());
    }
    sendBatch();
  }
}
