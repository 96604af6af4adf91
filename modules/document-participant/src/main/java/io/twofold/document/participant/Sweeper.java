package io.twofold.document.participant;

import static io.twofold.document.store.DocumentStore.Consistency.POSSIBLY_STALE;

import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.List;

/**
 * Background work, one page of keys at a time: finds the inherited intents that no transaction
 * touches, and deletes the documents of dropped collections.
 */
final class Sweeper {
  /** Longer than a coordinator takes to repeat a prepare, which can then still return its vote. */
  private static final long FIRST_SWEEP_DELAY_MS = 500;

  private static final long INTENT_SWEEP_INTERVAL_MS = 2_000;
  private static final long COLLECTION_SWEEP_INTERVAL_MS = 10_000;

  /** Without a new drop, a sweep finds only what an intent from before a drop has created since. */
  private static final long COLLECTION_RECHECK_INTERVAL_MS = 600_000;

  private static final long PAGE_INTERVAL_MS = 10;
  private static final InternalLimit PAGE_SIZE = new InternalLimit("sweep_page_key_count", 256, 1);

  private final DocumentParticipant participant;
  private final EventLoop loop;
  private final DocumentStore store;

  /** The number of dropped ids at the start of the last sweep, if that deleted nothing. */
  private int sweptDropCount;

  private long lastCollectionSweepMs;

  Sweeper(DocumentParticipant participant) {
    this.participant = participant;
    this.loop = participant.loop();
    this.store = participant.store();
  }

  void start() {
    loop.schedule(FIRST_SWEEP_DELAY_MS, () -> sweepIntents(DocumentKeys.MIN_KEY));
    loop.schedule(COLLECTION_SWEEP_INTERVAL_MS, this::sweepCollectionsIfDue);
  }

  private void sweepIntents(ByteKey fromKey) {
    store.scanKeys(
        fromKey,
        KeyFilter.WITH_ATTACHMENT,
        loop.getLimit(PAGE_SIZE),
        keys -> {
          if (keys.isEmpty()) {
            loop.schedule(INTENT_SWEEP_INTERVAL_MS, () -> sweepIntents(DocumentKeys.MIN_KEY));
            return;
          }
          ByteKey nextKey = DocumentKeys.getSuccessor(keys.getLast());
          Countdown.runAll(
              keys,
              this::adoptIntentIfUnlocked,
              () -> loop.schedule(PAGE_INTERVAL_MS, () -> sweepIntents(nextKey)));
        });
  }

  private void adoptIntentIfUnlocked(ByteKey key, Runnable onCompleted) {
    if (participant.lockTable().isLocked(key.bytes())) {
      onCompleted.run();
      return;
    }
    store.get(
        key,
        null,
        POSSIBLY_STALE,
        document -> {
          if (document.hasAttachment() && !participant.lockTable().isLocked(key.bytes())) {
            participant.adoptIntent(key, document);
          }
          onCompleted.run();
        });
  }

  /** Avoids needless sweeps, because a scan sorts the shard's recent keys on the loop. */
  private void sweepCollectionsIfDue() {
    int dropCount = participant.collections().countDroppedIds();
    boolean isRecheckDue = loop.nowMs() - lastCollectionSweepMs >= COLLECTION_RECHECK_INTERVAL_MS;
    if (dropCount != sweptDropCount || (dropCount > 0 && isRecheckDue)) {
      sweptDropCount = dropCount;
      lastCollectionSweepMs = loop.nowMs();
      sweepCollections(DocumentKeys.MIN_KEY);
    } else {
      loop.schedule(COLLECTION_SWEEP_INTERVAL_MS, this::sweepCollectionsIfDue);
    }
  }

  /** Reads the first key of each collection that has documents, and skips the live collections. */
  private void sweepCollections(ByteKey fromKey) {
    store.scanKeys(
        fromKey,
        KeyFilter.WITH_BODY,
        1,
        keys -> {
          if (keys.isEmpty()) {
            loop.schedule(COLLECTION_SWEEP_INTERVAL_MS, this::sweepCollectionsIfDue);
          } else if (isDropped(keys.getFirst())) {
            sweptDropCount = 0;
            deletePage(keys.getFirst());
          } else {
            ByteKey nextKey = DocumentKeys.getCollectionEnd(keys.getFirst());
            loop.schedule(PAGE_INTERVAL_MS, () -> sweepCollections(nextKey));
          }
        });
  }

  private void deletePage(ByteKey fromKey) {
    store.scanKeys(
        fromKey,
        KeyFilter.WITH_BODY,
        loop.getLimit(PAGE_SIZE),
        keys -> {
          ByteKey nextKey = DocumentKeys.getSuccessor(keys.isEmpty() ? fromKey : keys.getLast());
          Countdown.runAll(
              keys.stream().filter(this::isDropped).toList(),
              this::deleteDocument,
              () -> loop.schedule(PAGE_INTERVAL_MS, () -> sweepCollections(nextKey)));
        });
  }

  /** Leaves a document with an intent to a later sweep, so that its commit cannot fail (R9). */
  private void deleteDocument(ByteKey key, Runnable onCompleted) {
    store.get(
        key,
        null,
        POSSIBLY_STALE,
        document -> {
          if (document.hasAttachment()) {
            onCompleted.run();
            return;
          }
          store.compareAndSet(
              key,
              document.version(),
              List.of(new Edit.Delete()),
              DocumentStore.NO_ATTACHMENT,
              _ -> onCompleted.run());
        });
  }

  private boolean isDropped(ByteKey key) {
    return participant.collections().isDropped(DocumentKeys.getCollectionId(key));
  }
}
