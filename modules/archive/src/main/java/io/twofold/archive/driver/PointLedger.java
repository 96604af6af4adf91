package io.twofold.archive.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.archive.ArchiveTarget;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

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
   * @param publishedTimeMs the time of the point before that one, or 0
   */
  record Entry(long lastNumber, long publishedTimeMs) {
    static final Entry NONE = new Entry(0, 0);

    static Entry decode(ByteReader reader) {
      return new Entry(reader.readVarint(), reader.readVarint());
    }

    void encode(ByteWriter writer) {
      writer.writeVarint(lastNumber).writeVarint(publishedTimeMs);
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
                      Entry entry =
                          value == null ? Entry.NONE : Entry.decode(new ByteReader(value));
                      store.confirmLeadership(() -> loop.execute(() -> result.complete(entry)));
                    }));
    return result;
  }

  CompletableFuture<?> writeEntry(ArchiveTarget target, Entry entry) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    ByteWriter value = new ByteWriter();
    entry.encode(value);
    store
        .loop()
        .execute(
            () -> {
              store.put(encodeKey(target), value.toByteArray());
              store.whenDurable(() -> loop.execute(() -> result.complete(true)));
            });
    return result;
  }

  private static byte[] encodeKey(ArchiveTarget target) {
    return new ByteWriter()
        .writeByte(KEYSPACE)
        .writeRaw(target.archiveId().getBytes(UTF_8))
        .toByteArray();
  }
}
