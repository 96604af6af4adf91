package io.twofold.runtime;

/** The heap that an array occupies. G1 gives whole regions to one of over half a region. */
public final class HeapFootprint {
  /** The region size of heaps up to 2 GiB. */
  private static final int REGION_BYTES = 1 << 20;

  /** A longer array wastes under an eighth, and counts exactly, as the size limits assume. */
  private static final int MAX_ROUNDED_BYTES = 8 * REGION_BYTES;

  /** Covers the array's header and the spare capacity of a {@link ByteWriter}. */
  private static final int OVERHEAD_BYTES = 512;

  /** The longest array that occupies one region. */
  public static final int MAX_SINGLE_REGION_BYTES = REGION_BYTES - OVERHEAD_BYTES;

  private HeapFootprint() {}

  public static long estimateBytes(long arrayBytes) {
    long objectBytes = arrayBytes + OVERHEAD_BYTES;
    return objectBytes <= REGION_BYTES / 2 || arrayBytes > MAX_ROUNDED_BYTES
        ? arrayBytes
        : Math.ceilDiv(objectBytes, REGION_BYTES) * REGION_BYTES;
  }
}
