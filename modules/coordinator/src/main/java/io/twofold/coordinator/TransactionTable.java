package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.SequenceRing;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.AttemptRef;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The undecided transactions of a coordinator shard, and what it keeps of refused ones. */
final class TransactionTable {
  private static final InternalLimit MAX_SAVED_REFUSALS =
      new InternalLimit("saved_refusal_count", 10_000, 1);
  private static final InternalLimit MAX_VISITS_PER_TICK =
      new InternalLimit("visits_per_tick", 1_000, 2);
  private static final InternalLimit KEY_HASH_MASK =
      new InternalLimit("key_hash_mask", Integer.MAX_VALUE, 1);

  private static final int KEY_BUCKET_COUNT = 1 << 13;

  /**
   * A term numbers its attempts from a random sequence of at least this. Handles and outcomes
   * outlive their cluster in a restore or an import, and the new cluster repeats the terms.
   */
  private static final long MIN_FIRST_SEQUENCE = 1L << 40;

  /** The members of cohorts count from this far above the first attempt, and so never meet one. */
  private static final long MEMBER_SEQUENCE_OFFSET = 2 * MIN_FIRST_SEQUENCE;

  /** Every lookup of this table promotes the member that it finds. */
  final CohortTable cohorts;

  private final EventLoop loop;
  private final long term;
  private final int keyHashMask;

  /** It has a random seed, so that a client cannot choose ids that collide. */
  private final Hasher64 keyHasher;

  /**
   * The heads of the lists that {@link Transaction#nextInBucket} links. A lookup first adds the
   * transactions that are missing, so a leader that sees only new ids builds no index.
   */
  private final @Nullable Transaction[] byKeyHash = new Transaction[KEY_BUCKET_COUNT];

  private long firstUnindexedSequence;

  /** The attempts, by sequence, that are too young to need ticks. Most end while they are. */
  private final SequenceRing<Attempt> recent;

  private final Long2ObjectLinkedOpenHashMap<Attempt> lingering =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The next sequence at each of the latest ticks. */
  private final long[] sequencesAtTicks = new long[ResendTimer.MIN_AGE_MS / Coordinator.TICK_MS];

  private int tickIndex;

  /** The rest of the present round of {@link #sweep}, some of which may have ended. */
  private final ArrayDeque<Attempt> unvisited = new ArrayDeque<>();

  /** By key hash. An age only picks deadlock victims, so a collision does no harm. */
  private final Int2LongLinkedOpenHashMap startTimesOfRefusedIds = new Int2LongLinkedOpenHashMap();

  private final SequencedMap<AttemptId, TransactionError> refusals = new LinkedHashMap<>();

  TransactionTable(EventLoop loop, long term, CohortTable.Promoter promoter) {
    this.loop = loop;
    this.term = term;
    this.keyHashMask = loop.getLimit(KEY_HASH_MASK);
    long seed = loop.random().nextLong();
    this.keyHasher = Hashing.xxh3_64(seed);
    // Handles show the sequence, so it must not reveal the seed.
    long digest =
        UUID.nameUUIDFromBytes(new ByteWriter().writeLong(seed).toByteArray())
            .getLeastSignificantBits();
    this.recent =
        new SequenceRing<>(MIN_FIRST_SEQUENCE + Math.floorMod(digest, MIN_FIRST_SEQUENCE));
    this.cohorts = new CohortTable(loop, recent.getNextNumber() + MEMBER_SEQUENCE_OFFSET, promoter);
  }

  int size() {
    return recent.size() + lingering.size() + cohorts.getMemberCount();
  }

  /** Returns every attempt, about oldest first. */
  Stream<Attempt> listAttempts() {
    cohorts.promoteCohorts(_ -> true);
    return Stream.concat(lingering.values().stream(), recent.asCollection().stream());
  }

  /**
   * Gives a tick to this tick's share of the lingering attempts. When thousands wait for locks they
   * take turns, so that their ticks do not delay the lock holders.
   */
  void sweep() {
    while (recent.getFirstNumber() < sequencesAtTicks[tickIndex]) {
      long sequence = recent.getFirstNumber();
      Attempt attempt = requireNonNull(recent.remove(sequence));
      addToIndex(attempt.transaction);
      lingering.put(sequence, attempt);
    }
    sequencesAtTicks[tickIndex] = recent.getNextNumber();
    tickIndex = (tickIndex + 1) % sequencesAtTicks.length;
    if (unvisited.isEmpty()) {
      unvisited.addAll(lingering.values());
    }
    for (int rest = loop.getLimit(MAX_VISITS_PER_TICK); rest > 0 && !unvisited.isEmpty(); rest--) {
      Transaction transaction = unvisited.remove().transaction;
      if (!transaction.hasEnded()) {
        transaction.onTick();
      }
    }
  }

  int hashKey(byte[] key) {
    return keyHasher.hashBytesToInt(key) & keyHashMask;
  }

  /** Returns the transaction that has the sole right to decide an id, or null. */
  @Nullable Transaction findByKey(byte[] key, int keyHash) {
    Attempt promoted = cohorts.promoteMember(cohorts.findSequence(key, keyHash));
    if (promoted != null) {
      return promoted.transaction;
    }
    long sequence = Math.max(firstUnindexedSequence, recent.getFirstNumber());
    for (; sequence < recent.getNextNumber(); sequence++) {
      Attempt attempt = recent.find(sequence);
      if (attempt != null) {
        addToIndex(attempt.transaction);
      }
    }
    firstUnindexedSequence = sequence;
    return findIndexed(key, keyHash);
  }

  private @Nullable Transaction findIndexed(byte[] key, int keyHash) {
    Transaction transaction = byKeyHash[getBucket(keyHash)];
    while (transaction != null
        && !(transaction.keyHash == keyHash && Arrays.equals(transaction.key, key))) {
      transaction = transaction.nextInBucket;
    }
    return transaction;
  }

  private void addToIndex(Transaction transaction) {
    if (transaction.key != null && !transaction.isIndexed && !transaction.hasEnded()) {
      Invariants.check(
          findIndexed(transaction.key, transaction.keyHash) == null,
          "an id has one running transaction");
      int bucket = getBucket(transaction.keyHash);
      transaction.isIndexed = true;
      transaction.nextInBucket = byKeyHash[bucket];
      byKeyHash[bucket] = transaction;
    }
  }

  @SuppressWarnings("ReferenceEquality") // A transaction has no other equality.
  void releaseId(Transaction transaction) {
    if (!transaction.isIndexed) {
      return;
    }
    int bucket = getBucket(transaction.keyHash);
    Transaction other = byKeyHash[bucket];
    if (other == transaction) {
      byKeyHash[bucket] = transaction.nextInBucket;
    } else {
      while (requireNonNull(other).nextInBucket != transaction) {
        other = other.nextInBucket;
      }
      other.nextInBucket = transaction.nextInBucket;
    }
    transaction.nextInBucket = null;
  }

  private static int getBucket(int keyHash) {
    return keyHash & (KEY_BUCKET_COUNT - 1);
  }

  @Nullable Attempt findAttempt(AttemptRef id) {
    if (id.term() != term) {
      return null;
    }
    Attempt attempt = findBySequence(id.sequence());
    return attempt != null ? attempt : cohorts.promoteMember(id.sequence());
  }

  /** Returns whether the table has an attempt or a member, which it does not promote. */
  boolean isRunning(AttemptRef id) {
    return id.term() == term
        && (findBySequence(id.sequence()) != null || cohorts.findCohort(id.sequence()) != null);
  }

  /** Finds no member of a cohort. */
  @Nullable Attempt findBySequence(long sequence) {
    Attempt attempt = recent.find(sequence);
    return attempt != null ? attempt : lingering.get(sequence);
  }

  Attempt addAttempt(Transaction transaction) {
    Attempt attempt = new Attempt(transaction, recent.getNextNumber());
    recent.add(attempt);
    return attempt;
  }

  Attempt addPromoted(Transaction transaction, long sequence) {
    Attempt attempt = new Attempt(transaction, sequence);
    addToIndex(transaction);
    lingering.put(sequence, attempt);
    return attempt;
  }

  /** Removes an attempt. From here on, inquiries about it are answered (R3). */
  void removeAttempt(Attempt attempt) {
    if (recent.remove(attempt.sequence()) == null) {
      lingering.remove(attempt.sequence());
    }
  }

  void saveStartTime(int keyHash, long startTimeMs) {
    startTimesOfRefusedIds.put(keyHash, startTimeMs);
    if (startTimesOfRefusedIds.size() > loop.getLimit(MAX_SAVED_REFUSALS)) {
      startTimesOfRefusedIds.removeFirstLong();
    }
  }

  boolean hasStartTime(int keyHash) {
    return !startTimesOfRefusedIds.isEmpty() && startTimesOfRefusedIds.containsKey(keyHash);
  }

  /** Returns the age that a retry keeps, so that it eventually wins its deadlocks. */
  long takeStartTime(int keyHash, long nowMs) {
    return hasStartTime(keyHash) ? startTimesOfRefusedIds.remove(keyHash) : nowMs;
  }

  void saveRefusal(AttemptId attempt, TransactionError error) {
    refusals.put(attempt, error);
    if (refusals.size() > loop.getLimit(MAX_SAVED_REFUSALS)) {
      refusals.pollFirstEntry();
    }
  }

  boolean hasRefusal(AttemptId attempt) {
    return refusals.containsKey(attempt);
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
}
