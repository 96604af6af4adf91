package io.twofold.rowstore;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Paces the prepares of adds to large rows by their commits. Such a prepare is small, but its
 * commit logs the whole rows, and keeps its locks until then. Without this queue, adds would be
 * acknowledged faster than they are applied.
 */
final class LargeAddQueue {
  /** So many adds are always admitted, which overlaps their prepares with earlier commits. */
  private static final int MIN_ADMITTED_COUNT = 8;

  /**
   * An add that stays undecided for this long no longer counts until its commit arrives. It may be
   * in doubt, or wait in this queue on another shard.
   */
  private static final int DECISION_TIMEOUT_MS = 250;

  private record Admission(int byteCount, @Nullable Cancellable timeout) {}

  private final EventLoop loop;
  private final long maxAdmittedBytes;
  private final Consumer<RowBranch> preparer;
  private final SequencedSet<RowBranch> waiters = new LinkedHashSet<>();
  private final Map<RowBranch, Admission> admissions = new HashMap<>();
  private long admittedBytes;

  LargeAddQueue(EventLoop loop, long maxAdmittedBytes, Consumer<RowBranch> preparer) {
    this.loop = loop;
    this.maxAdmittedBytes = maxAdmittedBytes;
    this.preparer = preparer;
  }

  /** Passes {@code branch} to the preparer, at once or after the commits of earlier adds. */
  void submitPrepare(RowBranch branch) {
    waiters.add(branch);
    admitWaiters();
  }

  /** Counts {@code branch} until it ends, however long its commit waits for the log. */
  void recordCommit(RowBranch branch) {
    addAdmission(branch, null);
  }

  /** Forgets a branch that has ended, or that is still undecided. */
  void removeBranch(RowBranch branch) {
    waiters.remove(branch);
    removeAdmission(branch);
    if (!waiters.isEmpty()) {
      loop.execute(this::admitWaiters);
    }
  }

  private void admitWaiters() {
    while (!waiters.isEmpty()
        && (admissions.size() < MIN_ADMITTED_COUNT || admittedBytes < maxAdmittedBytes)) {
      RowBranch branch = waiters.removeFirst();
      addAdmission(branch, loop.schedule(DECISION_TIMEOUT_MS, () -> removeBranch(branch)));
      preparer.accept(branch);
    }
  }

  private void addAdmission(RowBranch branch, @Nullable Cancellable timeout) {
    removeAdmission(branch);
    admissions.put(branch, new Admission(branch.writtenBytes, timeout));
    admittedBytes += branch.writtenBytes;
  }

  private void removeAdmission(RowBranch branch) {
    Admission admission = admissions.remove(branch);
    if (admission != null) {
      admittedBytes -= admission.byteCount;
      if (admission.timeout != null) {
        admission.timeout.cancel();
      }
    }
  }
}
