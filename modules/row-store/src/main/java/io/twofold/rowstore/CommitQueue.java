package io.twofold.rowstore;

import io.twofold.replication.ReplicatedStore;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Paces commits by the log. The commit of an add logs its whole row, so the size of the prepares
 * does not bound that of the commits that arrive together.
 *
 * <p>A queued commit keeps its locks and its prepare record, and is not acknowledged. So it equals
 * one whose message is still in flight, and the next leader is sent it again.
 */
final class CommitQueue {
  private final ReplicatedStore store;
  private final Consumer<RowBranch> committer;

  /** While it is not empty, one call of {@link #drainQueue} is pending or running. */
  private final ArrayDeque<RowBranch> branches = new ArrayDeque<>();

  private boolean isCongested;

  /** {@code committer} makes all writes of one commit. */
  CommitQueue(ReplicatedStore store, Consumer<RowBranch> committer) {
    this.store = store;
    this.committer = committer;
  }

  /** Commits {@code branch} at once, unless the store has a write backlog. */
  void submitCommit(RowBranch branch) {
    if (branches.isEmpty() && !store.hasWriteBacklog()) {
      committer.accept(branch);
      return;
    }
    branches.add(branch);
    if (branches.size() == 1) {
      store.whenDurable(this::drainQueue);
    }
  }

  /** Returns whether commits have waited for more than one round of replication. */
  boolean isCongested() {
    return isCongested;
  }

  private void drainQueue() {
    while (!branches.isEmpty() && !store.hasWriteBacklog()) {
      committer.accept(branches.getFirst());
      branches.removeFirst();
    }
    isCongested = !branches.isEmpty();
    if (isCongested) {
      store.whenDurable(this::drainQueue);
    }
  }
}
