package io.twofold.coordinator.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TwofoldException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * A reader's position: it has all entries up to ({@code stamp}, {@code shardIndex}) of the
 * coordinator shards whose {@link ShardMap#getFeedPartition} is {@code partition}.
 *
 * @param epochDigest see {@link FeedState#computeEpochDigest}; the text omits it if it is 0
 */
public record FeedCursor(
    long feedId, long stamp, int shardIndex, int partition, int partitionCount, long epochDigest) {
  static final int ALL_SHARDS = 0xFFFF;

  private static final Pattern FORMAT = Pattern.compile("f[0-9a-f]{52}([0-9a-f]{16})?");

  /** Returns the cursor of the whole feed above {@code stamp}. */
  public static FeedCursor ofStamp(long feedId, long stamp, long epochDigest) {
    return new FeedCursor(feedId, stamp, ALL_SHARDS, 0, 1, epochDigest);
  }

  static FeedCursor parse(String text) {
    if (FORMAT.matcher(text).matches()) {
      FeedCursor cursor =
          new FeedCursor(
              HexFormat.fromHexDigitsToLong(text, 1, 17),
              HexFormat.fromHexDigitsToLong(text, 17, 33),
              HexFormat.fromHexDigits(text, 33, 37),
              HexFormat.fromHexDigits(text, 37, 41),
              HexFormat.fromHexDigits(text, 41, 45),
              HexFormat.fromHexDigitsToLong(text, 45, text.length() - 8));
      if (cursor.format().equals(text) && cursor.stamp > 0) {
        return cursor;
      }
    }
    throw TwofoldException.invalid(ErrorCode.MALFORMED, "cursor is not one that the feed returned");
  }

  /** Returns whether the page that has {@code cursor} ended before the latest commit. */
  public static boolean isPageTruncated(String cursor) {
    return parse(cursor).shardIndex != ALL_SHARDS;
  }

  /** The text ends with a checksum, since a damaged stamp would skip transactions. */
  public String format() {
    String fields =
        "f%016x%016x%04x%04x%04x".formatted(feedId, stamp, shardIndex, partition, partitionCount)
            + (epochDigest == 0 ? "" : HexFormat.of().toHexDigits(epochDigest));
    CRC32 checksum = new CRC32();
    checksum.update(fields.getBytes(UTF_8));
    return fields + HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  /** Returns the stamp up to which the reader has a shard's entries. */
  long getReadStamp(ShardId shard) {
    return shard.index() <= shardIndex ? stamp : stamp - 1;
  }

  /** {@code states} are those of the partition's shards, whose watermarks cover both stamps. */
  FeedCursor advanceTo(long newStamp, int newShardIndex, List<FeedState> states) {
    return newStamp < stamp
        ? advanceTo(stamp, shardIndex, states)
        : new FeedCursor(
            feedId,
            newStamp,
            newShardIndex,
            partition,
            partitionCount,
            FeedState.computeEpochDigest(states, newStamp));
  }

  /**
   * Applies a request's partition, or throws an INVALID {@link TwofoldException}. The digest stays
   * that of the old partition until {@link #advanceTo}.
   */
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
    return new FeedCursor(feedId, stamp, shardIndex, newPartition, newCount, epochDigest);
  }

  /** Returns the shards of the partition, or throws an INVALID {@link TwofoldException}. */
  List<ShardId> selectShards(ShardMap shardMap) {
    List<ShardId> shards = shardMap.listShards(Role.COORDINATOR);
    // A shard is in the partition of its founding ancestor (R68).
    int maxPartitionCount = shardMap.getFoundingCounts().coordinator();
    if (partition < 0 || partition >= partitionCount || partitionCount > maxPartitionCount) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "partition is %d and partition_count is %d, expected 0 <= partition < partition_count <= %d"
              .formatted(partition, partitionCount, maxPartitionCount));
    }
    return shards.stream()
        .filter(shard -> shardMap.getFeedPartition(shard, partitionCount) == partition)
        .toList();
  }
}
