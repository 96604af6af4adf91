package io.twofold.replication.external;

import static java.util.Objects.requireNonNull;

import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's share in its cluster's lease on one external database, which keeps a copy of the cluster
 * from changing that database (R56). Thread-safe.
 *
 * <p>The processes that share a <em>generation</em> of the lease each renew a record. A process
 * joins that generation only if one of those records is its own or a peer's. It starts the next
 * generation only once no record has changed for a timeout, and only if one was written from its
 * own or a peer's data directory, or an operator has accepted a move. It replaces its node's record
 * from another directory only once that has not changed for a timeout.
 */
public final class NodeLease {
  /** For how long all records must stay unchanged before a new generation. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Applies after a failed call, since the holders may need several timeouts to reconnect. */
  public static final Duration TIMEOUT_AFTER_FAILURE = Duration.ofSeconds(15);

  /** For how long a database that does not answer delays the replicas that resume without proof. */
  public static final Duration FIRST_POLL_TIMEOUT = Duration.ofSeconds(2);

  /** The node id of the record whose compare-and-set starts a generation. */
  public static final int GENERATION_RECORD_ID = -1;

  /** The file that an operator creates in a data directory after a move of the whole cluster. */
  public static final String ACCEPT_MOVE_FILE_NAME = "accept-move";

  /** A longer stall of writes could hide every renewal within {@link #TIMEOUT}. */
  private static final Duration MAX_PROBE_DURATION = Duration.ofSeconds(1);

  /** One may be an ended process's delayed write, and one the return of a newer database state. */
  private static final int MAX_FOREIGN_RENEWAL_COUNT = 2;

  static final long NO_GENERATION = 0;

  /** On whose behalf a poll may start a generation. */
  private enum Authority {
    NONE,
    QUORUM,
    OPERATOR
  }

  /** A stored record. Two processes with an equal {@code holder} never run at the same time. */
  public record State(String holder, long generation, long renewalCount) {}

  /**
   * The records of one database. Each call blocks, and throws {@link TwofoldException} if it fails.
   * A database that does not record the cluster has no fence to protect, and may be the target of a
   * restore: a write to it succeeds and stores nothing.
   */
  public interface Store {
    /** Returns the cluster's records, ordered by node id. */
    Map<Integer, State> readStates(String foundingId);

    /** Returns false unless the record was {@code expected}, where null means absent. */
    boolean compareAndSet(String foundingId, int nodeId, @Nullable State expected, State next);

    /**
     * Returns a count that rises whenever calls may have begun to reach another server. Does not
     * block.
     */
    default long countConnections() {
      return 0;
    }
  }

  /** Creates the leases of one process, and renews them. */
  public interface Registry {
    NodeLease addLease(String databaseName, Store store);
  }

  /**
   * The process that needs the lease.
   *
   * @param peerHolders those with which nodes have answered this process; a call asks them again
   * @param formerMemberCheck whether the cluster has expelled or removed the node with an id
   * @param copyHandler receives the reason, once another process is known to run as this node
   */
  public record Claimant(
      int nodeId,
      String holder,
      Supplier<Collection<String>> peerHolders,
      IntPredicate formerMemberCheck,
      Consumer<String> copyHandler) {}

  private final String databaseName;
  private final Store store;
  private final Claimant claimant;
  private final LongSupplier nanoClock;

  private volatile long heldGeneration = NO_GENERATION;

  /**
   * Whether the last write may have stored nothing, so that another process may hold the lease too.
   */
  private volatile boolean isProvisional;

  /** The {@link Store#countConnections} before the last poll that succeeded. */
  private volatile long polledConnectionCount;

  /** See {@link #mayBeCopy}. */
  private volatile boolean isRecordContested;

  /** This node's record from another directory, and when it was first read in that state. */
  private @Nullable State predecessorState;

  private long predecessorNanos;

  private boolean hasLastPollFailed;
  private volatile long pollCount;
  private int foreignRenewalCount;
  private @Nullable State newestForeignState;
  private @Nullable Map<Integer, State> observedStates;
  private long observedNanos;
  private Duration timeout = TIMEOUT;
  private TwofoldException problem = TwofoldException.unavailable("the node's lease is pending");

  public NodeLease(String databaseName, Store store, Claimant claimant, LongSupplier nanoClock) {
    this.databaseName = databaseName;
    this.store = store;
    this.claimant = claimant;
    this.nanoClock = nanoClock;
  }

  public boolean isHeld() {
    return heldGeneration != NO_GENERATION;
  }

  /** Returns whether a poll has ended. */
  public boolean hasPolled() {
    return pollCount > 0;
  }

  /** Returns whether another directory may still renew this node's record. */
  public boolean mayBeCopy() {
    return isRecordContested;
  }

  /**
   * Throws {@link TwofoldException} unless this process has the lease, or can acquire it now. Only
   * this call starts a generation: its callers act for a quorum, which a copy of a minority of the
   * nodes lacks.
   */
  public void requireHeld(String foundingId) {
    long connectionCount = store.countConnections();
    if (isHeldOver(connectionCount) && !isProvisional) {
      return;
    }
    long previousPollCount = pollCount;
    synchronized (this) {
      // Concurrent callers share one poll, which lasts a whole timeout during an outage.
      boolean isUnpolled = pollCount == previousPollCount;
      boolean needsPoll =
          (isHeld() && !isHeldOver(connectionCount))
              ? isUnpolled || !hasLastPollFailed
              : isUnpolled && (!isHeld() || isProvisional);
      if (needsPoll) {
        pollStore(foundingId, Authority.QUORUM);
      }
      if (!isHeldOver(connectionCount)) {
        throw problem;
      }
    }
  }

  private boolean isHeldOver(long connectionCount) {
    return polledConnectionCount >= connectionCount && isHeld();
  }

  /** Renews this node's record, or tries to join the current generation. */
  public void pollStore(String foundingId) {
    pollStore(foundingId, Authority.NONE);
  }

  /**
   * Like {@link #pollStore}, but an operator has declared the directories of the holders obsolete.
   * Returns whether no other holder is left.
   */
  public synchronized boolean tryAcceptMove(String foundingId) {

    pollStore(foundingId, Authority.OPERATOR);
    return isHeld();
  }

  private synchronized void pollStore(String foundingId, Authority authority) {
    if (isCopy()) {
      return;
    }
    try {
      long connectionCount = store.countConnections();
      probeWrites(foundingId, authority);
      long startNanos = nanoClock.getAsLong();
      Map<Integer, State> states = store.readStates(foundingId);
      long generation = findGeneration(states);
      isRecordContested = observePredecessor(states, generation, startNanos);
      if (states.isEmpty()) {
        // The database may not record the cluster yet, or have lost the records in a failover.
        if (isHeld() || authority != Authority.NONE) {
          writeRecords(foundingId, states, Math.max(heldGeneration, 1));
        }
      } else if (hasOwnOrPeerRecord(states, String::equals)) {
        if (isRecordContested) {
          problem = describePredecessor();
        } else {
          writeRecords(foundingId, states, Math.max(heldGeneration, generation));
        }
      } else if (observedStates == null
          || !omitFormerMembers(states).equals(omitFormerMembers(observedStates))) {
        observeForeignHolders(states, generation);
      } else if (!mayTakeOver(states, authority)) {
        problem = describeForeignHolders(states, generation);
      } else if (authority != Authority.NONE && startNanos - observedNanos >= timeout.toNanos()) {
        writeRecords(foundingId, states, generation + 1);
      }
      polledConnectionCount = connectionCount;
      hasLastPollFailed = false;
    } catch (TwofoldException e) {
      hasLastPollFailed = true;
      observedStates = null;
      predecessorState = null;
      isRecordContested = false;
      timeout = TIMEOUT_AFTER_FAILURE;
      problem = e;
    } finally {
      pollCount++;
    }
  }

  /**
   * Returns whether this node's record is from another directory, and has changed within the
   * timeout. A peer's record proves nothing then: the peer may have been left behind by a move.
   */
  private boolean observePredecessor(Map<Integer, State> states, long generation, long startNanos) {
    State state = states.get(claimant.nodeId());
    if (isHeld()
        || state == null
        || state.generation() != generation
        || LeaseHolder.haveSameDirectory(state.holder(), claimant.holder())) {
      predecessorState = null;

      return false;
    }
    if (!state.equals(predecessorState)) {
      predecessorState = state;
      observeForeignHolders(states, generation);
      predecessorNanos = observedNanos;
    }
    return startNanos - predecessorNanos < timeout.toNanos();
  }

  /**
   * Rewrites the generation's record unchanged. If that is slow, the holders' renewals may be
   * waiting too, and their silence proves nothing.
   */
  private void probeWrites(String foundingId, Authority authority) {
    Map<Integer, State> observed = observedStates;
    State state = observed == null ? null : observed.get(GENERATION_RECORD_ID);
    if (observed != null && state != null && mayTakeOver(observed, authority)) {
      long startNanos = nanoClock.getAsLong();
      store.compareAndSet(foundingId, GENERATION_RECORD_ID, state, state);
      if (nanoClock.getAsLong() - startNanos > MAX_PROBE_DURATION.toNanos()) {
        observedStates = null;
        predecessorState = null;
      }
    }
  }

  /** A copy of the directories may lack commits that no database shows, so it never takes over. */
  private boolean mayTakeOver(Map<Integer, State> states, Authority authority) {
    return authority == Authority.OPERATOR
        || hasOwnOrPeerRecord(states, LeaseHolder::haveSameDirectory);
  }

  private static long findGeneration(Map<Integer, State> states) {
    return states.values().stream().mapToLong(State::generation).max().orElse(NO_GENERATION);
  }

  /** A node that was expelled while it was unreachable may renew its record for ever. */
  private Map<Integer, State> omitFormerMembers(Map<Integer, State> states) {
    Map<Integer, State> remaining = new TreeMap<>(states);
    remaining.keySet().removeIf(claimant.formerMemberCheck()::test);
    return remaining;
  }

  /**
   * Returns whether a holder of the latest generation matches this process or a peer. The
   * generation's own record is never renewed, so it may name a directory that its node has left.
   */
  private boolean hasOwnOrPeerRecord(
      Map<Integer, State> states, BiPredicate<String, String> matcher) {
    long generation = findGeneration(states);
    Map<Integer, State> latest = new TreeMap<>(states);
    latest.values().removeIf(state -> state.generation() != generation);
    if (latest.size() > 1 && heldGeneration != generation) {
      latest.remove(GENERATION_RECORD_ID);
    }
    List<String> holders = latest.values().stream().map(State::holder).toList();
    Predicate<String> isRecorded =
        known -> holders.stream().anyMatch(holder -> matcher.test(holder, known));
    return isRecorded.test(claimant.holder())
        || claimant.peerHolders().get().stream().anyMatch(isRecorded);
  }

  private void writeRecords(String foundingId, Map<Integer, State> states, long generation) {
    State latest = states.get(GENERATION_RECORD_ID);
    boolean isStarted = latest != null && latest.generation() == generation;
    if (!isStarted && !tryWriteRecord(foundingId, GENERATION_RECORD_ID, states, generation)) {
      // Another process has started a generation at the same moment.
      Map<Integer, State> later = store.readStates(foundingId);
      if (findGeneration(later) >= generation && hasOwnOrPeerRecord(later, String::equals)) {
        writeRecords(foundingId, later, findGeneration(later));
      } else {
        heldGeneration = NO_GENERATION;
      }
    } else if (tryWriteRecord(foundingId, claimant.nodeId(), states, generation)) {
      isProvisional = states.isEmpty();
      heldGeneration = generation;

      observedStates = null;
      foreignRenewalCount = 0;
      timeout = TIMEOUT;
      revokeRecords(foundingId, states);
    }
  }

  /** An old image of a removed node does not know of its removal, and would join by its record. */
  private void revokeRecords(String foundingId, Map<Integer, State> states) {
    states.forEach(
        (nodeId, state) -> {
          if (nodeId != claimant.nodeId()
              && state.generation() != NO_GENERATION
              && claimant.formerMemberCheck().test(nodeId)) {
            store.compareAndSet(
                foundingId,
                nodeId,
                state,
                new State(state.holder(), NO_GENERATION, state.renewalCount() + 1));
          }
        });
  }

  private boolean tryWriteRecord(
      String foundingId, int nodeId, Map<Integer, State> states, long generation) {
    State current = states.get(nodeId);
    long renewalCount = current == null ? 1 : current.renewalCount() + 1;
    return store.compareAndSet(
        foundingId, nodeId, current, new State(claimant.holder(), generation, renewalCount));
  }

  private void observeForeignHolders(Map<Integer, State> states, long generation) {
    heldGeneration = NO_GENERATION;
    observedStates = new TreeMap<>(states);
    observedNanos = nanoClock.getAsLong();
    problem = describeForeignHolders(states, generation);
    State state = states.get(claimant.nodeId());
    if (state != null && !state.holder().equals(claimant.holder())) {
      countForeignRenewal(state);
    }
  }

  private TwofoldException describePredecessor() {
    return TwofoldException.unavailable(
        "node %d awaits the expiry of its lease from %s"
            .formatted(claimant.nodeId(), requireNonNull(predecessorState).holder()));
  }

  private TwofoldException describeForeignHolders(Map<Integer, State> states, long generation) {
    State example =
        states.values().stream()
            .filter(state -> state.generation() == generation)
            .findFirst()
            .orElseThrow();
    String prefix = "node %d reaches no holder of the cluster's lease".formatted(claimant.nodeId());
    return TwofoldException.unavailable(
        mayTakeOver(states, Authority.NONE)
            ? prefix + " and awaits its expiry; it was acquired on " + example.holder()
            : ("%s, which other data directories have: it was acquired on %s. If the whole cluster has moved, and"
                    + " those will never start again, create the file %s in one node's data directory")
                .formatted(prefix, example.holder(), ACCEPT_MOVE_FILE_NAME));
  }

  /** Other nodes' renewals prove no copy, since a partition may separate this node from them. */
  private void countForeignRenewal(State state) {
    if (newestForeignState == null || !newestForeignState.holder().equals(state.holder())) {
      newestForeignState = state;
    } else if (state.renewalCount() > newestForeignState.renewalCount()) {
      newestForeignState = state;
      foreignRenewalCount++;
      if (isCopy()) {
        claimant
            .copyHandler()
            .accept(
                "node %d already uses %s from %s"
                    .formatted(claimant.nodeId(), databaseName, state.holder()));
      }
    }
  }

  private boolean isCopy() {
    return foreignRenewalCount > MAX_FOREIGN_RENEWAL_COUNT;
  }
}
