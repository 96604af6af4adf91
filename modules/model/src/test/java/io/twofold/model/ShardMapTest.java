package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.model.ShardMap.SlotRange;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static final ShardId FIRST_ROW_SHARD = ShardId.of(Role.ROW, 0);
  private final Random random = new Random(1);

  @Test
  void foundingTableLocatesEverySlotAsStoredDataRequires() {
    IntStream counts = IntStream.concat(IntStream.rangeClosed(1, 256), random.ints(200, 257, 4096));
    for (int count : IntStream.concat(counts, IntStream.of(4095, 4096)).toArray()) {
      SlotTable table = SlotTable.createFounding(Role.ROW, count);
      IntStream wrongSlots =
          IntStream.range(0, 65_536)
              .filter(slot -> table.locateSlot(slot).index() != slot * count / 65_536);
      assertThat(wrongSlots).as("%d shards", count).isEmpty();
    }
  }

  @Test
  void foundingMapLocatesKeysServersAndPartitionsAsStoredDataRequires() {
    for (int round = 0; round < 200; round++) {
      int[] drawn = random.ints(3, 1, 4097).toArray();
      ShardCounts counts = new ShardCounts(drawn[0], drawn[1], drawn[2]);
      ShardMap map = ShardMap.createFounding(counts);
      for (int divisor = 1; divisor <= 50; divisor++) {
        String id = "é-" + random.nextLong();
        byte[] padded = ("<" + id + ">").getBytes(UTF_8);
        for (Role role : Role.values()) {
          ShardId expected = new ShardId(role, computeSlot(id) * counts.getCount(role) / 65_536);
          assertThat(map.locateKey(role, padded, 1, padded.length - 2)).isEqualTo(expected);
          assertThat(map.getServerIndex(expected, divisor)).isEqualTo(expected.index() % divisor);
        }
        ShardId coordinator = map.locateId(id);
        assertThat(coordinator.index()).isEqualTo(computeSlot(id) * counts.coordinator() / 65_536);
        assertThat(map.getFeedPartition(coordinator, divisor))
            .isEqualTo(coordinator.index() % divisor);
      }
    }
  }

  @Test
  void splitMovesOnlyTheUpperHalfAndKeepsServersAndFeedPartitions() {
    for (int count = 1; count <= 20; count++) {
      ShardMap founding = ShardMap.createFounding(new ShardCounts(count, 1, 1));
      ShardMap map = founding;
      for (int version = 1; version <= 10; version++) {
        List<ShardId> shards = map.listShards(Role.COORDINATOR);
        ShardId parent = shards.get(random.nextInt(shards.size()));
        ShardMap next = map.withSplit(parent, version);
        SlotRange range = map.getSlotRange(parent);
        SlotRange upper = next.getSlotRange(ShardId.of(Role.COORDINATOR, shards.size()));

        assertThat(next.getVersion()).isEqualTo(version);
        assertThat(upper.end()).isEqualTo(range.end());
        assertThat(2 * upper.start() - range.start() - range.end()).isBetween(-1, 1);
        for (ShardId shard : shards) {
          assertThat(next.getSlotRange(shard))
              .isEqualTo(
                  shard.equals(parent)
                      ? new SlotRange(range.start(), upper.start())
                      : map.getSlotRange(shard));
        }
        map = next;
      }
      for (int index = 0; index < 500; index++) {
        String id = "id-" + random.nextLong();
        ShardId shard = map.locateId(id);
        SlotRange range = map.getSlotRange(shard);
        ShardId ancestor = founding.locateId(id);
        assertThat(computeSlot(id)).isBetween(range.start(), range.end() - 1);
        assertThat(map.getFoundingAncestor(shard)).isEqualTo(ancestor);
        assertThat(map.getServerIndex(shard, 3)).isEqualTo(ancestor.index() % 3);
        assertThat(map.getFeedPartition(shard, 2)).isEqualTo(ancestor.index() % 2);
      }
    }
  }

  @Test
  void impossibleSplitIsRefused() {
    ShardMap map = ShardMap.createFounding(new ShardCounts(1, 1, ShardId.MAX_SHARDS_PER_ROLE));
    for (int splitCount = 0; splitCount < 16; splitCount++) {
      map = map.withSplit(FIRST_ROW_SHARD, splitCount + 1);
    }
    ShardMap last = map;
    assertThat(last.getSlotRange(FIRST_ROW_SHARD)).isEqualTo(new SlotRange(0, 1));
    for (ShardId parent :
        List.of(
            FIRST_ROW_SHARD,
            ShardId.METADATA,
            ShardId.of(Role.COORDINATOR, 1),
            ShardId.of(Role.DOCUMENT, 0))) {
      assertThatIllegalArgumentException().isThrownBy(() -> last.withSplit(parent, 17));
    }
  }

  @Test
  void catalogKeepsItsMapThroughChanges() {
    ShardMap founding = ShardMap.createFounding(new ShardCounts(1, 1, 1));
    ShardMap changed = founding.withSplit(FIRST_ROW_SHARD, 1);
    Catalog catalog =
        Catalog.EMPTY
            .withShardMap(changed)
            .withFeedId(1)
            .apply(new SchemaChange.CreateCollection("trips"))
            .withRecordedChanges(2)
            .withoutDetachments()
            .withVersion(9);

    assertThat(Catalog.EMPTY.getShardMap(founding)).isEqualTo(founding);
    assertThat(catalog.getShardMap(founding)).isEqualTo(changed).isNotEqualTo(founding);
  }

  private static int computeSlot(String id) {
    return (int) (Hashing.xxh3_64().hashBytesToLong(id.getBytes(UTF_8)) & 0xFFFF);
  }
}
