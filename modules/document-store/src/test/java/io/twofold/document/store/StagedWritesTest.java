package io.twofold.document.store;

import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.Edit;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ReplicatedStore.Entry;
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
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Values that are replicated in pieces, with competing writes and leader changes between them. */
final class StagedWritesTest {
  private static final int PIECE_BYTES = 100;
  private static final ByteKey KEY = DocumentKeys.encode(1, "key");

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final EventLoop loop = world.addNode(1, _ -> {}).loop();
  private final NavigableMap<ByteKey, byte[]> durableRecords = new TreeMap<>();
  private final Random random = new Random(1);
  private SimulatedStore records;
  private DocumentStore store;
  private long term;

  /** The body, which is empty if absent, and the attachment. */
  private record State(String body, String attachment) {}

  private record StoredView(NavigableMap<ByteKey, byte[]> records) implements ShardView {
    @Override
    public void scan(Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
      List<Entry> entries = new ArrayList<>();
      records
          .subMap(new ByteKey(query.fromKey()), new ByteKey(query.toKey()))
          .forEach((key, value) -> entries.add(new Entry(key.bytes(), value)));
      onPage.accept(new ShardView.Page(entries, false));
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void startLeader() {
    if (records != null) {
      records.loseQuorum();
    }
    records = new SimulatedStore(ShardId.of(Role.DOCUMENT, 0), ++term, loop, durableRecords);
    BodyWorker worker = new BodyWorker(loop, Runnable::run, PIECE_BYTES);
    ReplicatedStore delayed =
        new ForwardingStore(records) {
          // Without a delay, all pieces would share one simulated replication round.
          @Override
          public void whenDurable(Runnable callback) {
            super.whenDurable(() -> loop.schedule(1, callback));
          }
        };
    store =
        await(
            callback ->
                ReplicatedDocumentStore.open(
                    delayed,
                    worker,
                    new WritePacer(1 << 30),
                    new BodyWindows(MemoryPlan.createSimulated(Settings.DEFAULTS)),
                    () -> Catalog.EMPTY,
                    callback));
  }

  @Test
  void viewShowsAnImportedLongIdUntilTheDocumentIsDeleted() {
    byte[] value = "[1]".getBytes(UTF_8);
    for (Edit edit :
        List.of(
            new Edit.Replace(value, 0, true),
            new Edit.Append("", value),
            new Edit.Replace(value))) {
      assertThat(hasLongIdAfter(edit)).isTrue();
    }
    hasLongIdAfter(new Edit.Delete());

    assertThat(hasLongIdAfter(new Edit.Replace(value))).isFalse();
  }

  private boolean hasLongIdAfter(Edit edit) {
    long version = readDocument().version();
    this.<Long>await(
        callback ->
            store.compareAndSet(KEY, version, List.of(edit), NO_ATTACHMENT, callback::accept));
    ShardView view = new DocumentView(new StoredView(new TreeMap<>(durableRecords)));
    byte[] body = findRecord(view, DocumentFormat.BODY_KEYSPACE);
    return body != null && DocumentFormat.hasLongId(body);
  }

  @Test
  void noEntryHoldsMuchMoreThanOnePiece() {
    List<Long> versions = new ArrayList<>();
    byte[] value = "1".repeat(50 * PIECE_BYTES).getBytes(UTF_8);
    store.compareAndSet(
        KEY, readDocument().version(), List.of(new Edit.Replace(value)), value, versions::add);

    long[] previousBytes = {records.getWrittenBytes()};
    world.runUntil(
        "the write is durable",
        5_000,
        () -> {
          assertThat(records.getWrittenBytes() - previousBytes[0]).isLessThan(2 * PIECE_BYTES);
          previousBytes[0] = records.getWrittenBytes();
          return !versions.isEmpty();
        });

    assertThat(readDocument().value()).isEqualTo(value);
  }

  @Test
  void everyReaderSeesOneWholeWriteAndNoPieceStaysBehind() {
    State state = new State("", "");
    for (int step = 0; step < 1_000; step++) {
      long version = readDocument().version();
      List<State> acknowledged = new ArrayList<>();
      List<State> possible = new ArrayList<>(List.of(state));
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        possible.add(startWrite(state, version, acknowledged));
        world.runFor(random.nextInt(20));
        assertThat(readView()).isIn(possible);
      }
      if (random.nextInt(3) == 0) {
        startLeader();
      } else {
        world.runFor(1_000);
        assertThat(acknowledged).hasSize(1);
      }

      Document document = readDocument();
      state = new State(toText(document.value()), toText(document.attachment()));
      assertThat(state)
          .isIn(acknowledged.isEmpty() ? possible : acknowledged)
          .isEqualTo(readView());
      assertThat(durableRecords.values().stream().mapToInt(value -> value.length).sum())
          .isLessThan(state.body.length() + 200 + (state.attachment.isEmpty() ? 0 : 10_000));
    }
  }

  /** Starts a random compare-and-set, and returns the state that it would leave. */
  private State startWrite(State state, long version, List<State> acknowledged) {
    String number = createNumber();
    String attachment = random.nextBoolean() ? "" : createNumber();
    String appended = (state.body.isEmpty() ? "[" : state.body.replace(']', ',')) + number + "]";
    int kind = random.nextInt(4);
    List<Edit> edits =
        List.of(
            new Edit.Replace(("[" + number + "]").getBytes(UTF_8)),
            new Edit.Append("", number.getBytes(UTF_8)),
            new Edit.Delete());
    State next =
        new State(List.of("[" + number + "]", appended, "", state.body).get(kind), attachment);
    store.compareAndSet(
        KEY,
        version,
        kind < edits.size() ? List.of(edits.get(kind)) : List.of(),
        attachment.getBytes(UTF_8),
        result -> {
          if (result > 0) {
            acknowledged.add(next);
          }
        });
    return next;
  }

  private String createNumber() {
    return Integer.toString(random.nextInt(100, 1_000)).repeat(1 + random.nextInt(3 * PIECE_BYTES));
  }

  private Document readDocument() {
    return await(callback -> store.get(KEY, "", DocumentStore.Consistency.LINEARIZABLE, callback));
  }

  private State readView() {
    ShardView view = new DocumentView(new StoredView(new TreeMap<>(durableRecords)));
    byte[] body = findRecord(view, DocumentFormat.BODY_KEYSPACE);
    byte[] attachment = findRecord(view, DocumentFormat.ATTACHMENT_KEYSPACE);
    return new State(
        toText(DocumentFormat.decodeBody(body).read("")),
        toText(
            attachment == null
                ? NO_ATTACHMENT
                : DocumentFormat.Attachment.decode(attachment).bytes()));
  }

  private byte[] findRecord(ShardView view, byte keyspace) {
    byte[] endKey = {(byte) (keyspace + 1)};
    ShardView.Page page =
        await(callback -> view.scan(new byte[] {keyspace}, endKey, 1, callback, _ -> {}));
    return page.entries().stream().map(Entry::value).findFirst().orElse(null);
  }

  private static String toText(byte[] bytes) {
    return bytes == null ? "" : new String(bytes, UTF_8);
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    world.runUntil("the call is answered", 5_000, () -> !results.isEmpty());
    return results.getFirst();
  }
}
