package io.twofold.document.store;

import static io.twofold.document.store.DocumentStore.Consistency.LINEARIZABLE;
import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.Edit;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.ForwardingStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small calls that make the store read or rewrite whole bodies. */
final class BodyRewriteTest {
  private static final int INLINE_BYTES = 32 << 10;
  private static final int TOTAL_BODY_BYTES = 24 << 20;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final EventLoop loop = world.addNode(1, _ -> {}).loop();
  private final BodyWindows windows =
      new BodyWindows(createWindow(), createWindow(), createWindow(), createWindow());
  private NavigableMap<ByteKey, byte[]> durableRecords = new TreeMap<>();
  private DocumentStore store;
  private long readBytes;

  @BeforeEach
  void startLeader() {
    ReplicatedStore records =
        new ForwardingStore(
            new SimulatedStore(ShardId.of(Role.DOCUMENT, 0), 1, loop, durableRecords)) {
          @Override
          public void get(byte[] key, Consumer<byte[]> callback) {
            super.get(key, countReadBytes(callback));
          }

          @Override
          public void getLarge(byte[] key, Consumer<byte[]> callback) {
            super.getLarge(key, countReadBytes(callback));
          }

          // Replication is slower than reading.
          @Override
          public void whenDurable(Runnable callback) {
            super.whenDurable(() -> loop.schedule(1_000, callback));
          }
        };
    BodyWorker worker = new BodyWorker(loop, Runnable::run, INLINE_BYTES);
    store =
        await(
            callback ->
                ReplicatedDocumentStore.open(
                    records,
                    worker,
                    new WritePacer(1 << 30),
                    windows,
                    () -> Catalog.EMPTY,
                    callback));
  }

  /** The sizes are those of an inline body, of a worker's, and of a staged one. */
  @ParameterizedTest
  @ValueSource(ints = {INLINE_BYTES / 2, 2 * INLINE_BYTES, 8 * INLINE_BYTES})
  void simultaneousRewritesHoldBoundedMemory(int bodyBytes) {
    List<ByteKey> keys = createDocuments(TOTAL_BODY_BYTES / bodyBytes, bodyBytes);
    List<Long> newVersions = startRewrites(keys, bodyBytes);

    world.runUntil(
        "all rewrites are durable",
        10_000_000,
        () -> {
          assertThat(readBytes - (long) newVersions.size() * bodyBytes)
              .as("bytes of bodies that were read and whose rewrite is not durable")
              .isLessThan(10 << 20);
          return newVersions.size() == keys.size();
        });

    assertThat(newVersions).allMatch(version -> version > 0);
    for (ByteKey key : keys) {
      assertThat(readDocument(key, "/round").value()).isEqualTo("1".getBytes(UTF_8));
    }
  }

  @Test
  void rewritesOfManyShardsShareOneWindow() {
    int shardCount = 12;
    int bodyBytes = 2 << 20;
    List<Edit> edits =
        Collections.nCopies(bodyBytes / 400, new Edit.Assign("/round", "1".getBytes(UTF_8)));
    List<Long> newVersions = new ArrayList<>();
    List<Runnable> rewrites = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      durableRecords = new TreeMap<>();
      startLeader();
      DocumentStore shard = store;
      ByteKey key = createDocuments(1, bodyBytes).getFirst();
      long version = readDocument(key, null).version();
      rewrites.add(() -> shard.compareAndSet(key, version, edits, NO_ATTACHMENT, newVersions::add));
    }
    readBytes = 0;

    rewrites.forEach(Runnable::run);

    world.runUntil(
        "all rewrites are durable",
        10_000_000,
        () -> {
          assertThat(readBytes - (long) newVersions.size() * bodyBytes).isLessThan(12 << 20);
          return newVersions.size() == shardCount;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeUnstagedWritesWaitForTheReplicationOfEarlierOnes(boolean isAttachment) {
    byte[] value = "1".repeat(3 * INLINE_BYTES).getBytes(UTF_8);
    List<ByteKey> keys = createDocuments(TOTAL_BODY_BYTES / value.length, 0);
    List<Long> versions = keys.stream().map(key -> readDocument(key, null).version()).toList();
    List<Long> newVersions = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      store.compareAndSet(
          keys.get(index),
          versions.get(index),
          isAttachment ? List.of() : List.of(new Edit.Replace(value)),
          isAttachment ? value : NO_ATTACHMENT,
          newVersions::add);
    }

    world.runFor(1_500);

    assertThat(newVersions.size() * value.length)
        .as("bytes of the first round of replication")
        .isBetween(1, 10 << 20);
    world.runUntil("all writes are durable", 100_000, () -> newVersions.size() == keys.size());
    assertThat(newVersions).allMatch(version -> version > 0);
  }

  @Test
  void editOfASmallDocumentDoesNotWaitForLargeRewrites() {
    ByteKey smallKey = DocumentKeys.encode(1, "small");
    applyEdit(smallKey, new Edit.Replace("{}".getBytes(UTF_8)));
    int bodyBytes = 8 * INLINE_BYTES;
    List<Long> newVersions = startRewrites(createDocuments(64, bodyBytes), bodyBytes);

    applyEdit(smallKey, new Edit.Assign("/round", "1".getBytes(UTF_8)));

    assertThat(newVersions).isEmpty();
  }

  @Test
  void conflictingRewritesDoNotBlockLaterOnes() {
    int bodyBytes = 8 * INLINE_BYTES;
    ByteKey key = createDocuments(1, bodyBytes).getFirst();
    for (int round = 0; round < 2; round++) {
      List<Long> results = startRewrites(Collections.nCopies(64, key), bodyBytes);
      world.runUntil("all calls are answered", 1_000_000, () -> results.size() == 64);
      assertThat(results).filteredOn(version -> version > 0).hasSize(1);
    }
  }

  @Test
  void clearedArrayElementsLeaveTheRecord() {
    int bodyBytes = 20_000;
    ByteKey key = createDocuments(1, bodyBytes).getFirst();
    for (int cycle = 0; cycle < 20; cycle++) {
      applyEdit(key, new Edit.Assign("/outbox", "[]".getBytes(UTF_8)));
      assertThat(durableRecords.values().stream().mapToInt(value -> value.length).sum())
          .isLessThan(2 * bodyBytes);
      applyEdit(key, new Edit.Append("/outbox", "1".repeat(4_000).getBytes(UTF_8)));
    }
  }

  @Test
  void queuedReadsEndWithTheirRequests() {
    int bodyBytes = 2 * INLINE_BYTES;
    ByteKey key = createDocuments(1, bodyBytes).getFirst();
    AtomicBoolean isNeeded = new AtomicBoolean(true);
    readBytes = 0;
    for (int i = 0; i < 100; i++) {
      store.getIfNeeded(key, "/round", isNeeded::get, _ -> {});
    }

    isNeeded.set(false);

    assertThat(readDocument(key, "/round").value()).isEqualTo("0".getBytes(UTF_8));
    assertThat(readBytes).isLessThan(3L * bodyBytes);
  }

  /** A rewrite would replace the intact records of the other replicas too. */
  @Test
  void lostBodyIsNeverRewritten() {
    ByteKey key = DocumentKeys.encode(1, "key");
    applyEdit(key, new Edit.Replace("{\"owner\":1,\"outbox\":[]}".getBytes(UTF_8)));
    durableRecords.remove(
        new ByteKey(DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, key)));
    startLeader();

    applyEdit(key, new Edit.Append("/outbox", "1".repeat(8 * INLINE_BYTES).getBytes(UTF_8)));
    long version = readDocument(key, null).version();
    Long result =
        await(
            callback ->
                store.compareAndSet(
                    key,
                    version,
                    List.of(new Edit.Unset("/outbox")),
                    NO_ATTACHMENT,
                    callback::accept));

    assertThat(result).isEqualTo(DocumentStore.CONFLICT);
    assertThat(readDocument(key, "").value()).isNull();
  }

  private List<ByteKey> createDocuments(int documentCount, int bodyBytes) {
    byte[] body = "{\"round\":0,\"text\":\"%s\"}".formatted("x".repeat(bodyBytes)).getBytes(UTF_8);
    List<ByteKey> keys =
        IntStream.range(0, documentCount).mapToObj(i -> DocumentKeys.encode(1, "key" + i)).toList();
    keys.forEach(key -> applyEdit(key, new Edit.Replace(body)));
    return keys;
  }

  /** Sends each document enough edits for a rewrite, and returns the list that gets the results. */
  private List<Long> startRewrites(List<ByteKey> keys, int bodyBytes) {
    List<Long> versions = keys.stream().map(key -> readDocument(key, null).version()).toList();
    List<Edit> edits =
        Collections.nCopies(bodyBytes / 400, new Edit.Assign("/round", "1".getBytes(UTF_8)));
    List<Long> results = new ArrayList<>();
    readBytes = 0;
    for (int i = 0; i < keys.size(); i++) {
      store.compareAndSet(keys.get(i), versions.get(i), edits, NO_ATTACHMENT, results::add);
    }
    return results;
  }

  private void applyEdit(ByteKey key, Edit edit) {
    long version = readDocument(key, null).version();
    Long newVersion =
        await(
            callback ->
                store.compareAndSet(key, version, List.of(edit), NO_ATTACHMENT, callback::accept));
    assertThat(newVersion).isPositive();
  }

  private Document readDocument(ByteKey key, String projection) {
    return await(callback -> store.get(key, projection, LINEARIZABLE, callback));
  }

  private Consumer<byte[]> countReadBytes(Consumer<byte[]> callback) {
    return value -> {
      readBytes += value == null ? 0 : value.length;
      callback.accept(value);
    };
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    world.runUntil("the call is answered", 1_000_000, () -> !results.isEmpty());
    return results.getFirst();
  }

  private static ByteWindow createWindow() {
    return new ByteWindow(
        MemoryPlan.createSimulated(Settings.DEFAULTS).getBudget(MemoryPool.DOCUMENT_BODIES),
        6 << 20);
  }
}
