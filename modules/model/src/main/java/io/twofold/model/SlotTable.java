package io.twofold.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shards of one role by slot. The slots are divided evenly into buckets, one for each founding
 * shard, and the buckets double only when a split needs it. So the table takes a few cache lines,
 * where an entry for each slot would take thousands. Immutable.
 */
final class SlotTable {
  private final ShardId[] shardsByBucket;
  private final List<ShardId> shards;
  private final int[] firstBuckets;
  private final int[] bucketCounts;
  private final int foundingCount;

  private SlotTable(ShardId[] shardsByBucket, List<ShardId> shards, int foundingCount) {
    this.shardsByBucket = shardsByBucket;
    this.foundingCount = foundingCount;
    this.shards = List.copyOf(shards);
    firstBuckets = new int[shards.size()];
    bucketCounts = new int[shards.size()];
    for (int bucket = shardsByBucket.length - 1; bucket >= 0; bucket--) {
      firstBuckets[shardsByBucket[bucket].index()] = bucket;
      bucketCounts[shardsByBucket[bucket].index()]++;
    }
  }

  static SlotTable createFounding(Role role, int shardCount) {
    List<ShardId> shards =
        IntStream.range(0, shardCount).mapToObj(index -> ShardId.of(role, index)).toList();
    return new SlotTable(shards.toArray(ShardId[]::new), shards, shardCount);
  }

  List<ShardId> listShards() {
    return shards;
  }

  ShardId locateSlot(int slot) {
    return shardsByBucket[(int) ((long) slot * shardsByBucket.length / ShardMap.SLOT_COUNT)];
  }

  ShardMap.SlotRange getSlotRange(int shardIndex) {
    int firstBucket = firstBuckets[shardIndex];
    return new ShardMap.SlotRange(
        computeFirstSlot(firstBucket), computeFirstSlot(firstBucket + bucketCounts[shardIndex]));
  }

  int getAncestorIndex(int shardIndex) {
    return firstBuckets[shardIndex] / (shardsByBucket.length / foundingCount);
  }

  SlotTable withSplit(ShardId parent) {
    int scale = bucketCounts[parent.index()] == 1 ? 2 : 1;
    int newLength = scale * shardsByBucket.length;
    if (newLength > ShardMap.SLOT_COUNT) {
      throw new IllegalArgumentException("shard " + parent + " has too few slots for a split");
    }
    ShardId[] buckets = new ShardId[newLength];
    Arrays.setAll(buckets, bucket -> shardsByBucket[bucket / scale]);
    int firstBucket = scale * firstBuckets[parent.index()];
    int bucketCount = scale * bucketCounts[parent.index()];
    ShardId child = ShardId.of(parent.role(), shards.size());
    Arrays.fill(buckets, firstBucket + bucketCount / 2, firstBucket + bucketCount, child);
    List<ShardId> newShards = new ArrayList<>(shards);
    newShards.add(child);
    return new SlotTable(buckets, newShards, foundingCount);
  }

  private int computeFirstSlot(int bucket) {
    long bucketCount = shardsByBucket.length;
    return (int) (((long) bucket * ShardMap.SLOT_COUNT + bucketCount - 1) / bucketCount);
  }
}
