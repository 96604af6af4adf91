package io.twofold.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * A reader's position: it has all entries up to ({@code stamp}, {@code shardIndex}) of the
 * coordinator shards whose index modulo {@code partitionCount} is {@code partition}.
 */
public record FeedCursor(
    long feedId, long stamp, int shardIndex, int partition, int partitionCount) {
  static final int ALL_SHARDS = 0xFFFF;

  private static final Pattern FORMAT = Pattern.compile("f[0-9a-f]{52}");

  /** Returns the cursor of the whole feed above {@code stamp}. */
  public static FeedCursor ofStamp(long feedId, long stamp) {
    return new FeedCursor(feedId, stamp, ALL_SHARDS, 0, 1);
  }

  static FeedCursor parse(String text) {
    if (FORMAT.matcher(text).matches()) {
      FeedCursor cursor =
          new FeedCursor(
              HexFormat.fromHexDigitsToLong(text, 1, 17),
              HexFormat.fromHexDigitsToLong(text, 17, 33),
              HexFormat.fromHexDigits(text, 33, 37),
              HexFormat.fromHexDigits(text, 37, 41),
              HexFormat.fromHexDigits(text, 41, 45));
      if (cursor.format().equals(text) && cursor.stamp > 0) {
        return cursor;
      }
    }
    throw createMalformedError();
  }

  static TwofoldException createMalformedError() {
    return TwofoldException.invalid(
        ErrorCode.MALFORMED, "cursor is not one that the feed returned");
  }

  /** The text ends with a checksum, since a damaged stamp would skip transactions. */
  public String format() {
    String fields =
        "f%016x%016x%04x%04x%04x".formatted(feedId, stamp, shardIndex, partition, partitionCount);
    CRC32 checksum = new CRC32();
    checksum.update(fields.getBytes(UTF_8));
    return fields + HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  /** Returns the stamp up to which the reader has a shard's entries. */
  long getReadStamp(ShardId shard) {
    return shard.index() <= shardIndex ? stamp : stamp - 1;
  }

  FeedCursor advanceTo(long newStamp, int newShardIndex) {
    return newStamp < stamp
        ? this
        : new FeedCursor(feedId, newStamp, newShardIndex, partition, partitionCount);
  }

  /** Applies a request's partition, or throws an INVALID {@link TwofoldException}. */
  FeedCursor narrowTo(int newPartition, int newCount) {
    if ((newPartition == 0 && newCount == 0)
        || (newPartition == partition && newCount == partitionCount)) {
      return this;
    }
    if (partitionCount != 1) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "cursor belongs to partition " + partition + " of " + partitionCount);
    }
    return new FeedCursor(feedId, stamp, shardIndex, newPartition, newCount);
  }

  /** Returns the shards of the partition, or throws an INVALID {@link TwofoldException}. */
  List<ShardId> selectShards(List<ShardId> shards) {
    if (partition < 0 || partition >= partitionCount || partitionCount > shards.size()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "partition is %d and partition_count is %d, expected 0 <= partition < partition_count <= %d"
              .formatted(partition, partitionCount, shards.size()));
    }
    return shards.stream().filter(shard -> shard.index() % partitionCount == partition).toList();
  }
}
