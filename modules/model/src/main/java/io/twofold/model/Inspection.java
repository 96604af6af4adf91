package io.twofold.model;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster is working on and waiting for. Each shard answers for itself at its own moment,
 * and each list is cut to its most notable entries.
 *
 * <p>An attempt is one execution of a transaction, named {@code SHARD.TERM.SEQUENCE} after the
 * coordinator that runs it.
 *
 * @param transactions oldest first: the oldest of all, and every one that the other lists name
 * @param inDoubt oldest first
 * @param locks those that block or have refused a request first, then the longest held
 * @param deadlocks newest first
 * @param unansweredShards the shards that are missing from this inspection
 * @param indexBuilds the indexes that do not serve yet, and the constraints that are being checked
 */
public record Inspection(
    List<OpenTransaction> transactions,
    List<InDoubtAttempt> inDoubt,
    List<LockedKey> locks,
    List<HotKey> hotKeys,
    List<Deadlock> deadlocks,
    List<Traffic> traffic,
    List<String> unansweredShards,
    List<IndexBuild> indexBuilds) {
  public static final Inspection EMPTY =
      new Inspection(List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  /** Creates an inspection without index builds. */
  public Inspection(
      List<OpenTransaction> transactions,
      List<InDoubtAttempt> inDoubt,
      List<LockedKey> locks,
      List<HotKey> hotKeys,
      List<Deadlock> deadlocks,
      List<Traffic> traffic,
      List<String> unansweredShards) {
    this(transactions, inDoubt, locks, hotKeys, deadlocks, traffic, unansweredShards, List.of());
  }

  /** How far a transaction has come. */
  public enum State {
    /** It waits for locks, votes or confirmations. */
    RUNNING,
    /** It is interactive, and holds its locks until the client's next call. */
    IDLE,
    /** Its commit record is being replicated, and nothing can abort it. */
    DECIDING,
    /** It has committed, and a shard has not acknowledged that yet. */
    COMMITTING
  }

  /**
   * A transaction as its coordinator sees it.
   *
   * @param id null if it has none, and once it is COMMITTING
   * @param ageMs the time since it started, or for COMMITTING since its delivery started
   * @param awaitedShards the shards whose answer it needs
   * @param idleMs the time since the last call of an IDLE transaction, and otherwise 0
   * @param leaderAttempt the attempt whose write group this one-shot transaction joins or awaits
   * @param dependentCount if another list names the attempt, the other one-shot transactions that
   *     share it or wait for it on its coordinator
   */
  public record OpenTransaction(
      String attempt,
      @Nullable String id,
      State state,
      long ageMs,
      List<String> awaitedShards,
      long idleMs,
      int dependentCount,
      @Nullable String leaderAttempt) {}

  /** An attempt that a shard has prepared, and whose decision it has not applied yet. */
  public record InDoubtAttempt(String attempt, String shard, long ageMs) {}

  /**
   * A locked key, with its first few holders and waiters.
   *
   * @param waiterCount includes the dependents of each waiter
   * @param refusalCount the attempts that were refused or stopped waiting without the lock, under
   *     the present holders or under successive ones in a series that has not paused for 2 s
   */
  public record LockedKey(
      String shard,
      String key,
      int holderCount,
      int waiterCount,
      int refusalCount,
      List<LockRequest> holders,
      List<LockRequest> waiters) {
    public long getLongestHoldMs() {
      return holders.stream().mapToLong(LockRequest::durationMs).max().orElse(0);
    }
  }

  /**
   * A granted or waiting request.
   *
   * @param mode SHARED, ESCROW, EXCLUSIVE, or INTENTION for a writer's lock on a table, partition
   *     or range
   */
  public record LockRequest(String attempt, String mode, long durationMs) {}

  /**
   * A key's use in the last 30 to 60 seconds.
   *
   * @param lockCount an estimate from a sample of the transactions
   * @param waitCount a lower bound of the requests that had to wait
   */
  public record HotKey(String shard, String key, long lockCount, long waitCount) {}

  /** An attempt that was aborted to break a deadlock. The message names the keys. */
  public record Deadlock(String attempt, @Nullable String id, long ageMs, String message) {}

  /**
   * The replies of one node since it started.
   *
   * @param replies counts by status, or by {@code STATUS/CODE} if there was an error
   * @param latencyBuckets for upper bounds in microseconds, the sampled requests within that bound
   */
  public record Traffic(String node, Map<String, Long> replies, Map<Long, Long> latencyBuckets) {}

  /**
   * An unfinished index.
   *
   * @param store such as {@code table billing}
   * @param built whether lookups are served, and only its constraint is still being checked
   * @param problem why the build cannot finish until a record changes, or null
   */
  public record IndexBuild(String store, String index, boolean built, @Nullable String problem) {}

  public Inspection withIndexBuilds(List<IndexBuild> builds) {
    return new Inspection(
        transactions, inDoubt, locks, hotKeys, deadlocks, traffic, unansweredShards, builds);
  }

  public Optional<OpenTransaction> findTransaction(String attempt) {
    return transactions.stream().filter(open -> open.attempt.equals(attempt)).findFirst();
  }
}
