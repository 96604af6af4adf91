package io.twofold.document.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Patch;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.ForwardingStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Listings of documents and index entries, while their requests end and other keys are removed. */
final class ListingTest {
  private static final ShardId SHARD = ShardId.of(Role.DOCUMENT, 0);

  /** Exceeds what {@link RecentDeletions} keeps. */
  private static final int REMOVAL_COUNT = 5_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final EventLoop loop = world.addNode(1, _ -> {}).loop();
  private final List<BooleanSupplier> scanConditions = new ArrayList<>();
  private final Catalog catalog =
      Catalog.EMPTY
          .apply(new SchemaChange.CreateCollection("c"))
          .apply(new SchemaChange.AddCollectionIndex("c", "first", List.of("/a"), false))
          .apply(new SchemaChange.AddCollectionIndex("c", "second", List.of("/b"), false));
  private ReplicatedDocumentStore store;

  @BeforeEach
  void openStore() {
    ReplicatedStore records =
        new ForwardingStore(new SimulatedStore(SHARD, 1, loop, new TreeMap<>())) {
          @Override
          public void scanIfNeeded(
              ShardView.Query query,
              BooleanSupplier isNeeded,
              Consumer<List<ReplicatedStore.Entry>> callback) {
            scanConditions.add(isNeeded);
            super.scanIfNeeded(query, isNeeded, callback);
          }
        };
    ReplicatedDocumentStore.open(
        records,
        new BodyWorker(loop, Runnable::run, 1_000),
        new WritePacer(1 << 30),
        new BodyWindows(MemoryPlan.createSimulated(Settings.DEFAULTS)),
        () -> catalog,
        opened -> store = (ReplicatedDocumentStore) opened);
    world.runFor(2_000);
  }

  @Test
  void storageIsToldThatAListingIsNoLongerNeeded() {
    ByteKey firstKey = DocumentKeys.encode(1, "");
    ByteKey valueKey = createValueKey("first", 0);
    scanConditions.clear();
    store.listRange(
        firstKey,
        DocumentKeys.getCollectionEnd(firstKey),
        10,
        RangeLister.NO_VERSION,
        () -> false,
        _ -> {});
    store.listEntries(valueKey, getEnd(valueKey), 10, RangeLister.NO_VERSION, () -> false, _ -> {});

    assertThat(scanConditions).map(BooleanSupplier::getAsBoolean).containsExactly(false, false);
  }

  @Test
  void removalsFailOnlyTheRangesOfTheirOwnIndexAndValue() {
    ByteKey otherIndex = new ByteKey(getIndex("second").getPrefix());
    ByteKey sameIndex = new ByteKey(getIndex("first").getPrefix());
    ByteKey otherValue = createValueKey("first", -1);
    ByteKey sameValue = createValueKey("first", 0);
    List<ByteKey> ranges = List.of(otherIndex, otherValue, sameIndex, sameValue);
    List<Long> versions =
        ranges.stream().map(key -> listEntries(key, RangeLister.NO_VERSION).version()).toList();

    List<ByteKey> removedKeys =
        IntStream.range(0, REMOVAL_COUNT)
            .mapToObj(value -> createEntryKey("first", value))
            .toList();
    removeEntries(removedKeys);
    world.runFor(2_000);

    assertThat(
            IntStream.range(0, 4)
                .mapToObj(
                    index -> listEntries(ranges.get(index), versions.get(index)).isComplete()))
        .containsExactly(true, true, false, false);
    assertThat(
            listEntries(
                    createValueKey("first", REMOVAL_COUNT - 1),
                    versions.getFirst() + REMOVAL_COUNT - 1)
                .keys())
        .containsExactly(removedKeys.getLast());
  }

  private void removeEntries(List<ByteKey> entryKeys) {
    ByteKey key = DocumentKeys.encode(1, "k");
    store.get(
        key,
        null,
        DocumentStore.Consistency.LINEARIZABLE,
        document ->
            ((IndexedStore) store)
                .compareAndSetIndexed(
                    SHARD,
                    key,
                    document.version(),
                    Patch.of(List.of(new Edit.Replace(new byte[] {'1'}))),
                    DocumentStore.NO_ATTACHMENT,
                    new IndexUpdate(
                        catalog.getCollection("c").indexes().version(), List.of(), entryKeys),
                    _ -> {}));
  }

  private RangeLister.Listing listEntries(ByteKey fromKey, long sinceVersion) {
    List<RangeLister.Listing> listings = new ArrayList<>();
    store.listEntries(fromKey, getEnd(fromKey), 10, sinceVersion, () -> true, listings::add);
    world.runUntil("the listing ends", 1_000, () -> !listings.isEmpty());
    return listings.getFirst();
  }

  private static ByteKey getEnd(ByteKey prefix) {
    return new ByteKey(EntryKeys.getPrefixEnd(prefix.bytes()));
  }

  private ByteKey createValueKey(String indexName, int value) {
    return new ByteKey(EntryKeys.getValueKey(createEntryKey(indexName, value).bytes()));
  }

  private ByteKey createEntryKey(String indexName, int value) {
    byte[] body = "{\"a\":%d,\"b\":%1$d}".formatted(value).getBytes(UTF_8);
    return getIndex(indexName).findEntry(DocumentKeys.encode(1, "k"), new JsonTree(body));
  }

  private DocumentIndex getIndex(String name) {
    return new DocumentIndex(1, catalog.getCollection("c").getIndex(name));
  }
}
