package io.twofold.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Items that wait for their writes to be durable. Those of one Raft entry are handled together. */
public final class DurabilityQueue<T> {
  private final ReplicatedStore store;
  private final Consumer<List<T>> handler;
  private final Runnable groupCloser = this::closeGroup;
  private List<T> group = new ArrayList<>();

  public DurabilityQueue(ReplicatedStore store, Consumer<List<T>> handler) {
    this.store = store;
    this.handler = handler;
  }

  /** Adds an item whose writes the caller has just made. */
  public void add(T item) {
    List<T> items = group;
    items.add(item);
    if (items.size() == 1) {
      store.writeAtBatchEnd(groupCloser);
      store.whenDurable(() -> handler.accept(items));
    }
  }

  private void closeGroup() {
    group = new ArrayList<>(group.size() * 3 / 2);
  }
}
