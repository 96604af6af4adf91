package io.twofold.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The number of shards of each role, and the mapping of ids and keys to them. */
public record ShardCounts(int coordinator, int row, int document) {
  private static final int SLOT_COUNT = 1 << 16;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  public int getCount(Role role) {
    return switch (role) {
      case COORDINATOR -> coordinator;
      case ROW -> row;
      case DOCUMENT -> document;
      case METADATA -> 1;
    };
  }

  public List<ShardId> listShards(Role role) {
    return IntStream.range(0, getCount(role)).mapToObj(index -> new ShardId(role, index)).toList();
  }

  public List<ShardId> listAllShards() {
    return Arrays.stream(Role.values()).flatMap(role -> listShards(role).stream()).toList();
  }

  /** Returns the coordinator shard that decides a transaction id. */
  public ShardId locateId(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return locateId(bytes, 0, bytes.length);
  }

  /** Like {@link #locateId(String)}, given the id's UTF-8. */
  public ShardId locateId(byte[] bytes, int offset, int length) {
    return locate(Role.COORDINATOR, bytes, offset, length);
  }

  /** Returns the shard of an encoded partition key: each shard owns a contiguous range of slots. */
  public ShardId locate(Role role, byte[] key, int offset, int length) {
    int slot = (int) (HASHER.hashBytesToLong(key, offset, length) & (SLOT_COUNT - 1));
    return ShardId.of(role, slot * getCount(role) / SLOT_COUNT);
  }
}
