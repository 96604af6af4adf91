package io.twofold.replication.external;

import io.twofold.replication.external.NodeLease.State;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The last data directories that one node has left, as records of a {@link NodeLease.Store}. They
 * have negative ids and no generation, so they never count as holders.
 */
record FormerDirectories(int nodeId, Map<Integer, State> states) {
  private static final int MAX_COUNT = 8;

  boolean contains(String holder) {
    return streamRecordIds()
        .flatMap(recordId -> Stream.ofNullable(states.get(recordId)))
        .anyMatch(state -> LeaseHolder.haveSameDirectory(state.holder(), holder));
  }

  /** Returns whether the node has left the directory of {@code holder}, and has not returned. */
  boolean isSuperseded(String holder) {
    State state = states.get(nodeId);
    return state != null
        && state.generation() != NodeLease.NO_GENERATION
        && !LeaseHolder.haveSameDirectory(state.holder(), holder)
        && contains(holder);
  }

  /** Stores the directory of the node's record {@code replaced} in place of the oldest one. */
  boolean tryAdd(NodeLease.Store store, String foundingId, State replaced) {
    if (contains(replaced.holder())) {
      return true;
    }
    State added = new State(replaced.holder(), NodeLease.NO_GENERATION, replaced.renewalCount());
    State absent = new State("", NodeLease.NO_GENERATION, 0);
    int recordId =
        streamRecordIds()
            .min(Comparator.comparingLong(id -> states.getOrDefault(id, absent).renewalCount()))
            .orElseThrow();
    return store.compareAndSet(foundingId, recordId, states.get(recordId), added);
  }

  private Stream<Integer> streamRecordIds() {
    return IntStream.rangeClosed(1, MAX_COUNT)
        .mapToObj(slot -> NodeLease.GENERATION_RECORD_ID - nodeId * MAX_COUNT - slot);
  }
}
