package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the shards, and of the mapping of ids and keys to them. An id or a partition key
 * hashes to a slot, and each shard owns a contiguous range of its role's slots. The founding counts
 * and the sequence of splits determine a map. Immutable.
 */
public final class ShardMap {
  public static final int SLOT_COUNT = 1 << 16;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final ShardCounts foundingCounts;
  private final List<Split> splits;
  private final SlotTable[] tablesByRole;

  /** The slots from {@code start}, inclusive, to {@code end}, exclusive. */
  public record SlotRange(int start, int end) {}

  /** The division of {@code parent}, which took effect in {@code catalogVersion}. */
  public record Split(ShardId parent, long catalogVersion) {}

  private ShardMap(ShardCounts foundingCounts, List<Split> splits, SlotTable[] tablesByRole) {
    this.foundingCounts = foundingCounts;
    this.splits = splits;
    this.tablesByRole = tablesByRole;
  }

  /** Returns version 0, which divides each role's slots evenly, in the order of shard indexes. */
  public static ShardMap createFounding(ShardCounts counts) {
    return new ShardMap(
        counts,
        List.of(),
        Arrays.stream(Role.values())
            .map(role -> SlotTable.createFounding(role, counts.getCount(role)))
            .toArray(SlotTable[]::new));
  }

  /**
   * Returns the next version, in which a new shard with the role's next index has the upper half of
   * the slots of {@code parent}. Throws {@link IllegalArgumentException} if no such map exists.
   */
  public ShardMap withSplit(ShardId parent, long catalogVersion) {
    if (catalogVersion <= getVersion()) {
      throw new IllegalArgumentException(
          "catalogVersion is " + catalogVersion + ", expected more than " + getVersion());
    }
    Role role = parent.role();
    if (role == Role.METADATA || parent.index() >= getShardCount(role)) {
      throw new IllegalArgumentException("parent " + parent + " is not a data shard of " + this);
    }
    if (getShardCount(role) == ShardId.MAX_SHARDS_PER_ROLE) {
      throw new IllegalArgumentException(
          "role %s has the maximum of %d shards".formatted(role.getLabel(), getShardCount(role)));
    }
    SlotTable[] tables = tablesByRole.clone();
    tables[role.ordinal()] = getTable(role).withSplit(parent);
    return new ShardMap(
        foundingCounts,
        Stream.concat(splits.stream(), Stream.of(new Split(parent, catalogVersion))).toList(),
        tables);
  }

  /** Returns the catalog version of the last split, or 0. */
  public long getVersion() {
    return splits.isEmpty() ? 0 : splits.get(splits.size() - 1).catalogVersion;
  }

  public ShardCounts getFoundingCounts() {
    return foundingCounts;
  }

  /** Returns the splits since the founding, oldest first. */
  public List<Split> listSplits() {
    return splits;
  }

  /** The indexes of a role's shards are those from 0 to below this count. */
  public int getShardCount(Role role) {
    return listShards(role).size();
  }

  public List<ShardId> listShards(Role role) {
    return getTable(role).listShards();
  }

  public List<ShardId> listAllShards() {
    return Arrays.stream(Role.values()).flatMap(role -> listShards(role).stream()).toList();
  }

  /** Returns the number of row and document shards. */
  public int countParticipants() {
    return getShardCount(Role.ROW) + getShardCount(Role.DOCUMENT);
  }

  public SlotRange getSlotRange(ShardId shard) {
    return getTable(shard.role()).getSlotRange(shard.index());
  }

  /**
   * Returns whether {@code shard} had another slot range in {@code version}, which is that of a map
   * or of a catalog (R60).
   */
  public boolean isSplitAfter(ShardId shard, long version) {
    for (int index = splits.size() - 1;
        index >= 0 && splits.get(index).catalogVersion > version;
        index--) {
      if (splits.get(index).parent.equals(shard)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the version of the last split that made or divided {@code shard}, or 0. */
  public long getRangeVersion(ShardId shard) {
    long version = 0;
    int childIndex = foundingCounts.getCount(shard.role());
    for (Split split : splits) {
      if (split.parent.role() == shard.role()) {
        if (split.parent.equals(shard) || childIndex == shard.index()) {
          version = split.catalogVersion;
        }
        childIndex++;
      }
    }
    return version;
  }

  /** Returns whether only a split can have made {@code shard}, which this map need not have. */
  public boolean isChild(ShardId shard) {
    return shard.index() >= foundingCounts.getCount(shard.role());
  }

  /** Returns the shard that owned the slots of {@code shard} at the founding. */
  public ShardId getFoundingAncestor(ShardId shard) {
    return ShardId.of(shard.role(), getTable(shard.role()).getAncestorIndex(shard.index()));
  }

  /** Returns the index of the database server that holds a shard's data. No split changes it. */
  public int getServerIndex(ShardId shard, int serverCount) {
    return getFoundingAncestor(shard).index() % serverCount;
  }

  /** Returns the indexes of the shards of {@code role} whose data a database server holds. */
  public List<Integer> listShardIndexesOnServer(Role role, int serverIndex, int serverCount) {
    return listShards(role).stream()
        .filter(shard -> getServerIndex(shard, serverCount) == serverIndex)
        .map(ShardId::index)
        .toList();
  }

  /** Returns the feed partition of a coordinator shard. No split changes that of an id. */
  public int getFeedPartition(ShardId shard, int partitionCount) {
    return getFoundingAncestor(shard).index() % partitionCount;
  }

  /** Returns the coordinator shard that decides a transaction id. */
  public ShardId locateId(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return locateId(bytes, 0, bytes.length);
  }

  /** Like {@link #locateId(String)}, given the id's UTF-8. */
  public ShardId locateId(byte[] bytes, int offset, int length) {
    return locateKey(Role.COORDINATOR, bytes, offset, length);
  }

  /** Returns the shard of an encoded partition key. It allocates nothing. */
  public ShardId locateKey(Role role, byte[] key, int offset, int length) {
    return getTable(role).locateSlot(computeSlot(key, offset, length));
  }

  static int computeSlot(byte[] key, int offset, int length) {
    return (int) (HASHER.hashBytesToLong(key, offset, length) & (SLOT_COUNT - 1));
  }

  private SlotTable getTable(Role role) {
    return tablesByRole[role.ordinal()];
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShardMap map
        && foundingCounts.equals(map.foundingCounts)
        && splits.equals(map.splits);
  }

  @Override
  public int hashCode() {
    return Objects.hash(foundingCounts, splits);
  }

  @Override
  public String toString() {
    return "ShardMap[foundingCounts=" + foundingCounts + ", splits=" + splits + "]";
  }
}
