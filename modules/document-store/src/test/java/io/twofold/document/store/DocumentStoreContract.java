package io.twofold.document.store;

import static io.twofold.document.store.DocumentStore.CONFLICT;
import static io.twofold.document.store.DocumentStore.Consistency.LINEARIZABLE;
import static io.twofold.document.store.DocumentStore.Consistency.POSSIBLY_STALE;
import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.Edit;
import io.twofold.document.json.Outline;
import io.twofold.document.store.DocumentStore.KeyFilter;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link DocumentStore} guarantees. */
public abstract class DocumentStoreContract {
  protected static final ShardId SHARD = ShardId.of(Role.DOCUMENT, 0);
  protected static final ByteKey KEY = DocumentKeys.encode(1, "1234567/12");
  static final int MAX_INLINE_BYTES = 1000;
  protected static final byte[] ATTACHMENT = {7};

  protected final SimulatedWorld world = new SimulatedWorld(1);
  protected NodeRuntime storeRuntime;
  final EventLoop storeLoop = world.addNode(1, runtime -> storeRuntime = runtime).loop();
  protected final NavigableMap<ByteKey, byte[]> durableRecords = new TreeMap<>();
  protected SimulatedStore records;
  private long term;
  protected Executor executor = Runnable::run;
  protected DocumentStore store;

  /** Returns the implementation under test, for the leader that has {@link #records}. */
  protected DocumentStore openStore(BodyWorker worker) {
    return await(
        callback ->
            ReplicatedDocumentStore.open(
                records,
                worker,
                new WritePacer(1 << 30),
                new BodyWindows(MemoryPlan.createSimulated(Settings.DEFAULTS)),
                () -> Catalog.EMPTY,
                callback));
  }

  @BeforeEach
  protected void startLeader() {
    if (records != null) {
      records.loseQuorum();
    }
    records = new SimulatedStore(SHARD, ++term, storeLoop, durableRecords);
    BodyWorker worker = new BodyWorker(storeLoop, task -> executor.execute(task), MAX_INLINE_BYTES);
    store = openStore(worker);
  }

  @Test
  void getReturnsTheProjectedValue() {
    write(KEY, replace("{\"a\":{\"b/c\":[1,{\"d\":null}]}}"));
    assertThat(read("/a/b~1c/1")).isEqualTo("{\"d\":null}");
    assertThat(read("/a/b~1c/1/d")).isEqualTo("null");
    assertThat(read("/a/b~1c/01")).isNull();
    assertThat(read("/a/x")).isNull();
    assertThat(get(KEY, null).value()).isNull();
  }

  @Test
  void queuedReadsOfALargeBodyEndWithTheirRequests() {
    write(KEY, replace("{\"a\":1,\"b\":\"" + "x".repeat(2 * MAX_INLINE_BYTES) + "\"}"));
    world.runFor(3_000);
    List<Runnable> tasks = new ArrayList<>();
    executor = tasks::add;
    AtomicBoolean isNeeded = new AtomicBoolean(true);
    for (int index = 0; index < 100; index++) {
      store.getIfNeeded(KEY, "/a", isNeeded::get, _ -> {});
    }
    world.runFor(1_000);

    isNeeded.set(false);
    for (int index = 0; index < tasks.size(); index++) {
      world.runFor(100);
      tasks.get(index).run();
      world.runFor(100);
      assertThat(tasks).hasSizeLessThan(10);
    }

    assertThat(tasks).isNotEmpty();
    executor = Runnable::run;
    assertThat(read("/a")).isEqualTo("1");
  }

  @Test
  void onlyOneOfTwoWritersOfAVersionSucceeds() {
    long version = write(KEY, replace("{}"));
    List<Long> results = new ArrayList<>();
    for (String name : List.of("/a", "/b")) {
      List<Edit> patch = List.of(new Edit.Assign(name, toBytes("1")));
      store.compareAndSet(KEY, version, patch, NO_ATTACHMENT, results::add);
    }
    world.runUntil("both are answered", 1_000, () -> results.size() == 2);
    assertThat(results).containsOnlyOnce(CONFLICT);
    assertThat(read("")).isIn("{\"a\":1}", "{\"b\":1}");
  }

  @Test
  void keysWithEqualHashesKeepTheirOwnAttachments() {
    Map<Integer, ByteKey> keysByHash = new HashMap<>();
    ByteKey second;
    ByteKey first;
    SplittableRandom random = new SplittableRandom(1);
    do {
      second = DocumentKeys.encode(1, Long.toString(random.nextLong()));
      first = keysByHash.put(second.hashCode(), second);
    } while (first == null);
    compareAndSet(first, get(first, null).version(), new byte[] {1});
    compareAndSet(second, get(second, null).version(), new byte[] {2});
    assertThat(get(first, null).attachment()).containsExactly(1);

    write(first, replace("1"));
    assertThat(get(first, null).attachment()).isEmpty();
    assertThat(get(second, null).attachment()).containsExactly(2);

    compareAndSet(first, get(first, null).version(), new byte[] {3});
    write(second, replace("2"));
    assertThat(get(first, null).attachment()).containsExactly(3);
    assertThat(get(second, null).attachment()).isEmpty();
  }

  @Test
  void invalidPatchChangesNothing() {
    long version = write(KEY, replace("{\"a\":1}"));
    assertThat(compareAndSet(KEY, version, ATTACHMENT, append("/b", "1"), append("/a", "1")))
        .isEqualTo(DocumentStore.INVALID_PATCH);
    assertThat(get(KEY, null).version()).isEqualTo(version);
    assertThat(read("")).isEqualTo("{\"a\":1}");
  }

  @Test
  void versionNeverRepeatsAcrossDeletionAbsenceAndFailover() {
    List<Long> versions = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      long absentVersion = get(KEY, null).version();
      // A store with tombstones keeps the version of the deletion, which is no repetition.
      if (versions.isEmpty() || absentVersion != versions.getLast()) {
        versions.add(absentVersion);
      }
      versions.add(compareAndSet(KEY, versions.getLast(), ATTACHMENT));
      versions.add(write(KEY));
      versions.add(write(KEY, replace("1")));
      versions.add(write(KEY, new Edit.Delete()));
      startLeader();
    }
    assertThat(versions).doesNotHaveDuplicates();
    if (get(KEY, null).version() == versions.getLast()) {
      versions.removeLast();
    }
    for (long version : versions) {
      assertThat(compareAndSet(KEY, version, NO_ATTACHMENT, replace("2"))).isEqualTo(CONFLICT);
    }
  }

  @Test
  void absentVersionIsNotRestoredByADeletion() {
    long absentVersion = get(KEY, null).version();
    write(KEY, replace("1"));
    write(KEY, new Edit.Delete());
    assertThat(compareAndSet(KEY, absentVersion, ATTACHMENT)).isEqualTo(CONFLICT);
  }

  @Test
  void versionOfALostWriteIsNotAssignedAgain() {
    long version = write(KEY, replace("1"));
    records.loseQuorum();
    store.compareAndSet(KEY, version, List.of(replace("2")), NO_ATTACHMENT, _ -> {});
    world.runFor(20);
    Document lost = await(callback -> store.get(KEY, "", POSSIBLY_STALE, callback));
    assertThat(lost.value()).isEqualTo(toBytes("2"));
    startLeader();
    assertThat(write(KEY, replace("3"))).isNotEqualTo(lost.version());
  }

  @Test
  void leaderWithoutAQuorumAnswersNoLinearizableGetAndNoWrite() {
    long absentVersion = get(KEY, null).version();
    records.loseQuorum();
    List<Object> answers = new ArrayList<>();
    store.compareAndSet(KEY, absentVersion, List.of(), NO_ATTACHMENT, answers::add);
    world.runFor(20);
    store.get(KEY, null, LINEARIZABLE, answers::add);
    world.runFor(20);
    Document latest = await(callback -> store.get(KEY, null, POSSIBLY_STALE, callback));
    store.compareAndSet(KEY, latest.version(), List.of(), ATTACHMENT, answers::add);
    world.runFor(20);
    assertThat(answers).isEmpty();
  }

  @Test
  void attachmentSurvivesFailoverBesideTheUnchangedBody() {
    long version = compareAndSet(KEY, write(KEY, replace("[1]")), ATTACHMENT);
    startLeader();
    assertThat(get(KEY, null).version()).isEqualTo(version);
    assertThat(get(KEY, null).attachment()).isEqualTo(ATTACHMENT);
    assertThat(read("")).isEqualTo("[1]");
    write(KEY, append("", "2"));
    startLeader();
    assertThat(get(KEY, null).hasAttachment()).isFalse();
    assertThat(read("")).isEqualTo("[1,2]");
  }

  @Test
  void scanListsKeysInPagesAndByFilter() {
    List<ByteKey> keys =
        Stream.of("a", "b", "c").map(name -> DocumentKeys.encode(1, name)).toList();
    keys.forEach(key -> write(key, replace("1")));
    compareAndSet(KEY, get(KEY, null).version(), ATTACHMENT);
    assertThat(scan(DocumentKeys.MIN_KEY, KeyFilter.WITH_BODY)).isEqualTo(keys.subList(0, 2));
    assertThat(scan(DocumentKeys.getSuccessor(keys.get(1)), KeyFilter.WITH_BODY))
        .containsExactly(keys.get(2));
    assertThat(scan(DocumentKeys.getCollectionEnd(KEY), KeyFilter.WITH_BODY)).isEmpty();
    assertThat(scan(DocumentKeys.MIN_KEY, KeyFilter.WITH_ATTACHMENT)).containsExactly(KEY);
  }

  @Test
  void patchesMatchATreeModel() {
    checkPatchesAgainstModel(1, 200);
  }

  void checkPatchesAgainstModel(long seed, int stepCount) {
    TreeModel model = new TreeModel(new SplittableRandom(seed));
    int failureCount = 0;
    for (int step = 0; step < stepCount; step++) {
      Edit[] patch = model.generatePatch();
      boolean isApplied = model.tryApply(patch);
      failureCount += isApplied ? 0 : 1;
      assertThat(write(KEY, patch) > 0).as("step %d applies", step).isEqualTo(isApplied);
      String expected = model.read("");
      assertThat(read("")).as("step %d", step).isEqualTo(expected);
      assertThat(get(KEY, null).outline().size())
          .isEqualTo(expected == null ? 0 : toBytes(expected).length);
      for (Outline.KnownArray array : get(KEY, null).outline().arrays()) {
        assertThat(model.read(array.path()))
            .as("step %d", step)
            .matches(array.isEmpty() ? "\\[]" : "\\[.+]");
      }
      String path = model.generatePath();
      assertThat(read(path)).as("step %d, path %s", step, path).isEqualTo(model.read(path));
    }
    assertThat(failureCount).isBetween(stepCount / 10, stepCount * 4 / 5);
  }

  protected <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    world.runUntil("the call is answered", 10_000, () -> !results.isEmpty());
    return results.getFirst();
  }

  protected Document get(ByteKey key, String projection) {
    return await(callback -> store.get(key, projection, LINEARIZABLE, callback));
  }

  protected String read(String path) {
    byte[] value = get(KEY, path).value();
    return value == null ? null : new String(value, UTF_8);
  }

  protected long write(ByteKey key, Edit... patch) {
    return compareAndSet(key, get(key, null).version(), NO_ATTACHMENT, patch);
  }

  protected long compareAndSet(ByteKey key, long version, byte[] attachment, Edit... patch) {
    return this.<Long>await(
        callback ->
            store.compareAndSet(key, version, List.of(patch), attachment, callback::accept));
  }

  private List<ByteKey> scan(ByteKey fromKey, KeyFilter filter) {
    return await(callback -> store.scanKeys(fromKey, filter, 2, callback));
  }

  protected static Edit replace(String json) {
    return new Edit.Replace(toBytes(json));
  }

  protected static Edit append(String path, String json) {
    return new Edit.Append(path, toBytes(json));
  }

  protected static byte[] toBytes(String json) {
    return json.getBytes(UTF_8);
  }
}
