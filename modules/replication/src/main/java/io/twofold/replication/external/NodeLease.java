package io.twofold.replication.external;

import io.twofold.model.TwofoldException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's lease on its id in one external database, which keeps a copy of the node from changing
 * that database (R42). A process that has acquired the lease never loses it, so no outage halts a
 * running node. Thread-safe.
 */
public final class NodeLease {
  /** For how long another holder's record must stay unchanged. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Applies after a failed call, since the holder may need several timeouts to reconnect. */
  static final Duration TIMEOUT_AFTER_FAILURE = Duration.ofSeconds(15);

  /** The stored record. Two processes with an equal {@code holder} never run at the same time. */
  public record State(String holder, long renewalCount) {}

  /**
   * The records of one database. Each call blocks, and throws {@link TwofoldException} if it fails.
   * A database that does not record the cluster has no fence to protect, and may be the target of a
   * restore: a write to it succeeds and stores nothing.
   */
  public interface Store {
    @Nullable State readState(String foundingId, int nodeId);

    /** Returns false unless the record was {@code expected}, where null means absent. */
    boolean compareAndSet(String foundingId, int nodeId, @Nullable State expected, State next);
  }

  /** Creates the leases of one process, and renews them. */
  public interface Registry {
    NodeLease addLease(String databaseName, Store store);
  }

  /** The process that needs the lease. {@code haltHandler} is called if it is a copy. */
  public record Claimant(int nodeId, String holder, Consumer<Throwable> haltHandler) {}

  private final String databaseName;
  private final Store store;
  private final Claimant claimant;
  private final LongSupplier nanoClock;

  private volatile boolean isHeld;
  private volatile long lastPollNanos;
  private int observedRenewalCount;
  private @Nullable State observed;
  private long observedNanos;
  private Duration timeout = TIMEOUT;
  private TwofoldException problem = TwofoldException.unavailable("the node's lease is pending");

  public NodeLease(String databaseName, Store store, Claimant claimant, LongSupplier nanoClock) {
    this.databaseName = databaseName;
    this.store = store;
    this.claimant = claimant;
    this.nanoClock = nanoClock;
  }

  /** Throws {@link TwofoldException} unless this process has the lease, or can acquire it now. */
  public void requireHeld(String foundingId) {
    if (isHeld) {
      return;
    }
    long previousPollNanos = lastPollNanos;
    synchronized (this) {
      // Concurrent callers share one poll, which lasts a whole timeout during an outage.
      if (!isHeld && lastPollNanos == previousPollNanos) {
        pollStore(foundingId);
      }
      if (!isHeld) {
        throw problem;
      }
    }
  }

  /** Renews the lease, or makes one attempt to acquire it. */
  public synchronized void pollStore(String foundingId) {
    if (isCopy()) {
      return;
    }
    try {
      long startNanos = nanoClock.getAsLong();
      State current = store.readState(foundingId, claimant.nodeId());
      if (isHeld
          || current == null
          || current.holder().equals(claimant.holder())
          || (current.equals(observed) && startNanos - observedNanos >= timeout.toNanos())) {
        State next = new State(claimant.holder(), current == null ? 1 : current.renewalCount() + 1);
        if (store.compareAndSet(foundingId, claimant.nodeId(), current, next)) {
          isHeld = true;
        }
      } else if (!current.equals(observed)) {
        observeOtherHolder(current);
      }
    } catch (TwofoldException e) {
      observed = null;
      timeout = TIMEOUT_AFTER_FAILURE;
      problem = e;
    } finally {
      lastPollNanos = nanoClock.getAsLong();
    }
  }

  /** One renewal may be the delayed last write of a process that has ended. */
  private boolean isCopy() {
    return observedRenewalCount > 1;
  }

  private void observeOtherHolder(State current) {
    if (observed != null && current.renewalCount() > observed.renewalCount()) {
      observedRenewalCount++;
    }
    observed = current;
    observedNanos = nanoClock.getAsLong();
    problem =
        TwofoldException.unavailable(
            "node %d awaits the expiry of its lease, last renewed on %s"
                .formatted(claimant.nodeId(), current.holder()));
    if (isCopy()) {
      String message =
          "node %d already uses %s from %s, so this process is a copy of it; to copy a cluster, use backup and restore"
              .formatted(claimant.nodeId(), databaseName, current.holder());
      claimant.haltHandler().accept(new IllegalStateException(message));
    }
  }
}
