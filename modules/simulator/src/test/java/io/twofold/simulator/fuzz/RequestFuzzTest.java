package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.Catalog;
import io.twofold.model.Handle;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.raft.log.LogSettings;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Settings;
import io.twofold.simulation.CrashMode;
import io.twofold.snapshot.cut.DriverRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends a node overlapping unusual requests while its schemas change. {@code -Dfuzz.seeds=N} and
 * {@code -Dfuzz.requests=N} make the run longer.
 */
final class RequestFuzzTest {
  private static final int REQUEST_COUNT = Integer.getInteger("fuzz.requests", 300);
  private static final int TIMEOUT_MS = 100;

  private final List<Handle> handles = new ArrayList<>(List.of(new Handle(0, 1, 1, null)));
  private final Map<Handle, Integer> lastSteps = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private Random random;
  private RequestGenerator generator;
  private OneNodeCluster node;
  private Catalog catalog;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("fuzz.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersEveryRequestAndReadsItsDataAfterRestart(long seed) {
    random = new Random(seed);
    generator = new RequestGenerator(random);
    node =
        new OneNodeCluster(
            seed,
            Settings.DEFAULTS
                .with(LogSettings.RETENTION_SIZE.key(), "256KiB")
                .with(DocumentSettings.PLACEMENT.key(), seed % 2 == 0 ? "store" : "coordinator"));
    createMissingStores();

    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    while (requests.size() < REQUEST_COUNT) {
      Request request = createRequest();
      requests.add(request);
      replies.add(node.submit(request).thenApply(this::recordReply));
      node.world.runFor(random.nextInt(4));
      if (random.nextInt(100) == 0) {
        node.cluster.changeSchema(generator.createSchemaChange(node.getCatalog()));
        createMissingStores();
      }
    }

    replies.forEach(reply -> node.cluster.waitFor("a request is answered", reply));
    assertThat(replies.stream().filter(reply -> reply.join().isCommitted()))
        .hasSizeGreaterThan(REQUEST_COUNT / 20);
    node.world.runFor(10 * TIMEOUT_MS);
    List<Result> resultsBeforeRestart = readAllData();
    node.getHost().machine().restart(CrashMode.POWER_LOSS);
    node.world.runFor(300);
    node.cluster.waitUntilHealthy();
    assertThat(readAllData()).isEqualTo(resultsBeforeRestart);
  }

  @Test
  void refusesBackupRequestForAShardCodeOutOfRange() {
    node = new OneNodeCluster(1, Settings.DEFAULTS);
    byte[] request =
        new ByteWriter()
            .writeByte(DriverRequest.FORMAT_VERSION)
            .writeByte(1)
            .writeVarint(1 << 20)
            .toByteArray();

    CompletableFuture<byte[]> reply =
        node.getHost().node().cluster().exchangeBackupMessage(request);

    assertThat(reply.exceptionNow()).hasMessageContaining("shard code 1048576 is out of range");
  }

  private void createMissingStores() {
    generator.createMissingStores(node.getCatalog()).forEach(node.cluster::changeSchema);
    catalog = node.getCatalog();
  }

  private Request createRequest() {
    List<Operation> operations = generator.createOperations(catalog);
    Handle handle = chooseHandle();
    int step =
        random.nextInt(8) == 0
            ? generator.choose(List.of(0, 1, Integer.MAX_VALUE))
            : lastSteps.getOrDefault(handle, 0) + 1;
    return switch (random.nextInt(16)) {
      case 0, 1 -> new Request.Begin(random.nextInt(8) == 0 ? null : createId(), TIMEOUT_MS, null);
      case 2, 3, 4, 5 -> {
        lastSteps.merge(handle, 1, Integer::sum);
        yield new Request.Execute(
            handle.format(), step, random.nextInt(8) == 0 ? List.of() : operations, TIMEOUT_MS);
      }
      case 6 ->
          new Request.Commit(
              handle.format(), 0, random.nextBoolean() ? List.of() : operations, TIMEOUT_MS);
      case 7 ->
          generator.choose(
              List.of(
                  new Request.Rollback(handle.format()),
                  new Request.Resolve(createId()),
                  new Request.GetOutcome(createId())));
      case 8, 9 ->
          requests.isEmpty()
              ? new Request.GetOutcome(createId())
              : generator.choose(requests.reversed().subList(0, Math.min(30, requests.size())));
      default -> new Request.OneShot(createId(), operations, random.nextBoolean() ? TIMEOUT_MS : 1);
    };
  }

  /** Returns a recent handle, now and then with one part that begin did not return. */
  private Handle chooseHandle() {
    Handle handle = generator.choose(handles.reversed().subList(0, Math.min(2, handles.size())));
    long number = generator.choose(List.of(0L, handle.sequence() + 1, 999_999_999_999_999_999L));
    return switch (random.nextInt(24)) {
      case 0 -> new Handle(0, number, handle.sequence(), handle.id());
      case 1 -> new Handle(0, handle.term(), number, handle.id());
      case 2 -> new Handle(0, handle.term(), handle.sequence(), createId());
      default -> handle;
    };
  }

  /** Returns a new id, a recent one, or a UUIDv7 with an extreme time. */
  private String createId() {
    return switch (random.nextInt(16)) {
      case 0 -> "\0" + (requests.size() - random.nextInt(10));
      case 1 ->
          generator.choose(List.of("00000000-0000", "ffffffff-ffff", "7fffffff-ffff"))
              + "-7000-8000-%012d".formatted(requests.size());
      default -> "\0" + requests.size();
    };
  }

  private Reply recordReply(Reply reply) {
    if (reply.handle() != null) {
      handles.add(Handle.parse(reply.handle()));
    }
    for (Result result : reply.results()) {
      if (result instanceof Result.Rows page && page.cursor() != null) {
        generator.addCursor(page.cursor());
      }
    }
    return reply;
  }

  private List<Result> readAllData() {
    List<Operation> reads = new ArrayList<>();
    for (String table : catalog.tables().keySet()) {
      reads.add(new Operation.RowScan(table, Map.of(), Map.of(), Map.of(), 0, null));
    }
    for (String collection : catalog.collections().keySet()) {
      reads.add(new Operation.DocumentGet(collection, "k", "", true));
      reads.add(new Operation.DocumentGet(collection, "\0", "", true));
    }
    Reply reply = node.call(new Request.OneShot(null, reads));
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
    return reply.results();
  }
}
