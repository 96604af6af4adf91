package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.RuntimeSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The memory that a request makes a node hold is reserved from {@code buffer_budget}. */
final class BufferAccountingTest {
  /** What the row participant reserves for each lock. */
  private static final int LOCK_BYTES = 256;

  private static final int DEFAULT_ROW_BYTES = 20_000;
  private static final int SCAN_COUNT = 100;
  private static final int PREFIX_BYTES = 900;

  private final OneNodeCluster node =
      new OneNodeCluster(1, Settings.DEFAULTS.with(RuntimeSettings.BUFFER_BUDGET.key(), "96MiB"));

  @Test
  void retainedResultsStayReservedWhileTheNextStepWaits() {
    int documentBytes = 60_000;
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    putDocument("large", documentBytes);
    List<Operation> read = List.of(new Operation.DocumentGet("c", "large", "", false));
    List<Operation> lock = List.of(new Operation.DocumentGet("c", "locked", "", true));
    String holder = beginWith("holder", lock);
    String waiter = beginWith("waiter", read);

    // The reads of absent keys reach both shards, which then release their copies of the results.
    List<Operation> waitingStep =
        Stream.concat(
                IntStream.range(0, 16)
                    .mapToObj(key -> new Operation.DocumentGet("c", "absent" + key, "", false)),
                lock.stream())
            .toList();
    CompletableFuture<Reply> step = node.submit(new Request.Execute(waiter, 2, waitingStep, 0));
    node.world.runFor(100);
    assertThat(step).isNotDone();
    long reservedBytes = sumReservedBytes();
    node.call(new Request.Rollback(holder));
    assertThat(node.cluster.waitFor("step 2 is answered", step).error()).isNull();

    boolean isRetained = !node.call(new Request.Execute(waiter, 1, read, 0)).results().isEmpty();
    assertReserved(reservedBytes, isRetained ? documentBytes : 0);
  }

  @Test
  void defaultValuesOfWrittenRowsAreReserved() {
    int rowCount = 100;
    createTableWithDefaults();

    beginWith("writer", createRowPuts(rowCount, Map.of()));

    assertReserved(sumReservedBytes(), (long) rowCount * DEFAULT_ROW_BYTES);
  }

  @Test
  void documentLocksAreReserved() {
    int documentCount = 5_000;
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));

    beginWith(
        "writer",
        IntStream.range(0, documentCount)
            .<Operation>mapToObj(key -> new Operation.DocumentPut("c", "k" + key, "1"))
            .toList());

    assertReserved(sumReservedBytes(), (long) documentCount * LOCK_BYTES);
  }

  /** The feed's copy of a write has the column names, whereas a command has column indexes. */
  @Test
  void feedWritesOfAnOpenTransactionAreReserved() {
    int rowCount = 200;
    List<String> names =
        IntStream.range(100, 200).mapToObj(index -> "c".repeat(50) + index).toList();
    createTable(names.stream().map(name -> Column.of(name, ColumnType.INT64)));
    enableFeed();

    beginWith(
        "writer",
        createRowPuts(
            rowCount, names.stream().collect(Collectors.toMap(name -> name, _ -> Value.of(1)))));

    assertReserved(sumReservedBytes(), rowCount * names.stream().mapToLong(String::length).sum());
  }

  /** The count of reads bounds ordinary pages, which have up to 4 MiB. */
  @Test
  void feedEntryIsReservedWhileItIsRead() {
    int documentBytes = 5_000_000;
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    String cursor = enableFeed();
    putDocument("large", documentBytes);

    CompletableFuture<Reply> reply = node.submit(new Request.ReadFeed(cursor, 0));
    AtomicLong peakBytes = new AtomicLong();
    node.world.runUntil(
        "the page arrives",
        5_000,
        () -> {
          peakBytes.accumulateAndGet(sumReservedBytes(), Math::max);
          return reply.isDone();
        });

    assertThat(reply.join().findFeedPage().transactions()).hasSize(1);
    assertReserved(peakBytes.get(), documentBytes);
  }

  /** Its writes are spread over both shards, and exceed the half that large transactions share. */
  @Test
  void transactionThatIsAloneMayUseMostOfTheBudget() {
    createTableWithDefaults();

    assertThat(
            node.call(new Request.OneShot("fits", createRowPuts(3_200, Map.of()), 60_000)).error())
        .isNull();
  }

  @Test
  void transactionThatDoesNotFitThisNodeKeepsItsIdOpenAndReleasesEverything() {
    createTableWithDefaults();
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    String handle = beginWith("writer", createRowPuts(3_200, Map.of()));
    List<Operation> puts =
        Collections.nCopies(
            30, new Operation.DocumentPut("c", "k", '"' + "x".repeat(1_000_000) + '"'));

    Reply reply = node.call(new Request.Execute(handle, 2, puts, 0));

    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(reply.error().message()).contains("raise the node's buffer_budget");
    assertThat(node.call(new Request.GetOutcome("writer")).status()).isEqualTo(Status.UNDECIDED);
    node.world.runFor(1_000);
    assertThat(sumReservedBytes()).isZero();
  }

  @Test
  void largeFeedEntryIsRefusedOnlyWhileTheBudgetIsFull() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    Request read = new Request.ReadFeed(enableFeed(), 0);
    putDocument("large", 5_000_000);
    ByteBudget replies = node.getHost().node().budgets().replies();
    assertThat(replies.tryReserve(46 << 20, ByteBudget.Priority.HIGH)).isTrue();

    assertThat(node.call(read).error().code()).isEqualTo(ErrorCode.OVERLOADED);
    replies.release(46 << 20);
    assertThat(node.call(read).findFeedPage().transactions()).hasSize(1);
    assertThat(sumReservedBytes()).isZero();
  }

  @Test
  void storedResultsOfResendsAreReservedAndTheirRefusalIsUnknown() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    putDocument("large", 60_000);
    Request request =
        new Request.OneShot(
            "id",
            List.of(
                new Operation.DocumentGet("c", "large", "", false),
                new Operation.DocumentPut("c", "k", "1")));
    Reply first = node.call(request);
    ByteBudget replies = node.getHost().node().budgets().replies();
    assertThat(replies.tryReserve(47 << 20, ByteBudget.Priority.HIGH)).isTrue();

    List<CompletableFuture<Reply>> resends =
        Stream.generate(() -> node.submit(request)).limit(50).toList();
    node.world.runFor(1_000);

    assertThat(resends)
        .map(reply -> reply.getNow(null).status())
        .containsOnly(Status.COMMITTED, Status.UNKNOWN);
    assertThat(node.call(request).results()).isEqualTo(first.results());
  }

  @Test
  void copiesOfScansAreReservedUntilTheReply() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    ByteBudget requests = node.getHost().node().budgets().requests();

    CompletableFuture<Reply> reply = node.submit(new Request.OneShot(null, createScans()));

    assertReserved(requests.getUsedBytes(), SCAN_COUNT * PREFIX_BYTES);
    assertThat(node.cluster.waitFor("the scans are answered", reply).error()).isNull();
    assertThat(requests.getUsedBytes()).isZero();
  }

  @Test
  void scansWhoseCopiesDoNotFitAreOverloadedAndTheirTransactionContinues() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    String handle = beginWith("writer", List.of(new Operation.DocumentPut("c", "k", "1")));
    Request step = new Request.Execute(handle, 2, createScans(), 0);
    ByteBudget requests = node.getHost().node().budgets().requests();
    assertThat(requests.tryReserve(70 << 20, ByteBudget.Priority.HIGH)).isTrue();

    Reply refusal = node.call(new Request.OneShot(null, createScans()));

    assertThat(refusal.status()).isEqualTo(Status.RETRY);
    assertThat(refusal.error().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(node.call(step).status()).isEqualTo(Status.UNKNOWN);
    requests.release(70 << 20);
    assertThat(node.call(step).results()).hasSize(SCAN_COUNT);
  }

  @Test
  void oversizeNameIsTooLarge() {
    Operation get = new Operation.DocumentGet("c".repeat(2 << 20), "k", "", false);

    Reply reply = node.call(new Request.OneShot(null, List.of(get)));

    assertThat(reply.status()).isEqualTo(Status.INVALID);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void oversizeHandlesAndCursorsAreTooLarge() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    String token = "1".repeat(2 << 20);

    assertThat(
            List.of(
                new Request.Rollback(token),
                new Request.Execute(token, 1, List.of(), 0),
                new Request.CloseSnapshot(token),
                new Request.OneShot(
                    null, List.of(new Operation.DocumentScan("c", "", "", "", "", 1, token)))))
        .map(request -> node.call(request).error().code())
        .containsOnly(ErrorCode.TOO_LARGE);
  }

  @Test
  void checkOfALargeValueIsRefusedOnlyWhileTheBudgetIsFull() {
    node.cluster.changeSchema(new SchemaChange.CreateCollection("c"));
    putDocument("large", 2_000_000);
    Request check =
        new Request.OneShot(
            null, List.of(new Operation.DocumentCheck("c", "large", "", null, "{}", null)));
    ByteBudget participants = node.getHost().node().budgets().participants();

    assertThat(participants.tryReserve(47 << 20, ByteBudget.Priority.HIGH)).isTrue();
    assertThat(node.call(check).error().code()).isEqualTo(ErrorCode.OVERLOADED);
    participants.release(47 << 20);
    assertThat(node.call(check).error().code()).isEqualTo(ErrorCode.CHECK_FAILED);
    node.world.runFor(1_000);
    assertThat(sumReservedBytes()).isZero();
  }

  private static List<Operation> createScans() {
    return Collections.nCopies(
        SCAN_COUNT, new Operation.DocumentScan("c", "p".repeat(PREFIX_BYTES), "", "", "", 1, null));
  }

  private void createTableWithDefaults() {
    createTable(
        IntStream.range(0, DEFAULT_ROW_BYTES / 1_000)
            .mapToObj(
                index ->
                    Column.of("c" + index, ColumnType.STRING)
                        .withDefault(Value.of("x".repeat(1_000)))));
  }

  private static void assertReserved(long reservedBytes, long minBytes) {
    assertThat(reservedBytes).isGreaterThanOrEqualTo(minBytes);
  }

  private long sumReservedBytes() {
    MemoryPlan budgets = node.getHost().node().budgets();
    return Stream.of(budgets.requests(), budgets.participants(), budgets.replies())
        .mapToLong(ByteBudget::getUsedBytes)
        .sum();
  }

  private String enableFeed() {
    return node.call(new Request.EnableFeed(null)).findFeedPage().cursor();
  }

  private void putDocument(String key, int byteCount) {
    Operation put = new Operation.DocumentPut("c", key, '"' + "x".repeat(byteCount) + '"');
    assertThat(node.call(new Request.OneShot("put-" + key, List.of(put))).error()).isNull();
    node.world.runFor(1_000);
  }

  private void createTable(Stream<Column> valueColumns) {
    List<Column> columns =
        Stream.concat(Stream.of(Column.of("id", ColumnType.INT64)), valueColumns).toList();
    node.cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema("t", List.of("id"), List.of(), columns)));
  }

  private static List<Operation> createRowPuts(int rowCount, Map<String, Value> values) {
    return IntStream.range(0, rowCount)
        .<Operation>mapToObj(key -> new Operation.RowPut("t", Map.of("id", Value.of(key)), values))
        .toList();
  }

  private String beginWith(String id, List<Operation> operations) {
    String handle = node.call(new Request.Begin(id, Limits.MAX_TIMEOUT_MS, null)).handle();
    assertThat(node.call(new Request.Execute(handle, 1, operations, 0)).error()).isNull();
    return handle;
  }
}
