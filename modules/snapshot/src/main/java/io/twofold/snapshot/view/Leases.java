package io.twofold.snapshot.view;

import io.twofold.snapshot.cut.Lease;
import java.util.HashMap;
import java.util.Map;

/** The leases on one view. A view pins memory and files, so that of a vanished client must end. */
final class Leases {
  /** Covers the time between a renewal and the reply from which the client counts its pause. */
  private static final long GRACE_MS = 250;

  private record Grant(Lease lease, long endMs) {}

  private final Map<Long, Grant> grants = new HashMap<>();

  void add(Lease lease, long nowMs) {
    grants.put(
        lease.id(),
        new Grant(lease, nowMs + lease.durationMs() + lease.getRenewalIntervalMs() + GRACE_MS));
  }

  /** Returns false if there is no such lease. */
  boolean renew(long leaseId, long nowMs) {
    Grant grant = grants.get(leaseId);
    if (grant != null) {
      add(grant.lease, nowMs);
    }
    return grant != null;
  }

  void remove(long leaseId) {
    grants.remove(leaseId);
  }

  /** Removes the expired leases, and if the view {@code isOverLimit} all but those of backups. */
  void removeEnded(long nowMs, boolean isOverLimit) {
    grants
        .values()
        .removeIf(grant -> grant.endMs <= nowMs || (isOverLimit && !grant.lease.isForBackup()));
  }

  boolean isEmpty() {
    return grants.isEmpty();
  }
}
