package io.twofold.replication.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.TwofoldException;
import io.twofold.replication.external.NodeLease.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class NodeLeaseTest {
  private static final String FOUNDING_ID = "founding";

  private final FakeStore store = new FakeStore();
  private final List<Throwable> haltCauses = new ArrayList<>();
  private final NodeLease original = createLease("original");
  private final NodeLease other = createLease("other");
  private long nowNanos;

  private static final class FakeStore implements NodeLease.Store {
    State state;
    boolean isDown;
    Runnable beforeWrite = () -> {};

    @Override
    public State readState(String foundingId, int nodeId) {
      if (isDown) {
        throw TwofoldException.unavailable("connection refused");
      }
      return state;
    }

    @Override
    public boolean compareAndSet(String foundingId, int nodeId, State expected, State next) {
      beforeWrite.run();
      boolean isMatch = Objects.equals(state, expected);
      state = isMatch ? next : state;
      return isMatch;
    }
  }

  @Test
  void copyOfARunningNodeHaltsAndNeverAcquires() {
    for (int round = 0; round < 5; round++) {
      original.pollStore(FOUNDING_ID);
      assertRefused(other);
      nowNanos += NodeLease.TIMEOUT.toNanos();
    }
    assertRefused(other);
    assertThat(haltCauses).hasSize(1);
    assertThat(haltCauses.getFirst()).hasMessageContaining("node 7 already uses db from original");
    assertThat(store.state).isEqualTo(new State("original", 5));
  }

  @Test
  void restartAcquiresImmediately() {
    original.requireHeld(FOUNDING_ID);
    createLease("original").requireHeld(FOUNDING_ID);
    assertThat(store.state).isEqualTo(new State("original", 2));
  }

  @Test
  void movedNodeAcquiresAtTheTimeoutAfterADelayedRenewal() {
    original.requireHeld(FOUNDING_ID);
    assertRefused(other);
    original.pollStore(FOUNDING_ID);
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT.toNanos() - 1;
    assertRefused(other);
    nowNanos++;
    other.requireHeld(FOUNDING_ID);
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void outageRestartsAndExtendsTheTimeout() {
    original.requireHeld(FOUNDING_ID);
    assertRefused(other);
    store.isDown = true;
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT_AFTER_FAILURE.toNanos();
    store.isDown = false;
    assertRefused(other);
    nowNanos += NodeLease.TIMEOUT_AFTER_FAILURE.toNanos() - 1;
    assertRefused(other);
    nowNanos++;
    other.requireHeld(FOUNDING_ID);
  }

  @Test
  void concurrentWriteDefeatsAnAcquisition() {
    store.beforeWrite = () -> store.state = new State("original", 1);
    assertRefused(other);
  }

  @Test
  void holderSurvivesAnOutageAndAnEarlierRecord() {
    original.requireHeld(FOUNDING_ID);
    store.isDown = true;
    original.pollStore(FOUNDING_ID);
    original.requireHeld(FOUNDING_ID);
    store.isDown = false;
    store.state = new State("former host", 9);
    original.pollStore(FOUNDING_ID);
    assertThat(store.state).isEqualTo(new State("original", 10));
    assertThat(haltCauses).isEmpty();
  }

  private NodeLease createLease(String holder) {
    return new NodeLease(
        "db", store, new NodeLease.Claimant(7, holder, haltCauses::add), () -> nowNanos);
  }

  private static void assertRefused(NodeLease lease) {
    assertThatThrownBy(() -> lease.requireHeld(FOUNDING_ID)).isInstanceOf(TwofoldException.class);
  }
}
