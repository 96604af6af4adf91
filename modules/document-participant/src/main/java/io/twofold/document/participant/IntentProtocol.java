package io.twofold.document.participant;

import static io.twofold.document.store.DocumentStore.CONFLICT;
import static io.twofold.document.store.DocumentStore.Consistency.LINEARIZABLE;
import static io.twofold.document.store.DocumentStore.Consistency.POSSIBLY_STALE;
import static io.twofold.document.store.DocumentStore.INVALID_PATCH;
import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Patch;
import io.twofold.document.participant.DocumentBranch.InheritedIntent;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes, applies and removes an attempt's intents.
 *
 * <p>Each conclusion rests on a successful CAS or a linearizable get (R8). A CAS that reports a
 * conflict proves nothing, so a linearizable get follows wherever the outcome matters.
 */
final class IntentProtocol {
  /** A loop that sends no heartbeat for long loses its leaderships. */
  static final InternalLimit DOCUMENTS_PER_ITERATION =
      new InternalLimit("intent_documents_per_iteration", 4_096, 1);

  /** Each read of a dropped collection shows another version of an absent key. */
  private static final int MAX_INTENT_WRITE_COUNT = 4;

  private final DocumentParticipant participant;
  private final DocumentStore store;
  private final BodyWorker worker;
  private final ByteWriter buffer = new ByteWriter();

  IntentProtocol(DocumentParticipant participant, DocumentStore store, BodyWorker worker) {
    this.participant = participant;
    this.store = store;
    this.worker = worker;
  }

  /** Stores each draft's edits as an intent, and then votes or refuses. */
  void prepare(DocumentBranch branch) {
    branch.pendingWriteCount = 1;
    writeIntentsFrom(branch, branch.getFirstDocument());
  }

  private void writeIntentsFrom(DocumentBranch branch, @Nullable DocumentHold first) {
    DocumentHold next =
        visitSomeDocuments(
            first,
            hold -> {
              if (hold.getDraft().hasEdits()) {
                branch.pendingWriteCount++;
                writeIntent(hold);
              }
            });
    if (next == null) {
      onIntentSettled(branch);
    } else {
      participant.loop().execute(() -> writeIntentsFrom(branch, next));
    }
  }

  /** Visits one iteration's holds from {@code first} on, and returns the next hold, if any. */
  private @Nullable DocumentHold visitSomeDocuments(
      @Nullable DocumentHold first, Consumer<DocumentHold> visitor) {
    DocumentHold hold = first;
    int maxCount = participant.loop().getLimit(DOCUMENTS_PER_ITERATION);
    for (int count = 0; hold != null && count < maxCount; count++) {
      visitor.accept(hold);
      hold = hold.getNextDocument();
    }
    return hold;
  }

  private void writeIntent(DocumentHold hold) {
    IndexUpdate indexUpdate = participant.entryWriter().findCurrentUpdate(hold);
    if (indexUpdate == null || UniqueProbes.hasUnlistedClaim(hold, indexUpdate)) {
      // The collection's indexes have changed since the binding or the execution.
      onIntentSettled(hold.branch);
      return;
    }
    hold.indexUpdate = indexUpdate;
    hold.intentPatch = hold.getDraft().getPatch();
    InheritedIntent earlier = hold.branch.getInheritedIntents().get(hold.key);
    if (earlier != null && earlier.version() == hold.version) {
      // A repeated prepare has read the first one's intent, and rewrites nothing (R6).
      verifyIntent(hold, earlier.baseVersion(), false);
    } else if (hold.isIntentEncoded() || worker.isInline(hold.intentPatch.size())) {
      attachIntent(hold, hold.version, hold.encodeIntent());
    } else {
      worker.run(
          hold.intentPatch.size(),
          hold::encodeIntent,
          intent -> attachIntent(hold, hold.version, intent));
    }
  }

  private void attachIntent(DocumentHold hold, long expectedVersion, byte[] intent) {
    hold.intentWriteCount++;
    compareAndSet(
        hold.branch.getCoordinator(),
        hold.key,
        expectedVersion,
        Patch.EMPTY,
        intent,
        hold.indexUpdate.selectAdditions(),
        hold);
  }

  private void compareAndSet(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      IndexUpdate indexUpdate,
      LongConsumer callback) {
    if (indexUpdate.indexVersion() == 0) {
      store.compareAndSetFor(coordinator, key, expectedVersion, patch, attachment, callback);
    } else {
      ((IndexedStore) store)
          .compareAndSetIndexed(
              coordinator, key, expectedVersion, patch, attachment, indexUpdate, callback);
    }
  }

  void onIntentWritten(DocumentHold hold, long version) {
    if (version == CONFLICT) {
      verifyIntent(hold, hold.version, !hold.wasPresent);
      return;
    }
    hold.intentVersion = version;
    hold.isPrepared = true;
    hold.branch.removeInheritedIntent(hold.key);
    onIntentSettled(hold.branch);
  }

  /**
   * Finds out whether a retransmission or another participant has stored the same intent.
   *
   * <p>The version of an absent key also rises when the store forgets other deletions, which the
   * abort of this attempt would add to. With {@code acceptsAbsence}, the intent is written on such
   * a version. That keeps the key absent until the decision, and so at the last vote (R13).
   */
  private void verifyIntent(DocumentHold hold, long baseVersion, boolean acceptsAbsence) {
    store.get(
        hold.key,
        null,
        LINEARIZABLE,
        document -> {
          byte[] intent =
              Intent.encode(hold.branch, baseVersion, hold.intentPatch, hold.indexUpdate);
          if (Arrays.equals(document.attachment(), intent)) {
            onIntentWritten(hold, document.version());
          } else if (acceptsAbsence
              && !document.outline().exists()
              && !document.hasAttachment()
              && document.version() != hold.version
              && hold.intentWriteCount < MAX_INTENT_WRITE_COUNT
              && hold.branch.deferredResolution == null) {
            attachIntent(hold, document.version(), intent);
          } else {
            onIntentSettled(hold.branch);
          }
        });
  }

  private void onIntentSettled(DocumentBranch branch) {
    if (--branch.pendingWriteCount > 0) {
      return;
    }
    Runnable resolution = branch.deferredResolution;
    if (resolution != null) {
      resolution.run();
      return;
    }
    boolean needsConfirmation = !branch.getScannedRanges().isEmpty();
    for (DocumentHold hold = branch.getFirstDocument();
        hold != null;
        hold = hold.getNextDocument()) {
      if (!hold.isPrepared && hold.getDraft().hasEdits()) {
        branch.refuse(participant.createConflictError(hold.key));
        return;
      }
      needsConfirmation |= !hold.isPrepared;
    }
    if (!participant.access().checkNoForeignWrite(branch)) {
      return;
    }
    if (branch.hasLoggedWrite) {
      branch.completePrepareInLog(needsConfirmation);
    } else {
      branch.completePrepare(needsConfirmation);
    }
  }

  static void encodeVoteToken(DocumentBranch branch, ByteWriter writer) {
    for (DocumentHold hold = branch.getFirstDocument();
        hold != null;
        hold = hold.getNextDocument()) {
      if (hold.isPrepared) {
        IntentToken.encode(hold.key, hold.intentVersion, writer);
      }
    }
  }

  /** Applies the intents that {@code voteToken} names, and removes the attempt's others (R6). */
  void commit(DocumentBranch branch, ByteSlice voteToken) {
    if (branch.pendingWriteCount > 0) {
      ByteSlice copy = ByteSlice.of(voteToken.toByteArray());
      branch.deferredResolution = () -> commit(branch, copy);
    } else if (branch.getInheritedIntents().isEmpty() && isOwnVote(branch, voteToken)) {
      commitOwnVote(branch);
    } else {
      List<IntentToken> tokens = IntentToken.decodeVoteToken(voteToken.toByteArray());
      Countdown.runAll(
          tokens,
          (token, onDurable) -> readAndApplyIntent(branch.getCoordinator(), token, onDurable),
          () -> {
            branch.acknowledgeCommit();
            removeIntentsAndEnd(branch, Set.copyOf(tokens));
          });
    }
  }

  private boolean isOwnVote(DocumentBranch branch, ByteSlice voteToken) {
    buffer.truncate(0);
    encodeVoteToken(branch, buffer);
    int start = voteToken.offset();
    return Arrays.equals(
        buffer.array(), 0, buffer.size(), voteToken.array(), start, start + voteToken.length());
  }

  /**
   * Releases the locks as soon as the writes are visible, so the next intent shares their
   * replication round. Should they be lost, the next holder has read a version that it can neither
   * confirm nor prepare on (R7, R8).
   */
  private void commitOwnVote(DocumentBranch branch) {
    branch.pendingWriteCount = 1;
    applyIntentsFrom(branch, branch.getFirstDocument());
  }

  private void applyIntentsFrom(DocumentBranch branch, @Nullable DocumentHold first) {
    DocumentHold next =
        visitSomeDocuments(
            first,
            hold -> {
              if (hold.isPrepared) {
                branch.pendingWriteCount++;
                hold.isCommitting = true;
                compareAndSet(
                    branch.getCoordinator(),
                    hold.key,
                    hold.intentVersion,
                    hold.intentPatch,
                    NO_ATTACHMENT,
                    hold.indexUpdate.selectRemovals(),
                    hold);
              }
            });
    if (next != null) {
      participant.loop().execute(() -> applyIntentsFrom(branch, next));
      return;
    }
    if (store.areUpdatesVisible()) {
      branch.endOnce();
    } else if (branch.hasWaiters()) {
      releaseLocksIfVisible(branch);
    }
    onWriteApplied(branch);
  }

  void onIntentApplied(DocumentHold hold, long version) {
    if (isApplied(version)) {
      onWriteApplied(hold.branch);
    } else {
      readAndApplyIntent(
          hold.branch.getCoordinator(),
          new IntentToken(hold.key, hold.intentVersion),
          () -> onWriteApplied(hold.branch));
    }
  }

  private static void onWriteApplied(DocumentBranch branch) {
    if (--branch.pendingWriteCount == 0) {
      branch.acknowledgeCommit();
      branch.endOnce();
    }
  }

  private void releaseLocksIfVisible(DocumentBranch branch) {
    Countdown.runAll(
        branch.listDocuments().stream().filter(hold -> hold.isPrepared).toList(),
        (hold, onVisible) ->
            store.get(
                hold.key,
                null,
                POSSIBLY_STALE,
                document -> {
                  if (!document.hasAttachment()) {
                    onVisible.run();
                  }
                }),
        () -> participant.lockTable().releaseAll(branch));
  }

  /**
   * Applies the intent that a committed token names. A later version means that it was applied,
   * because no one aborts an intent that an unacknowledged commit lists (R3, R4).
   */
  private void readAndApplyIntent(ShardId coordinator, IntentToken token, Runnable onDurable) {
    store.get(
        token.key(),
        null,
        LINEARIZABLE,
        document -> {
          if (document.version() != token.version()) {
            onDurable.run();
            return;
          }
          Intent intent = Intent.decode(document.attachment());
          compareAndSet(
              coordinator,
              token.key(),
              token.version(),
              intent.patch(),
              NO_ATTACHMENT,
              intent.indexUpdate().selectRemovals(),
              version -> {
                if (isApplied(version)) {
                  onDurable.run();
                } else {
                  readAndApplyIntent(coordinator, token, onDurable);
                }
              });
        });
  }

  private static boolean isApplied(long version) {
    Invariants.check(version != INVALID_PATCH, "a prepared patch applies (R9)");
    return version != CONFLICT;
  }

  void abort(DocumentBranch branch) {
    if (branch.pendingWriteCount > 0) {
      branch.deferredResolution = () -> abort(branch);
    } else {
      removeIntentsAndEnd(branch, Set.of());
    }
  }

  /**
   * Removes each intent only by a CAS on the version that showed it (R8). A conflict needs no
   * retry: an intent that remains is found again, on access or by the sweep.
   */
  private void removeIntentsAndEnd(DocumentBranch branch, Set<IntentToken> committed) {
    Map<IntentToken, IndexUpdate> intents = new LinkedHashMap<>();
    for (DocumentHold hold = branch.getFirstDocument();
        hold != null;
        hold = hold.getNextDocument()) {
      if (hold.isPrepared) {
        intents.put(new IntentToken(hold.key, hold.intentVersion), hold.indexUpdate);
      }
    }
    branch
        .getInheritedIntents()
        .forEach(
            (key, intent) ->
                intents.put(new IntentToken(key, intent.version()), intent.indexUpdate()));
    intents.keySet().removeAll(committed);
    Countdown.runAll(
        List.copyOf(intents.keySet()),
        (intent, onSettled) ->
            compareAndSet(
                branch.getCoordinator(),
                intent.key(),
                intent.version(),
                Patch.EMPTY,
                NO_ATTACHMENT,
                requireNonNull(intents.get(intent)).revertAdditions(),
                _ -> onSettled.run()),
        branch::endOnce);
  }
}
