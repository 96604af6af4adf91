package io.twofold.backup;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.Lease;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.snapshot.cut.ViewAddress;
import io.twofold.topology.metadata.CatalogCodec;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers a backup's requests from sorted maps, two entries to a page. */
final class FakeCluster implements UnaryOperator<byte[]> {
  static final ShardCounts SHARD_COUNTS = new ShardCounts(2, 3, 2);
  private static final int PAGE_ENTRIES = 2;

  final Set<ShardId> openViews = new HashSet<>();
  final Set<ShardId> renewedViews = new HashSet<>();
  Catalog catalog = Catalog.EMPTY;
  int clusterVersion = 6;
  @Nullable ShardId failingShard;
  private final Map<ShardId, NavigableMap<byte[], byte[]>> shards = new TreeMap<>();

  FakeCluster() {
    ShardMap.createFounding(SHARD_COUNTS)
        .listAllShards()
        .forEach(shard -> shards.put(shard, new TreeMap<>(Arrays::compareUnsigned)));
    shards.remove(ShardId.METADATA);
  }

  void put(ShardId shard, byte[] key, byte[] value) {
    shards.get(shard).put(key, value);
  }

  @Override
  public byte[] apply(byte[] message) {
    return switch (DriverRequest.decode(new ByteReader(message))) {
      case DriverRequest.TakeCut _ -> {
        openViews.addAll(shards.keySet());
        List<ViewAddress> views =
            shards.keySet().stream().map(shard -> new ViewAddress(shard, 0)).toList();
        Cut cut = new Cut(1, new Lease(1, 1, true), 1_000, catalog.version(), views, null);
        yield new ByteWriter()
            .writeRaw(cut.toBytes())
            .writeString("history")
            .writeBoolean(false)
            .writeVarint(clusterVersion)
            .toByteArray();
      }
      case DriverRequest.Call call -> answer(call.view().shard(), call.request()).toBytes();
      case DriverRequest.Broadcast broadcast -> {
        broadcast.views().forEach(view -> answer(view.shard(), broadcast.request()));
        yield new byte[0];
      }
      default -> throw new AssertionError("a backup only reads");
    };
  }

  private ShardResponse answer(ShardId shard, ShardRequest request) {
    if (request.kind() == ShardRequest.Kind.CLOSE) {
      openViews.remove(shard);
    } else if (request.kind() == ShardRequest.Kind.RENEW) {
      renewedViews.add(shard);
    }
    if (shard.equals(failingShard) || !openViews.contains(shard)) {
      return ShardResponse.ofFailure(
          ShardResponse.createError(ErrorCode.SNAPSHOT_LOST, shard, "the view is closed"));
    }
    if (request.kind() != ShardRequest.Kind.READ) {
      return ShardResponse.ofSuccess(writer -> CatalogCodec.encode(catalog, writer));
    }
    ByteReader bounds = new ByteReader(request.body());
    Map<byte[], byte[]> range = shards.get(shard).subMap(bounds.readBytes(), bounds.readBytes());
    List<ReplicatedStore.Entry> entries =
        range.entrySet().stream()
            .map(entry -> new ReplicatedStore.Entry(entry.getKey(), entry.getValue()))
            .toList();
    return ShardResponse.ofSuccess(
        ScanPage.merge(List.of(new ScanPage(entries, null)), PAGE_ENTRIES, false));
  }
}
