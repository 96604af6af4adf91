package io.twofold.topology.health;

import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.StoreName;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The sum of some shards' sweeps of one table or collection. See {@link ExpiryStatus}. */
public record ExpiryProgress(
    int storeId, int shardCount, long scannedCount, long deletedCount, long sweptUntilMs) {
  /** Returns the sums of {@code reports} by store id. */
  public static Map<Integer, ExpiryProgress> sumByStoreId(Stream<ExpiryProgress> reports) {
    return reports.collect(
        Collectors.toMap(
            ExpiryProgress::storeId, report -> report, ExpiryProgress::add, TreeMap::new));
  }

  private ExpiryProgress add(ExpiryProgress other) {
    return new ExpiryProgress(
        storeId,
        shardCount + other.shardCount,
        scannedCount + other.scannedCount,
        deletedCount + other.deletedCount,
        Math.min(sweptUntilMs, other.sweptUntilMs));
  }

  public ExpiryStatus toStatus(StoreName store, ExpiryPolicy policy, int expectedShardCount) {
    return new ExpiryStatus(
        store,
        policy,
        scannedCount,
        deletedCount,
        shardCount >= expectedShardCount ? sweptUntilMs : 0);
  }

  static ExpiryProgress decode(ByteReader reader) {
    return new ExpiryProgress(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  void encode(ByteWriter writer) {
    writer
        .writeVarint(storeId)
        .writeVarint(shardCount)
        .writeVarint(scannedCount)
        .writeVarint(deletedCount)
        .writeVarint(sweptUntilMs);
  }
}
