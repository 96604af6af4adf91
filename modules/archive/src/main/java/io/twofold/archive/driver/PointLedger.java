package io.twofold.archive.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.format.RestorePoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Records each point in the metadata shard before it is published, so that a cluster can tell an
 * archive that it has written from one that a later state of its disks has (B9). Results arrive on
 * {@code loop}, and never after the leadership of {@code store} has ended.
 */
public record PointLedger(ReplicatedStore store, EventLoop loop) {
  /** Follows the keyspaces of {@code MetadataService}. */
  private static final byte KEYSPACE = 13;

  /**
   * The record of one archive.
   *
   * @param lastNumber this cluster has published no point with a higher number
   * @param publishedTimeMs the time of the last point but one, or 0
   * @param incarnations those of the metadata shard's replicas, which had confirmed the archive
   */
  record Entry(long lastNumber, long publishedTimeMs, List<Long> incarnations) {
    static final Entry NONE = new Entry(0, 0, List.of());

    /** Returns whether this cluster may have written {@code point}, or that predates the ledger. */
    boolean covers(@Nullable RestorePoint point) {
      return point == null || !point.hasRun() || point.number() <= lastNumber;
    }

    static Entry decode(ByteReader reader) {
      return new Entry(
          reader.readVarint(), reader.readVarint(), reader.readList(ByteReader::readLong));
    }

    void encode(ByteWriter writer) {
      writer
          .writeVarint(lastNumber)
          .writeVarint(publishedTimeMs)
          .writeList(incarnations, (number, output) -> output.writeLong(number));
    }
  }

  /** Returns an entry that covers every point which this cluster had published at the call. */
  CompletableFuture<Entry> readEntry(ArchiveTarget target) {
    CompletableFuture<Entry> result = new CompletableFuture<>();
    store
        .loop()
        .execute(
            () ->
                store.get(
                    encodeKey(target),
                    value -> {
                      Entry entry = decodeEntry(value);
                      store.confirmLeadership(() -> loop.execute(() -> result.complete(entry)));
                    }));
    return result;
  }

  CompletableFuture<?> writeEntry(
      ArchiveTarget target, long number, long publishedTimeMs, List<Integer> replicaNodeIds) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    store
        .loop()
        .execute(
            () -> {
              store.get(
                  encodeKey(target),
                  stored -> {
                    // An older copy of the archive has the same id, and lower numbers.
                    long lastNumber = Math.max(number, decodeEntry(stored).lastNumber);
                    ByteWriter value = new ByteWriter();
                    new Entry(lastNumber, publishedTimeMs, listIncarnations(replicaNodeIds))
                        .encode(value);
                    store.put(encodeKey(target), value.toByteArray());
                    store.whenDurable(() -> loop.execute(() -> result.complete(true)));
                  });
            });
    return result;
  }

  /**
   * Returns whether one of {@code replicaNodeIds} has provably kept its disk since the last
   * recorded point. Then the cluster has lost nothing, and a divergence comes from a copy (B10).
   */
  CompletableFuture<Boolean> hasCurrentReplica(ArchiveTarget target, List<Integer> replicaNodeIds) {
    return readEntry(target)
        .thenApplyAsync(
            entry -> !Collections.disjoint(entry.incarnations, listIncarnations(replicaNodeIds)),
            store.loop())
        .thenApplyAsync(Function.identity(), loop);
  }

  private List<Long> listIncarnations(List<Integer> nodeIds) {
    return nodeIds.stream().map(store::getIncarnation).filter(number -> number != 0).toList();
  }

  private static Entry decodeEntry(byte @Nullable [] value) {
    return value == null ? Entry.NONE : Entry.decode(new ByteReader(value));
  }

  private static byte[] encodeKey(ArchiveTarget target) {
    return new ByteWriter()
        .writeByte(KEYSPACE)
        .writeRaw(target.archiveId().getBytes(UTF_8))
        .toByteArray();
  }
}
