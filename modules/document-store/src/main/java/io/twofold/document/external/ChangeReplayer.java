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
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link RetainedChanges} to a database that has lost them (R50). It runs while its {@link
 * DatabaseSession} is unverified, so nothing else reads, writes or restarts it.
 *
 * <p>It uses new fences, so it excludes other leaders as a flush does. Its progress is in the log.
 * A page can be repeated, since each record's version tells which of its changes it has. A document
 * that it cannot write goes to the {@link ReplayDeferrals}.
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
  private final Supplier<ReplayDeferrals> deferrals;

  /** The latest fence that the database has acknowledged to the running replay. */
  private long lastFence;

  /** Changes by document, and what follows their replay or a rejection of their merged order. */
  private record Step(
      Map<ByteKey, List<FlushedChange>> changesByKey,
      Set<ByteKey> laterDeletedKeys,
      Runnable onReplayed,
      @Nullable Runnable onMisordered) {}

  ChangeReplayer(
      ReplicatedStore log,
      DocumentDatabase database,
      DatabaseSession session,
      CollectionDirectory collections,
      BodyWorker worker,
      Supplier<ReplayDeferrals> deferrals) {
    this.deferrals = deferrals;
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
      raiseFence();
      return true;
    }
    ReplayState.Span origin = retained.findOrigin(found);
    if (origin != null) {
      // The first write makes the database manage the collections of the catalog.
      session.calls.await(
          database.checkOlderCollections(collections.getCatalog()),
          _ -> beginReplay(found, origin.leaderId()));
    }
    return origin != null;
  }

  private void beginReplay(long found, long leaderId) {
    issueFence(
        newFence -> {
          retained.beginReplay(found, newFence);
          log.whenDurable(() -> claimDatabase(found, leaderId, newFence));
        });
  }

  private void claimDatabase(long found, long leaderId, long newFence) {
    session.calls.await(
        database.replaceFence(found, leaderId, newFence),
        isReplaced -> {
          if (isReplaced) {
            onWritten(newFence, this::raiseFence);
          } else {
            session.fail(
                "it has lost acknowledged writes, and its fence %d was written by another copy of this cluster"
                    .formatted(found));
          }
        });
  }

  private void raiseFence() {
    sendBatch(
        List.of(), this::refreshForeignWrites, rejection -> session.fail(rejection.problem()));
  }

  private void refreshForeignWrites() {
    session.calls.await(
        database.refreshForeignWrites(collections.getCatalog()), _ -> replayNextPage());
  }

  private void replayNextPage() {
    if (deferrals.get().changes().isRecovered()) {
      retained.readPage(this::replayPage);
    } else {
      log.loop().schedule(DatabaseSession.RETRY_DELAY_MS, this::replayNextPage);
    }
  }

  /** Merged flushes are faster, but a unique index can reject their order. */
  private void replayPage(List<List<FlushedChange>> flushes, @Nullable ByteKey cursor) {
    if (cursor == null) {
      retained.advanceReplay(null);
      session.restart();
      return;
    }
    Runnable onReplayed =
        () -> {
          retained.advanceReplay(cursor);
          log.whenDurable(this::replayNextPage);
        };
    replayDocuments(
        new Step(
            groupByKey(flushes), Set.of(), onReplayed, () -> replaySingly(flushes, onReplayed)));
  }

  private void replaySingly(List<List<FlushedChange>> flushes, Runnable onReplayed) {
    if (flushes.isEmpty()) {
      onReplayed.run();
      return;
    }
    List<List<FlushedChange>> later = flushes.subList(1, flushes.size());
    Set<ByteKey> laterDeletedKeys =
        later.stream()
            .flatMap(List::stream)
            .filter(change -> change.edits().stream().anyMatch(Edit.Delete.class::isInstance))
            .map(FlushedChange::key)
            .collect(Collectors.toSet());
    replayDocuments(
        new Step(
            groupByKey(flushes.subList(0, 1)),
            laterDeletedKeys,
            // A step may need no call, and a page has thousands.
            () -> log.loop().execute(() -> replaySingly(List.copyOf(later), onReplayed)),
            null));
  }

  /** Omits the second copy of a change, which was retained again after an earlier deferral. */
  private static Map<ByteKey, List<FlushedChange>> groupByKey(List<List<FlushedChange>> flushes) {
    Map<ByteKey, List<FlushedChange>> changesByKey = new LinkedHashMap<>();
    for (List<FlushedChange> flush : flushes) {
      for (FlushedChange change : flush) {
        List<FlushedChange> earlier =
            changesByKey.computeIfAbsent(change.key(), _ -> new ArrayList<>());
        if (earlier.isEmpty() || earlier.getLast().version() < change.version()) {
          earlier.add(change);
        }
      }
    }
    return changesByKey;
  }

  private void replayDocuments(Step step) {
    Map<ByteKey, List<FlushedChange>> changesByKey = step.changesByKey;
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
      step.onReplayed.run();
      return;
    }
    List<ByteKey> keys = changesByKey.keySet().stream().limit(MAX_BATCH_COUNT).toList();
    session.calls.await(
        database.read(catalog, keys, DocumentDatabase.LATEST),
        result -> onRead(step, keys, result));
  }

  private void onRead(Step step, List<ByteKey> keys, ReadResult result) {
    if (result.fence() != lastFence) {
      session.fail("a read during a replay was outdated");
      return;
    }
    Map<ByteKey, List<FlushedChange>> batch = new LinkedHashMap<>();
    for (ByteKey key : keys) {
      List<FlushedChange> changes = requireNonNull(step.changesByKey.get(key));
      StoredDocument record = result.documents().get(key);
      String problem = result.foreignWrites().get(DocumentKeys.getCollectionId(key));
      problem = problem != null ? problem : result.validationErrors().get(key);
      if (problem == null && deferrals.get().isDeferred(changes.getLast())) {
        if (deferrals.get().tryDefer(changes)) {
          step.changesByKey.remove(key);
          continue;
        }
        // No flush lowers the deferred count during a replay, so this writes those changes too.
        changes = deferrals.get().prependDeferred(changes);
        step.changesByKey.put(key, changes);
      }
      if (problem != null) {
        if (!tryDefer(step, key, problem)) {
          return;
        }
      } else if (record != null
          && record.version() == NO_RECORD
          && step.laterDeletedKeys.contains(key)) {
        // The merged attempt may have deleted it, and no version shows which changes it had.
        step.changesByKey.remove(key);
      } else if (record != null) {
        batch.put(key, changes);
      }
    }
    worker.run(Long.MAX_VALUE, () -> planBatch(step, batch, result), Runnable::run);
  }

  /** Fails the replay if it returns false. */
  private boolean tryDefer(Step step, ByteKey key, String cause) {
    boolean isDeferred = deferrals.get().tryDefer(requireNonNull(step.changesByKey.remove(key)));
    if (!isDeferred) {
      failDocument(key, cause);
    }
    return isDeferred;
  }

  /** Runs on a worker, and returns how the loop continues. */
  private Runnable planBatch(
      Step step, Map<ByteKey, List<FlushedChange>> batch, ReadResult result) {
    List<Write> writes = new ArrayList<>();
    for (Map.Entry<ByteKey, List<FlushedChange>> entry : batch.entrySet()) {
      try {
        Stream.ofNullable(
                planWrite(requireNonNull(result.documents().get(entry.getKey())), entry.getValue()))
            .forEach(writes::add);
      } catch (EditException e) {
        return () -> deferAndContinue(step, entry.getKey(), String.valueOf(e.getMessage()));
      }
    }
    Runnable onWritten =
        () -> {
          batch.values().forEach(changes -> deferrals.get().removeWritten(changes.getLast()));
          step.changesByKey.keySet().removeAll(batch.keySet());
          replayDocuments(step);
        };
    return writes.isEmpty()
        ? onWritten
        : () -> sendBatch(writes, onWritten, rejection -> onRejected(step, rejection));
  }

  private void onRejected(Step step, WriteResult.Rejected rejection) {
    if (rejection.isUnstorable() && step.onMisordered != null) {
      step.onMisordered.run();
    } else {
      deferAndContinue(step, rejection.write().key(), rejection.problem());
    }
  }

  private void deferAndContinue(Step step, ByteKey key, String cause) {
    if (tryDefer(step, key, cause)) {
      replayDocuments(step);
    }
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

  private void sendBatch(
      List<Write> writes, Runnable onDurable, Consumer<WriteResult.Rejected> onRejected) {
    issueFence(
        newFence ->
            session.calls.await(
                database.write(collections.getCatalog(), writes, lastFence, newFence),
                result -> {
                  switch (result) {
                    case WriteResult.Committed _ -> onWritten(newFence, onDurable);
                    case WriteResult.Fenced _ -> session.restart();
                    case WriteResult.Rejected rejection -> onRejected.accept(rejection);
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
