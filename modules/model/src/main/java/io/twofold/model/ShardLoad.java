package io.twofold.model;

/**
 * The size and load of a shard, as its leader reports them.
 *
 * @param sizeBytes the size of one replica's files, without its recent writes
 * @param writeBytesPerSecond the uncompressed rate of its log, averaged over about ten seconds
 * @param isSplitAdvised whether either is so high that the shard should be split
 */
public record ShardLoad(long sizeBytes, long writeBytesPerSecond, boolean isSplitAdvised) {
  /** That of a shard without a leader. */
  public static final ShardLoad UNKNOWN = new ShardLoad(0, 0, false);
}
