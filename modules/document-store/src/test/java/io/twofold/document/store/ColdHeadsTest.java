package io.twofold.document.store;

import static io.twofold.document.store.DocumentStore.CONFLICT;
import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.twofold.document.cold.ColdBody;
import io.twofold.document.cold.ColdPointer;
import io.twofold.document.cold.ColdRead;
import io.twofold.document.cold.SegmentId;
import io.twofold.document.json.Edit;
import io.twofold.document.json.Patch;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.store.SimulatedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The conditions of moves and recalls, on a simulated shard whose callers take no locks. */
class ColdHeadsTest {
  private static final ByteKey KEY = DocumentKeys.encode(1, "trip");
  private static final byte[] INTENT = {7};
  private static final long GENERATION = 5;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final EventLoop loop = world.addNode(1, _ -> {}).loop();
  private final NavigableMap<ByteKey, byte[]> durableRecords = new TreeMap<>();
  private SimulatedStore records;
  private DocumentStore store;
  private ColdHeads heads;
  private long term;

  @BeforeEach
  void putDocument() {
    startLeader();
    heads.raiseGeneration(GENERATION);
    write(getVersion(), NO_ATTACHMENT, new Edit.Replace("[1]".getBytes(UTF_8)));
  }

  @Test
  void moveRaisesTheVersionSoAnEarlierReaderCannotPrepare() {
    long version = getVersion();

    assertThat(move(version, GENERATION)).isTrue();

    assertThat(write(version, INTENT)).isEqualTo(CONFLICT);
  }

  @Test
  void shardRefusesEveryGenerationButItsHighestAlsoAfterAFailover() {
    startLeader();
    heads.raiseGeneration(GENERATION - 1);

    assertThat(move(getVersion(), GENERATION - 1)).isFalse();
    assertThat(move(getVersion(), GENERATION + 1)).isFalse();
    assertThat(move(getVersion(), GENERATION)).isTrue();
  }

  @Test
  void lateRecallUndoesNeitherAnIntentNorAWrite() {
    move(getVersion(), GENERATION);
    long coldVersion = getVersion();

    long intentVersion = write(coldVersion, INTENT);
    assertThat(recall(intentVersion)).isEqualTo(CONFLICT);
    write(intentVersion, NO_ATTACHMENT, new Edit.Replace("[2]".getBytes(UTF_8)));
    assertThat(recall(coldVersion)).isEqualTo(CONFLICT);

    assertThat(get().value()).asString(UTF_8).isEqualTo("[2]");
  }

  @Test
  void documentWithoutAWriteTimeGetsNoneFromAMoveOrARecall() {
    ((WriteTimeStore) store).setWriteClock(() -> 9_000);

    move(getVersion(), GENERATION);
    assertThat(get().isBodyLost()).as("a caller that ignores the cold tier fails").isTrue();
    assertThat(recall(getVersion())).isPositive();

    List<ColdHeads.Summary> page = await(callback -> heads.scanHeads(KEY, 1, callback));
    assertThat(page.getFirst().writeTimeMs()).isZero();
    assertThat(get().value()).asString(UTF_8).isEqualTo("[1]");
  }

  private void startLeader() {
    if (records != null) {
      records.loseQuorum();
    }
    records = new SimulatedStore(ShardId.of(Role.DOCUMENT, 0), ++term, loop, durableRecords);
    store =
        await(
            callback ->
                ReplicatedDocumentStore.open(
                    records,
                    new BodyWorker(loop, Runnable::run, 1_000),
                    new WritePacer(1 << 30),
                    new BodyWindows(MemoryPlan.createSimulated(Settings.DEFAULTS)),
                    () -> Catalog.EMPTY,
                    callback));
    heads = ((TieredStore) store).getColdHeads();
  }

  private boolean move(long version, long generation) {
    ColdBody body =
        new ColdBody(new ColdPointer(new SegmentId(generation, 1), 4, 9, 0), 0, List.of());
    return await(callback -> heads.moveDocument(KEY, version, body, _ -> false, callback));
  }

  private long recall(long version) {
    byte[] text = "[1]".getBytes(UTF_8);
    ByteWriter record = new ByteWriter().writeBytes(KEY.bytes()).writeVarint(text.length);
    Patch patch =
        ColdHeads.createRecallPatch(
            new ColdRead.Found(record.writeBytes(Zstd.compress(text)).toByteArray()));
    return this.<Long>await(
        callback -> heads.recallDocument(KEY, version, patch, _ -> false, callback::accept));
  }

  private long write(long version, byte[] attachment, Edit... edits) {
    return this.<Long>await(
        callback ->
            store.compareAndSet(KEY, version, List.of(edits), attachment, callback::accept));
  }

  private Document get() {
    return await(callback -> store.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, callback));
  }

  private long getVersion() {
    return get().version();
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    world.runUntil("the call is answered", 10_000, () -> !results.isEmpty());
    return results.getFirst();
  }
}
