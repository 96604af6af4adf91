package io.twofold.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One Raft group, such as {@code row-3}. */
public record ShardId(Role role, int index) implements Comparable<ShardId> {
  public static final int MAX_SHARDS_PER_ROLE = 1 << 12;
  public static final int CODE_BITS = 14;
  public static final ShardId METADATA = new ShardId(Role.METADATA, 0);
  private static final Pattern NAME = Pattern.compile("([a-z]+)-([0-9]{1,4})");
  private static final ShardId[] BY_CODE =
      IntStream.range(0, 1 << CODE_BITS)
          .mapToObj(code -> new ShardId(Role.values()[code & 3], code >>> 2))
          .toArray(ShardId[]::new);

  /**
   * Returns a shared instance, which is more likely to be in the processor's cache than a new one.
   */
  public static ShardId of(Role role, int index) {
    return fromCode(index << 2 | role.ordinal());
  }

  /** Parses a name such as {@code row-3}, or throws an INVALID {@link TwofoldException}. */
  public static ShardId parse(String name) {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "shard is not a name such as row-3");
    }
    return new ShardId(Role.parse(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  public static ShardId fromCode(int code) {
    return BY_CODE[code];
  }

  /** Returns a dense, unique, non-negative integer of at most {@link #CODE_BITS} bits. */
  public int code() {
    return index << 2 | role.ordinal();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof ShardId shard && index == shard.index && role == shard.role);
  }

  /** Returns the code, because an enum's hash differs between runs of a simulation. */
  @Override
  public int hashCode() {
    return code();
  }

  @Override
  public int compareTo(ShardId other) {
    return role != other.role ? role.compareTo(other.role) : Integer.compare(index, other.index);
  }

  @Override
  public String toString() {
    return role.getLabel() + "-" + index;
  }
}
