package io.twofold.transaction.lock;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the deadlock probes of a lock table. */
@FunctionalInterface
public interface ProbeStarter {
  /**
   * Starts a probe at {@code blockers}, the holders of one key.
   *
   * @param wait the new wait that causes the probe, or null if the probe is for all waiters
   */
  void startProbe(@Nullable LockWait wait, List<Blocker> blockers);
}
