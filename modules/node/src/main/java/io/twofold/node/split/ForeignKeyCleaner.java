package io.twofold.node.split;

import io.micrometer.core.instrument.Counter;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.ReplicaForks;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.Seal;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.Page;
import io.twofold.topology.Topology;
import io.twofold.topology.split.SplitAttempt;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Deletes the keys that a split has left in a leader's shard, at a limited rate and only once the
 * split has finished (R66). It logs its cursor, so that the next leader continues from there.
 */
final class ForeignKeyCleaner {
  private static final byte[] CURSOR_KEY = {Seal.KEYSPACE, 1};
  private static final int FORMAT_VERSION = 1;
  private static final InternalLimit PAGE_KEY_COUNT =
      new InternalLimit("cleaner_page_key_count", 512, 1);
  private static final int PAGE_BYTES = 512 << 10;
  private static final int PAGE_INTERVAL_MS = 25;
  private static final int IDLE_INTERVAL_MS = 500;

  private final ReplicatedStore store;
  private final ReplicaForks forks;
  private final Topology topology;
  private final KeyOwnership ownership;
  private final Counter deletionCounter;

  /** No split changes it within a term. */
  private final long rangeVersion;

  /** The lowest key that may be foreign. */
  private byte[] cursor = {};

  ForeignKeyCleaner(
      ReplicatedStore store, ReplicaForks forks, Topology topology, ClusterContext context) {
    this.store = store;
    this.forks = forks;
    this.topology = topology;
    this.ownership = new KeyOwnership(store.shard(), context);
    this.deletionCounter = context.meters().counter("twofold.split.deleted.keys");
    this.rangeVersion = context.getShardMap().getRangeVersion(store.shard());
  }

  void start() {
    if (rangeVersion > 0 && !topology.getEpoch().isSalvaged()) {
      store.get(
          CURSOR_KEY,
          value -> {
            if (value != null) {
              decodeCursor(new ByteReader(value));
            }
            scanPage();
          });
    }
  }

  private void decodeCursor(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "the cursor of a split's cleanup has format version "
              + formatVersion
              + ", expected "
              + FORMAT_VERSION);
    }
    if (reader.readVarint() == rangeVersion) {
      cursor = reader.readBytes();
    }
  }

  private void scanPage() {
    Optional<KeyRange> remaining =
        ownership.listKeyspacesToClean().stream()
            .map(
                keyspace ->
                    KeyRange.ofKeyspace(keyspace)
                        .intersect(new KeyRange(cursor, KeyRange.USER_KEYS.to())))
            .filter(range -> !range.isEmpty())
            .findFirst();
    if (remaining.isEmpty()) {
      return;
    }
    SplitAttempt attempt = topology.getMetadata().state().splits().attempt();
    boolean isSplitting =
        attempt != null
            && (attempt.parent().equals(store.shard()) || attempt.child().equals(store.shard()));
    if (isSplitting || store.isCongested()) {
      store.loop().schedule(IDLE_INTERVAL_MS, this::scanPage);
    } else {
      // The store's loop drops the task if the leadership has ended.
      forks.scanUnfiltered(
          remaining.get(),
          store.loop().getLimit(PAGE_KEY_COUNT),
          PAGE_BYTES,
          page -> store.loop().execute(() -> deleteForeignKeys(remaining.get(), page)));
    }
  }

  private void deleteForeignKeys(KeyRange range, Page page) {
    Predicate<byte[]> isOwned = ownership.createFilter();
    for (KeyValue entry : page.getEntries()) {
      if (!isOwned.test(entry.key())) {
        store.delete(entry.key());
        deletionCounter.increment();
      }
    }
    cursor = page.isFull() ? range.startAfter(page.getLastKey()).from() : range.to();
    store.put(
        CURSOR_KEY,
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(rangeVersion)
            .writeBytes(cursor)
            .toByteArray());
    store.whenDurable(() -> store.loop().schedule(PAGE_INTERVAL_MS, this::scanPage));
  }
}
