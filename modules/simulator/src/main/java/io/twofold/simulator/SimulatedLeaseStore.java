package io.twofold.simulator;

import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease;
import io.twofold.replication.external.NodeLease.State;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The lease records of a simulated database. */
final class SimulatedLeaseStore implements NodeLease.Store {
  private final Map<String, Map<Integer, State>> statesByFoundingId = new TreeMap<>();
  private final BooleanSupplier shouldFail;
  private boolean hasFailedSinceLastRenewal;

  SimulatedLeaseStore(BooleanSupplier shouldFail) {
    this.shouldFail = shouldFail;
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
    states.put(nodeId, next);
    hasFailedSinceLastRenewal = false;
    failAtRandom();
    return true;
  }

  boolean hasFailedSinceLastRenewal() {
    return hasFailedSinceLastRenewal
        && !statesByFoundingId.values().stream().allMatch(Map::isEmpty);
  }

  private Map<Integer, State> beginCall(String foundingId) {
    failAtRandom();
    return statesByFoundingId.computeIfAbsent(foundingId, _ -> new TreeMap<>());
  }

  private void failAtRandom() {
    if (shouldFail.getAsBoolean()) {
      hasFailedSinceLastRenewal = true;
      throw TwofoldException.unavailable("an injected failure");
    }
  }
}
