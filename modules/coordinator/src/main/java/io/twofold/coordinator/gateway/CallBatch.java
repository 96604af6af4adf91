package io.twofold.coordinator.gateway;

import java.util.ArrayList;
import java.util.List;

/**
 * One-shot transactions that are bound and routed, and reach each coordinator shard as one list.
 * One thread at a time uses it.
 */
public final class CallBatch {
  /** A leader on this node, or the way to the leaders on other nodes. Thread-safe. */
  interface Destination {
    /** {@code calls} is not empty, and does not change afterwards. */
    void submitAll(List<RoutedCall> calls);
  }

  /** The two lists have one element for each destination, of which a node has few. */
  private final List<Destination> destinations = new ArrayList<>();

  private final List<List<RoutedCall>> callLists = new ArrayList<>();
  private int size;

  public int size() {
    return size;
  }

  void add(Destination destination, RoutedCall call) {
    getCalls(destination).add(call);
    size++;
  }

  /** Moves all calls to {@code target}. */
  void moveTo(CallBatch target) {
    for (int index = 0; index < destinations.size(); index++) {
      target.getCalls(destinations.get(index)).addAll(callLists.get(index));
    }
    target.size += size;
    clear();
  }

  /** Passes all calls to their destinations. */
  void submit() {
    for (int index = 0; index < destinations.size(); index++) {
      destinations.get(index).submitAll(callLists.get(index));
    }
    clear();
  }

  private List<RoutedCall> getCalls(Destination destination) {
    int index = destinations.indexOf(destination);
    if (index < 0) {
      index = destinations.size();
      destinations.add(destination);
      callLists.add(new ArrayList<>());
    }
    return callLists.get(index);
  }

  private void clear() {
    destinations.clear();
    callLists.clear();
    size = 0;
  }
}
