package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;
import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DatabaseSession.Outcome;
import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.Document;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes durable changes to the database, with one compare-and-set for each document. The record
 * gets the version of the last change, which tells any leader exactly which changes it lacks.
 */
final class ChangeFlusher {
  /** Unflushed edits occupy {@code buffer_budget}, so larger ones do not wait under load. */
  private static final long MAX_DELAYED_BYTES = 256 << 10;

  /** Each vote on a document encodes all of its unflushed edits again. */
  private static final int MAX_DELAYED_CHANGE_COUNT = 16;

  private final ExternalDocumentStore store;
  private final DatabaseSession session;
  private final UnflushedChanges changes;
  private final Set<ByteKey> flushingKeys = new HashSet<>();
  private Set<ByteKey> dueKeys = new LinkedHashSet<>();

  /** The unstorable documents that wait for their next attempt, in its order. */
  private final SequencedSet<ByteKey> retryKeys = new LinkedHashSet<>();

  private boolean isRetryScheduled;
  private long durableVersion;

  /** The changes that have become due since the last {@link #flushDueKeys}. */
  private int newChangeCount;

  /** When the last unflushed edit of each document became durable, or this leader recovered it. */
  private final Map<ByteKey, Long> writeTimesByKey = new HashMap<>();

  ChangeFlusher(ExternalDocumentStore store, UnflushedChanges changes) {
    this.store = store;
    this.session = store.session;
    this.changes = changes;
  }

  /** Returns the version and the write time with which an unflushed document would be stored. */
  WriteTimeStore.Stamp getStamp(ByteKey key) {
    List<Change> unflushed = changes.get(key);
    List<Edit> edits = Change.listEditsAfter(DocumentDatabase.NO_RECORD, unflushed);
    // A change has no time until it is durable.
    if (edits.isEmpty() || unflushed.getLast().version() > durableVersion) {
      return WriteTimeScan.createPendingStamp(key);
    }
    Document document = unflushed.getLast().result();
    return document.hasAttachment() || !document.outline().exists()
        ? WriteTimeScan.createPendingStamp(key)
        : new WriteTimeStore.Stamp(
            key,
            document.version(),
            edits.getLast().resolveWriteTimeMs(requireNonNull(writeTimesByKey.get(key))));
  }

  /** Schedules a change that is durable, as all with lower versions then are. */
  void onDurable(Change change) {
    durableVersion = Math.max(durableVersion, change.version());
    if (!change.patch().isEmpty()) {
      writeTimesByKey.put(change.key(), store.writeClock.getAsLong());
    }
    if (change.needsFlush()) {
      dueKeys.add(change.key());
      // The other half of the batch is for keys whose previous flush was still running.
      store.writeBehind.recordWrite(
          ++newChangeCount > store.loop.getLimit(DatabaseSession.MAX_BATCH_COUNT) / 2);
      if (changes.getPatchBytes() > MAX_DELAYED_BYTES
          || changes.get(change.key()).size() > MAX_DELAYED_CHANGE_COUNT) {
        store.writeBehind.requestPromptFlush();
      }
    }
  }

  private void scheduleFlush(ByteKey key) {
    dueKeys.add(key);
    store.writeBehind.requestFlush();
  }

  void flushDueKeys() {
    Set<ByteKey> keys = dueKeys;
    dueKeys = new LinkedHashSet<>();
    newChangeCount = 0;
    for (ByteKey key : keys) {
      if (!store.problems.isBehindFailedWrite(key) && flushingKeys.add(key)) {
        session.read(key, false, state -> flush(key, state, false));
      } else {
        scheduleFlush(key);
      }
    }
  }

  private void flush(ByteKey key, RecordState state, boolean usesBody) {
    List<Change> due = new ArrayList<>(changes.get(key));
    due.removeIf(change -> change.version() > durableVersion || !change.needsFlush());
    long version = due.isEmpty() ? NO_RECORD : due.getLast().version();
    List<Edit> edits = Change.listEditsAfter(state.version(), due);
    if (due.isEmpty() || store.isDropped(key)) {
      finish(key, version, Outcome.DURABLE);
    } else if (state.version() >= version) {
      session.confirmReads(outcome -> finish(key, version, outcome));
    } else if (edits.isEmpty()
        ? !state.outline().exists()
        : edits.getLast() instanceof Edit.Delete) {
      // The outline of a change cannot decide this, since it may predate an accepted foreign write.
      deleteRecord(key, state, version);
    } else if (edits.isEmpty()) {
      write(key, state, version, null, state.outline(), WriteTimes.NONE);
    } else {
      int invalidationCount = store.getInvalidationCount(key);
      StoredDocument document =
          state.outline().exists() ? (usesBody ? state.document() : null) : StoredDocument.MISSING;
      store.planner.runOnWorker(
          Edit.estimateSize(edits),
          usesBody ? state.outline().size() : 0,
          () -> true,
          () -> PatchPlan.compute(store.database, state, document, edits),
          plan -> {
            if (store.getInvalidationCount(key) != invalidationCount) {
              // The record may have changed during the computation, by a foreign write or a replay.
              finish(key, version, Outcome.UNKNOWN);
              return;
            }
            switch (plan) {
              case PatchPlan.Ready ready when !ready.outline().exists() ->
                  deleteRecord(key, state, version);
              case PatchPlan.Ready ready ->
                  write(
                      key,
                      state,
                      version,
                      ready.patch(),
                      ready.outline(),
                      edits.getLast().resolveWriteTimeMs(requireNonNull(writeTimesByKey.get(key))));
              case PatchPlan.NeedsBody _ -> session.read(key, true, read -> flush(key, read, true));
              case PatchPlan.Unstorable(EditException cause, _, _) -> {
                store.problems.recordUnstorable(key, String.valueOf(cause.getMessage()));
                finish(key, version, Outcome.UNSTORABLE);
              }
              case PatchPlan.Invalid(EditException cause, int _) -> {
                store.problems.recordWriteFailure(key, String.valueOf(cause.getMessage()));
                finish(key, version, Outcome.REJECTED);
              }
            }
          });
    }
  }

  private void deleteRecord(ByteKey key, RecordState state, long version) {
    store.absentVersions.raise(key, version);
    if (state.version() == NO_RECORD) {
      finish(key, version, Outcome.DURABLE);
    } else {
      session.write(
          new Write(key, state.version(), NO_RECORD, null),
          RecordState.of(StoredDocument.MISSING),
          outcome -> finish(key, version, outcome));
    }
  }

  private void write(
      ByteKey key,
      RecordState state,
      long version,
      @Nullable EncodedPatch patch,
      Outline outline,
      long writeTimeMs) {
    int storedSize = patch == null ? state.storedSize() : patch.storedSize();
    session.write(
        new Write(key, state.version(), version, patch, writeTimeMs),
        new RecordState(version, NO_ATTACHMENT, outline, storedSize, null),
        outcome -> finish(key, version, outcome));
  }

  private void finish(ByteKey key, long version, Outcome outcome) {
    if (outcome == Outcome.REJECTED) {
      session.reads.rereadLater(key, false, () -> true, state -> flush(key, state, false));
      return;
    }
    flushingKeys.remove(key);
    if (outcome == Outcome.DURABLE) {
      if (store.problems.isUnstorable(key)) {
        // The cause may have been that of the other documents too.
        retryKeys.remove(key);
        retryNextKey();
      }
      store.problems.recordWriteSuccess(key);
      retainChanges(key, version);
      changes.removeFlushed(key, version);
      if (changes.get(key).isEmpty()) {
        writeTimesByKey.remove(key);
      }
    } else if (outcome == Outcome.UNSTORABLE || isBackingOff(key)) {
      changes.removeSuperseded(key, version);
      retryKeys.add(key);
      scheduleRetry();
    } else {
      scheduleFlush(key);
    }
  }

  /** A change without edits is not retained, since the earlier version has the same body. */
  private void retainChanges(ByteKey key, long version) {
    if (!session.retained.isRetaining() || store.isDropped(key)) {
      return;
    }
    for (Change change : changes.get(key)) {
      if (change.version() <= version && !change.patch().isEmpty()) {
        long writeTimeMs =
            change.patch().getLast().resolveWriteTimeMs(requireNonNull(writeTimesByKey.get(key)));
        session.retained.addChange(
            session.getFence(),
            new RetainedChanges.FlushedChange(
                key,
                change.version(),
                change.patch(),
                writeTimeMs,
                change.result().outline().size()));
      }
    }
  }

  private void scheduleRetry() {
    if (!isRetryScheduled && !retryKeys.isEmpty()) {
      isRetryScheduled = true;
      store.loop.schedule(
          DataProblems.RETRY_DELAY_MS,
          () -> {
            isRetryScheduled = false;
            retryNextKey();
            scheduleRetry();
          });
    }
  }

  private void retryNextKey() {
    retryKeys.stream()
        .filter(key -> !isBackingOff(key))
        .findFirst()
        .ifPresent(
            key -> {
              retryKeys.remove(key);
              dueKeys.add(key);
              store.writeBehind.requestPromptFlush();
            });
  }

  private boolean isBackingOff(ByteKey key) {
    return store.problems.isBackingOff(key, store.loop.nowMs());
  }
}
