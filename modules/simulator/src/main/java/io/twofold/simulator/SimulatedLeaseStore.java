package io.twofold.simulator;

import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease;
import io.twofold.replication.external.NodeLease.State;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The lease records of a simulated database. */
final class SimulatedLeaseStore {
  private final Map<String, Map<Integer, State>> statesByFoundingId = new TreeMap<>();
  private final BooleanSupplier shouldFail;

  /** The connections that have had a failure since the latest renewal by any process. */
  private final Set<Connection> failedConnections = new LinkedHashSet<>();

  SimulatedLeaseStore(BooleanSupplier shouldFail) {
    this.shouldFail = shouldFail;
  }

  NodeLease.Store openConnection(BooleanSupplier isProcessRunning) {
    return new Connection(isProcessRunning);
  }

  /**
   * Returns whether a running process must wait {@link NodeLease#TIMEOUT_AFTER_FAILURE}: its own
   * call has failed, and the lease has records that nobody has renewed since.
   */
  boolean isExtendedTimeoutPending() {
    return failedConnections.stream().anyMatch(Connection::isProcessRunning)
        && !statesByFoundingId.values().stream().allMatch(Map::isEmpty);
  }

  private final class Connection implements NodeLease.Store {
    private final BooleanSupplier processCheck;

    Connection(BooleanSupplier processCheck) {
      this.processCheck = processCheck;
    }

    @Override
    public Map<Integer, State> readStates(String foundingId) {
      return new TreeMap<>(beginCall(foundingId));
    }

    @Override
    public boolean compareAndSet(
        String foundingId, int nodeId, @Nullable State expected, State next) {
      Map<Integer, State> states = beginCall(foundingId);
      if (!Objects.equals(states.get(nodeId), expected)) {
        return false;
      }
      if (!next.equals(states.put(nodeId, next))) {
        failedConnections.clear();
      }
      failAtRandom();
      return true;
    }

    boolean isProcessRunning() {
      return processCheck.getAsBoolean();
    }

    private Map<Integer, State> beginCall(String foundingId) {
      failAtRandom();
      return statesByFoundingId.computeIfAbsent(foundingId, _ -> new TreeMap<>());
    }

    private void failAtRandom() {
      if (shouldFail.getAsBoolean()) {
        failedConnections.add(this);
        throw TwofoldException.unavailable("an injected failure");
      }
    }
  }
}
