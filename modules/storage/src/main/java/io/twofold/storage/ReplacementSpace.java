package io.twofold.storage;

import org.jspecify.annotations.Nullable;

/**
 * Shares one disk among an engine's concurrent replacements. Together they use the node's headroom,
 * and one at a time may also use the compaction workspace. Thread-safe.
 */
final class ReplacementSpace {
  /** By how much all replacements so far have grown the disk's contents. */
  private long totalGrowthBytes;

  private @Nullable Reservation workspaceOwner;

  /** See {@link Database#beginReplacement}. */
  synchronized Reservation beginReservation(long replacedBytes, long maxGrowthBytes)
      throws DiskFullException {
    Reservation reservation = new Reservation(replacedBytes, maxGrowthBytes);
    if (maxGrowthBytes == 0 && !reservation.tryAcquireWorkspace()) {
      throw new DiskFullException("another replacement uses the compaction workspace");
    }
    return reservation;
  }

  /** The space of one replacement. */
  final class Reservation {
    private final long initialGrowthBytes = totalGrowthBytes;
    private final long replacedBytes;
    private final long maxGrowthBytes;
    private long reservedBytes;

    private Reservation(long replacedBytes, long maxGrowthBytes) {
      this.replacedBytes = replacedBytes;
      this.maxGrowthBytes = maxGrowthBytes;
    }

    /** A failure releases the reservation at once, so that the other replacements can finish. */
    void reserveBytes(int byteCount) throws DiskFullException {
      synchronized (ReplacementSpace.this) {
        reservedBytes += byteCount;
        totalGrowthBytes += byteCount;
        long excessBytes =
            Math.max(reservedBytes, totalGrowthBytes - initialGrowthBytes) - maxGrowthBytes;
        if (excessBytes > replacedBytes || (excessBytes > 0 && !tryAcquireWorkspace())) {
          releaseBytes();
          throw new DiskFullException(
              "the replacements in progress exceed the headroom of %d bytes"
                  .formatted(maxGrowthBytes));
        }
      }
    }

    /** Records that the new files stay, and that the replaced ones are deleted. */
    void commitBytes() {
      synchronized (ReplacementSpace.this) {
        totalGrowthBytes -= replacedBytes;
        reservedBytes = 0;
      }
    }

    void releaseBytes() {
      synchronized (ReplacementSpace.this) {
        totalGrowthBytes -= reservedBytes;
        reservedBytes = 0;
        if (equals(workspaceOwner)) {
          workspaceOwner = null;
        }
      }
    }

    private boolean tryAcquireWorkspace() {
      if (workspaceOwner == null) {
        workspaceOwner = this;
      }
      return equals(workspaceOwner);
    }
  }
}
