package io.twofold.coordinator;

import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.AttemptId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The undecided transactions of a coordinator shard, and what it keeps of refused ones. */
final class TransactionTable {
  private static final InternalLimit MAX_SAVED_REFUSALS =
      new InternalLimit("saved_refusal_count", 10_000, 1);
  private static final InternalLimit MAX_VISITS_PER_TICK =
      new InternalLimit("visits_per_tick", 1_000, 2);

  private final Map<String, Transaction> byId = new HashMap<>();
  private final Long2ObjectLinkedOpenHashMap<Transaction> bySequence =
      new Long2ObjectLinkedOpenHashMap<>();
  private final SequencedMap<String, Long> startTimesOfRefusedIds = new LinkedHashMap<>();
  private final SequencedMap<AttemptId, TransactionError> refusals = new LinkedHashMap<>();
  private final EventLoop loop;
  private final int shardIndex;
  private final long term;
  private long lastSequence;

  /** The rest of the present round of {@link #listForTick}, some of which may have ended. */
  private final ArrayDeque<Transaction> unvisited = new ArrayDeque<>();

  TransactionTable(EventLoop loop, int shardIndex, long term) {
    this.loop = loop;
    this.shardIndex = shardIndex;
    this.term = term;
  }

  int size() {
    return bySequence.size();
  }

  /** Returns every transaction, oldest first. */
  Collection<Transaction> getAll() {
    return bySequence.values();
  }

  /**
   * Returns this tick's share of the transactions whose attempt was created by {@code timeMs}. When
   * thousands wait for locks they take turns, so that their ticks do not delay the lock holders.
   */
  List<Transaction> listForTick(long timeMs) {
    if (unvisited.isEmpty()) {
      for (Transaction transaction : bySequence.values()) {
        if (transaction.attempt.createdAtMs > timeMs) {
          break;
        }
        unvisited.add(transaction);
      }
    }
    List<Transaction> transactions = new ArrayList<>();
    while (transactions.size() < loop.getLimit(MAX_VISITS_PER_TICK) && !unvisited.isEmpty()) {
      transactions.add(unvisited.remove());
    }
    return transactions;
  }

  @Nullable Transaction findById(String id) {
    return byId.get(id);
  }

  @Nullable Transaction findByAttempt(AttemptId attempt) {
    return attempt.term() == term ? bySequence.get(attempt.sequence()) : null;
  }

  /** Gives a transaction the sole right to decide an id. */
  void claimId(String id, Transaction transaction) {
    Invariants.check(byId.put(id, transaction) == null, "an id has one running transaction");
  }

  void releaseId(String id) {
    byId.remove(id);
  }

  AttemptId addAttempt(Transaction transaction) {
    bySequence.put(++lastSequence, transaction);
    return new AttemptId(shardIndex, term, lastSequence);
  }

  /** Removes an attempt. From here on, inquiries about it are answered (R3). */
  void removeAttempt(AttemptId attempt) {
    bySequence.remove(attempt.sequence());
  }

  void saveStartTime(String id, long startTimeMs) {
    putBounded(startTimesOfRefusedIds, id, startTimeMs);
  }

  /** Returns the age that a retry keeps, so that it eventually wins its deadlocks. */
  long takeStartTime(String id, long nowMs) {
    Long startTimeMs = startTimesOfRefusedIds.isEmpty() ? null : startTimesOfRefusedIds.remove(id);
    return startTimeMs == null ? nowMs : startTimeMs;
  }

  void saveRefusal(AttemptId attempt, TransactionError error) {
    putBounded(refusals, attempt, error);
  }

  /** Returns why an interactive attempt that no longer runs has ended. */
  TransactionError getRefusal(AttemptId attempt) {
    TransactionError error = refusals.get(attempt);
    return error != null
        ? error
        : new TransactionError(
            ErrorCode.LOCK_LOST,
            "attempt " + attempt + " no longer runs; begin again with the same id");
  }

  private <K, V> void putBounded(SequencedMap<K, V> map, K key, V value) {
    map.put(key, value);
    if (map.size() > loop.getLimit(MAX_SAVED_REFUSALS)) {
      map.pollFirstEntry();
    }
  }
}
