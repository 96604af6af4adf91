package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.function.IntPredicate;

/**
 * The other shards that prepare an attempt, as a {@code long}: a one bit, followed by up to four
 * shard codes. Only their logs can show that a coordinator shard has lost the attempt's commit.
 */
public final class OtherVoters {
  /** Any shard may be a voter: there are over four, or the cluster version is below 7. */
  public static final long UNKNOWN = 0;

  public static final long NONE = 1;

  private static final int CODE_MASK = (1 << ShardId.CODE_BITS) - 1;

  private OtherVoters() {}

  public static long addVoter(long voters, int shardCode) {
    return voters == UNKNOWN || Long.numberOfLeadingZeros(voters) <= ShardId.CODE_BITS
        ? UNKNOWN
        : voters << ShardId.CODE_BITS | shardCode;
  }

  /** Returns whether {@code voters} are known, and {@code predicate} accepts all of their codes. */
  public static boolean allMatch(long voters, IntPredicate predicate) {
    for (long rest = voters; rest != NONE; rest >>>= ShardId.CODE_BITS) {
      if (rest == UNKNOWN || !predicate.test((int) rest & CODE_MASK)) {
        return false;
      }
    }
    return true;
  }

  /** Ends a message or record. {@link #UNKNOWN} takes no byte, as in cluster version 6. */
  public static void encodeSuffix(long voters, ByteWriter writer) {
    if (voters != UNKNOWN) {
      writer.writeVarint(voters);
    }
  }

  public static long decodeSuffix(ByteReader reader) {
    return reader.hasRemaining() ? reader.readVarint() : UNKNOWN;
  }
}
