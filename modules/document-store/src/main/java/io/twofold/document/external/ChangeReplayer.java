package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DocumentDatabase.ReadResult;
import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.external.DocumentDatabase.WriteResult;
import io.twofold.document.external.RetainedChanges.FlushedChange;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.FenceRange;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link RetainedChanges} to a database that has lost them (R50). It runs while its {@link
 * DatabaseSession} is unverified, so nothing else reads, writes or restarts it.
 *
 * <p>It uses new fences, so it excludes other leaders as a flush does. Its progress is in the log.
 * A page can be repeated, since each record's version tells which of its changes it has.
 */
final class ChangeReplayer {
  private static final int MAX_BATCH_COUNT = 250;

  private final ReplicatedStore log;
  private final DocumentDatabase database;
  private final DatabaseSession session;
  private final RetainedChanges retained;
  private final CollectionDirectory collections;
  private final BodyWorker worker;
  private final FenceRange fence;

  /** The latest fence that the database has acknowledged to the running replay. */
  private long lastFence;

  /**
   * Whether a page has one flush. Merged ones are faster, but a unique index can reject their
   * order.
   */
  private boolean isStepwise;

  ChangeReplayer(
      ReplicatedStore log,
      DocumentDatabase database,
      DatabaseSession session,
      CollectionDirectory collections,
      BodyWorker worker) {
    this.log = log;
    this.database = database;
    this.session = session;
    this.retained = session.retained;
    this.collections = collections;
    this.worker = worker;
    this.fence = session.fence;
  }

  /**
   * Starts or continues a replay, if a database with the fence {@code found} needs one and allows
   * it. The replay ends with a restart of the session.
   */
  boolean tryStartReplay(long found) {
    ReplayState.Replay replay = retained.findReplay();
    if (found > fence.getMax() || (replay == null && found >= fence.getMin())) {
      return false;
    }
    if (replay != null && found >= Math.max(replay.firstFence(), fence.getMin())) {
      lastFence = found;
      sendBatch(List.of(), this::replayNextPage);
      return true;
    }
    ReplayState.Span origin = retained.findOrigin(found);
    if (origin != null) {
      issueFence(
          newFence -> {
            retained.beginReplay(found, newFence);
            log.whenDurable(() -> claimDatabase(found, origin.leaderId(), newFence));
          });
    }
    return origin != null;
  }

  private void claimDatabase(long found, long leaderId, long newFence) {
    session.calls.await(
        database.replaceFence(found, leaderId, newFence),
        isReplaced -> {
          if (isReplaced) {
            onWritten(newFence, () -> sendBatch(List.of(), this::replayNextPage));
          } else {
            session.fail(
                "it has lost acknowledged writes, and its fence %d was written by another copy of this cluster"
                    .formatted(found));
          }
        });
  }

  private void replayNextPage() {
    retained.readPage(isStepwise ? 1 : Integer.MAX_VALUE, this::replayPage);
  }

  private void replayPage(List<FlushedChange> changes, @Nullable ByteKey cursor) {
    if (cursor == null) {
      retained.advanceReplay(null);
      session.restart();
      return;
    }
    Map<ByteKey, List<FlushedChange>> changesByKey = new LinkedHashMap<>();
    changes.forEach(
        change -> changesByKey.computeIfAbsent(change.key(), _ -> new ArrayList<>()).add(change));
    replayDocuments(
        changesByKey,
        () -> {
          retained.advanceReplay(cursor);
          log.whenDurable(this::replayNextPage);
        });
  }

  private void replayDocuments(
      Map<ByteKey, List<FlushedChange>> changesByKey, Runnable onReplayed) {
    Catalog catalog = collections.getCatalog();
    if (changesByKey.keySet().stream()
        .map(DocumentKeys::getCollectionId)
        .distinct()
        .anyMatch(catalog::isDetached)) {
      session.fail("it has lost acknowledged writes to a collection that has been detached since");
      return;
    }
    if (changesByKey.keySet().stream()
        .anyMatch(key -> DocumentKeys.getCollectionId(key) >= catalog.nextId())) {
      session.fail("the catalog of this node is older than the writes that it must repeat");
      return;
    }
    changesByKey.keySet().removeIf(key -> collections.isDropped(DocumentKeys.getCollectionId(key)));
    if (changesByKey.isEmpty()) {
      onReplayed.run();
      return;
    }
    List<ByteKey> keys = changesByKey.keySet().stream().limit(MAX_BATCH_COUNT).toList();
    session.calls.await(
        database.read(catalog, keys, DocumentDatabase.LATEST),
        result -> {
          if (result.fence() != lastFence || !result.validationErrors().isEmpty()) {
            session.fail(
                result.validationErrors().values().stream()
                    .findFirst()
                    .orElse("a read during a replay was outdated"));
            return;
          }
          Map<ByteKey, List<FlushedChange>> batch = new LinkedHashMap<>();
          keys.stream()
              .filter(result.documents()::containsKey)
              .forEach(key -> batch.put(key, changesByKey.remove(key)));
          worker.run(
              Long.MAX_VALUE,
              () -> planBatch(batch, result, () -> replayDocuments(changesByKey, onReplayed)),
              Runnable::run);
        });
  }

  /** Runs on a worker, and returns how the loop continues. */
  private Runnable planBatch(
      Map<ByteKey, List<FlushedChange>> batch, ReadResult result, Runnable onWritten) {
    List<Write> writes = new ArrayList<>();
    for (Map.Entry<ByteKey, List<FlushedChange>> entry : batch.entrySet()) {
      try {
        Stream.ofNullable(
                planWrite(requireNonNull(result.documents().get(entry.getKey())), entry.getValue()))
            .forEach(writes::add);
      } catch (EditException e) {
        return () -> failDocument(entry.getKey(), String.valueOf(e.getMessage()));
      }
    }
    return writes.isEmpty() ? onWritten : () -> sendBatch(writes, onWritten);
  }

  /** Returns null if {@code record} needs no write. */
  private @Nullable Write planWrite(StoredDocument record, List<FlushedChange> changes) {
    FlushedChange last = changes.getLast();
    List<Edit> edits = new ArrayList<>();
    changes.stream()
        .filter(change -> change.version() > record.version())
        .forEach(change -> Change.appendEdits(edits, change.edits()));
    if (edits.isEmpty()) {
      return null;
    }
    DocumentDatabase.EncodedPatch patch =
        requireNonNull(database.encodePatch(edits, record.storedSize(), record));
    if (patch.storedSize() > 0) {
      return new Write(last.key(), record.version(), last.version(), patch, last.writeTimeMs());
    }
    return record.version() == NO_RECORD
        ? null
        : new Write(last.key(), record.version(), NO_RECORD, null);
  }

  private void sendBatch(List<Write> writes, Runnable onDurable) {
    issueFence(
        newFence ->
            session.calls.await(
                database.write(collections.getCatalog(), writes, lastFence, newFence),
                result -> {
                  switch (result) {
                    case WriteResult.Committed _ -> onWritten(newFence, onDurable);
                    case WriteResult.Fenced _ -> session.restart();
                    case WriteResult.Rejected rejection
                        when rejection.isUnstorable() && !isStepwise -> {
                      isStepwise = true;
                      session.restart();
                    }
                    case WriteResult.Rejected rejection ->
                        failDocument(rejection.write().key(), rejection.problem());
                  }
                }));
  }

  private void issueFence(LongConsumer callback) {
    fence.skipReserved();
    fence.issueNext(callback);
  }

  private void onWritten(long newFence, Runnable onDurable) {
    lastFence = newFence;
    session.onReplayProgress();
    fence.advanceMin(newFence, onDurable);
  }

  private void failDocument(ByteKey key, String cause) {
    session.fail(
        "it has lost acknowledged writes, and cannot take those of document '%s' of collection %s again: %s"
            .formatted(
                DocumentKeys.getName(key),
                collections.getName(DocumentKeys.getCollectionId(key)),
                cause));
  }
}
