package io.twofold.coordinator.outcome;

import java.util.Arrays;

/**
 * The forms of a request's fingerprint (R15), which their lengths tell apart.
 *
 * <ul>
 *   <li>Up to cluster version 6: the <em>weak hash</em>, XXH3-128.
 *   <li>In a request of a later version: the weak hash and the <em>strong hash</em>, the first half
 *       of a SHA-256. So it can be compared with an outcome of any version.
 *   <li>In its outcome: 4 bytes of the weak hash, and the strong hash. Only a gateway that has yet
 *       to learn of the version relies on those 4 bytes.
 * </ul>
 *
 * <p>Shorter arrays are markers, and match only themselves.
 */
public final class Fingerprints {
  private static final int HASH_BYTES = 16;
  private static final int STORED_WEAK_BYTES = 4;

  private Fingerprints() {}

  /** Returns the form of a request. */
  public static byte[] joinHashes(byte[] weakHash, byte[] sha256) {
    return joinHashes(weakHash, HASH_BYTES, sha256, 0);
  }

  /** Returns the form of an outcome. */
  public static byte[] toStored(byte[] fingerprint) {
    return fingerprint.length == 2 * HASH_BYTES
        ? joinHashes(fingerprint, STORED_WEAK_BYTES, fingerprint, HASH_BYTES)
        : fingerprint;
  }

  /** Returns a request's form that matches no outcome with only a weak hash. */
  public static byte[] clearWeakHash(byte[] fingerprint) {
    byte[] cleared = fingerprint.clone();
    Arrays.fill(cleared, 0, HASH_BYTES, (byte) 0);
    return cleared;
  }

  public static boolean hasStrongHash(byte[] fingerprint) {
    return fingerprint.length > HASH_BYTES;
  }

  /** Compares the strong hashes if both have one, and otherwise the weak ones. */
  public static boolean areEqual(byte[] first, byte[] second) {
    if (first.length < HASH_BYTES || second.length < HASH_BYTES) {
      return Arrays.equals(first, second);
    }
    if (hasStrongHash(first) && hasStrongHash(second)) {
      return Arrays.equals(
          first,
          first.length - HASH_BYTES,
          first.length,
          second,
          second.length - HASH_BYTES,
          second.length);
    }
    int length = Math.min(countWeakBytes(first), countWeakBytes(second));
    return Arrays.equals(first, 0, length, second, 0, length);
  }

  /** Returns 32 bits of the strongest hash in a request's fingerprint. */
  static int computeDigest(byte[] fingerprint) {
    return Arrays.hashCode(
        Arrays.copyOfRange(
            fingerprint, Math.max(0, fingerprint.length - HASH_BYTES), fingerprint.length));
  }

  /** Returns whether {@code digest} is that of a request's fingerprint at any cluster version. */
  static boolean hasDigest(byte[] fingerprint, int digest) {
    return digest == computeDigest(fingerprint)
        || (hasStrongHash(fingerprint)
            && digest == computeDigest(Arrays.copyOf(fingerprint, HASH_BYTES)));
  }

  private static int countWeakBytes(byte[] fingerprint) {
    return fingerprint.length == HASH_BYTES ? HASH_BYTES : fingerprint.length - HASH_BYTES;
  }

  private static byte[] joinHashes(byte[] weak, int weakLength, byte[] strong, int strongOffset) {
    byte[] joined = Arrays.copyOf(weak, weakLength + HASH_BYTES);
    System.arraycopy(strong, strongOffset, joined, weakLength, HASH_BYTES);
    return joined;
  }
}
