package io.twofold.bench.interfaces;

import static io.twofold.client.Operations.addToRow;
import static io.twofold.client.Operations.appendToDocument;
import static io.twofold.client.Operations.columns;
import static io.twofold.client.Operations.getDocument;
import static io.twofold.client.Operations.getRow;
import static io.twofold.client.Operations.putDocument;
import static io.twofold.client.Operations.putRow;
import static io.twofold.client.Operations.scanRows;
import static io.twofold.client.Operations.setInDocument;
import static java.util.Objects.requireNonNull;

import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.fleet.Ledger;
import io.twofold.bench.load.BulkRunner;
import io.twofold.client.Operations;
import io.twofold.model.ClusterService;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The timed features, with their data and its audit. */
final class Features {
  private static final int PARTITION_COUNT = 200;
  private static final int PARTITION_LENGTH = 500;
  private static final int LARGE_OPERATION_COUNT = 1_000;
  private static final int SMALL_DOCUMENT_COUNT = 1_000;
  private static final int LARGE_DOCUMENT_COUNT = 4;
  private static final int MANY_CALLERS = 256;
  private static final int FEW_CALLERS = 4;
  private static final String AMOUNT = "amount";
  private static final String SMALL_DOCUMENT = createDocument(1_000);
  private static final String MEDIUM_DOCUMENT = createDocument(1_000_000);
  private static final String LARGE_DOCUMENT = createDocument(10_000_000);

  private final BenchmarkRun run;
  private final TransactionService service;
  private final String storeName;
  private final InvoiceTable invoices;
  private final AtomicLong addedPriceCount = new AtomicLong();
  private final AtomicLong transactionCount = new AtomicLong();
  private final AtomicLong addedAmount = new AtomicLong();
  private final Map<String, Integer> appendCountByKey = new ConcurrentHashMap<>();

  Features(BenchmarkRun run) {
    this.run = run;
    service = run.getTarget().transactions();
    storeName = "items_" + run.getOptions().runName();
    invoices = new InvoiceTable("invoices_" + run.getOptions().runName());
  }

  List<Feature> list() {
    return List.of(
        new Feature(
            "check_in",
            MANY_CALLERS,
            (caller, random) -> run.getTransactions().callCheckIn(caller::call, random)),
        new Feature("get_row", MANY_CALLERS, (caller, random) -> getRows(caller, random, 1)),
        new Feature("get_1kb_document", MANY_CALLERS, this::getSmallDocument),
        new Feature("get_array_slice", MANY_CALLERS, this::getLastElement),
        new Feature(
            "scan_100_rows",
            MANY_CALLERS,
            (caller, random) ->
                scan(caller, columns("group_id", random.nextInt(PARTITION_COUNT)), 100)),
        new Feature("scan_10000_rows", FEW_CALLERS, (caller, _) -> scan(caller, Map.of(), 10_000)),
        new Feature(
            "reverse_scan_10_rows",
            MANY_CALLERS,
            (caller, random) -> scanLastDays(caller, random, 10)),
        new Feature(
            "reverse_scan_10000_rows",
            FEW_CALLERS,
            (caller, random) -> scanLastDays(caller, random, InvoiceTable.DAY_COUNT)),
        new Feature(
            "scan_11_documents",
            MANY_CALLERS,
            (caller, random) -> scanDocuments(caller, "small-" + random.nextInt(10, 100), 11)),
        new Feature(
            "scan_1000_documents",
            FEW_CALLERS,
            (caller, _) -> scanDocuments(caller, "small-", SMALL_DOCUMENT_COUNT)),
        new Feature("add_decimal", MANY_CALLERS, (caller, random) -> addPrices(caller, random, 1)),
        new Feature(
            "add_1000_decimals",
            FEW_CALLERS,
            (caller, random) -> addPrices(caller, random, LARGE_OPERATION_COUNT)),
        new Feature(
            "update_by_expression",
            MANY_CALLERS,
            (caller, random) -> updateRows(caller, List.of(chooseKey(random)))),
        new Feature(
            "update_one_busy_row_by_expression",
            MANY_CALLERS,
            (caller, _) -> updateRows(caller, List.of(getKey(0)))),
        new Feature(
            "update_100_rows_by_expression",
            FEW_CALLERS,
            (caller, random) ->
                updateRows(caller, Stream.generate(() -> chooseKey(random)).limit(100).toList())),
        new Feature("interactive", MANY_CALLERS, this::runInteractive),
        new Feature(
            "get_1000_rows",
            FEW_CALLERS,
            (caller, random) -> getRows(caller, random, LARGE_OPERATION_COUNT)),
        new Feature("add_to_1000_rows", FEW_CALLERS, this::addToRows),
        new Feature(
            "append_to_1kb_document",
            FEW_CALLERS,
            (caller, random) -> append(caller, "short-" + random.nextInt(LARGE_DOCUMENT_COUNT))),
        new Feature(
            "append_to_10mb_document",
            FEW_CALLERS,
            (caller, random) -> append(caller, chooseLargeKey(random))),
        new Feature(
            "set_in_10mb_document",
            FEW_CALLERS,
            (caller, random) ->
                write(
                    caller,
                    List.of(setInDocument(storeName, chooseLargeKey(random), "/state", "1")),
                    _ -> {})),
        new Feature(
            "get_field_of_10mb_document",
            FEW_CALLERS,
            (caller, random) -> getJson(caller, chooseLargeKey(random), "/state", "1"::equals)),
        new Feature(
            "get_10mb_document",
            FEW_CALLERS,
            (caller, random) ->
                getJson(
                    caller,
                    chooseLargeKey(random),
                    "",
                    json -> json.length() >= LARGE_DOCUMENT.length())),
        new Feature(
            "put_1mb_document",
            FEW_CALLERS,
            (caller, random) ->
                write(
                    caller,
                    List.of(
                        putDocument(storeName, "medium-" + random.nextInt(64), MEDIUM_DOCUMENT)),
                    _ -> {})));
  }

  void load() {
    List<Column> columns =
        Stream.of("group_id", "item_id", AMOUNT)
            .map(name -> Column.of(name, ColumnType.INT64))
            .toList();
    ClusterService cluster = run.getTarget().cluster();
    TableSchema schema =
        new TableSchema(storeName, List.of("group_id"), List.of("item_id"), columns);
    cluster.changeSchema(new SchemaChange.CreateTable(schema)).join();
    cluster.changeSchema(new SchemaChange.CreateCollection(storeName)).join();
    cluster.changeSchema(new SchemaChange.CreateTable(invoices.createSchema())).join();
    loadRanges(InvoiceTable.ROW_COUNT, PARTITION_LENGTH, invoices::putEmptyRow);
    loadRanges(
        PARTITION_COUNT * PARTITION_LENGTH,
        PARTITION_LENGTH,
        row -> putRow(storeName, getKey(row), columns(AMOUNT, 0)));
    loadRanges(
        SMALL_DOCUMENT_COUNT,
        100,
        index -> putDocument(storeName, "small-" + index, SMALL_DOCUMENT));
    loadRanges(
        SMALL_DOCUMENT_COUNT,
        100,
        index -> putDocument(storeName, "array-" + index, "[" + "0,".repeat(499) + "1]"));
    loadRanges(
        LARGE_DOCUMENT_COUNT, 1, index -> putDocument(storeName, "short-" + index, SMALL_DOCUMENT));
    loadRanges(
        LARGE_DOCUMENT_COUNT, 1, index -> putDocument(storeName, "large-" + index, LARGE_DOCUMENT));
  }

  /**
   * Checks that the rows sum to the committed adds, and that each log has its committed appends.
   */
  void audit() {
    long amount = 0;
    for (int group = 0; group < PARTITION_COUNT; group++) {
      Operation scan = scanRows(storeName, columns("group_id", group), PARTITION_LENGTH, null);
      Result.Rows page = (Result.Rows) BulkRunner.commit(service, null, List.of(scan)).getFirst();
      amount +=
          page.rows().stream().mapToLong(row -> requireNonNull(row.get(AMOUNT)).asLong()).sum();
    }
    expect(
        amount == addedAmount.get(), "the rows sum to " + amount + " after adds of " + addedAmount);
    auditInvoices();
    appendCountByKey.forEach(
        (key, count) -> {
          Operation check = new Operation.DocumentCheck(storeName, key, "/log", null, null, count);
          Reply reply =
              BulkRunner.submitUntilFinal(service, new Request.OneShot(null, List.of(check)));
          expect(reply.isCommitted(), "after " + count + " appends: " + reply.error());
        });
  }

  private void auditInvoices() {
    List<Operation> scans =
        IntStream.range(0, InvoiceTable.CUSTOMER_COUNT)
            .mapToObj(customer -> invoices.scanLastDays(customer, InvoiceTable.DAY_COUNT))
            .toList();
    BigDecimal total =
        BulkRunner.commit(service, null, scans).stream()
            .map(page -> InvoiceTable.sumTotals((Result.Rows) page))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    BigDecimal added = InvoiceTable.PRICE.multiply(BigDecimal.valueOf(addedPriceCount.get()));
    expect(total.compareTo(added) == 0, "the invoices sum to " + total + " after adds of " + added);
  }

  private Reply scanLastDays(Caller caller, RandomGenerator random, int dayCount) {
    Operation scan = invoices.scanLastDays(random.nextInt(InvoiceTable.CUSTOMER_COUNT), dayCount);
    return read(caller, List.of(scan), result -> InvoiceTable.hasLastDays(result, dayCount));
  }

  private Reply addPrices(Caller caller, RandomGenerator random, int count) {
    List<Operation> adds =
        random.ints(count, 0, InvoiceTable.ROW_COUNT).mapToObj(invoices::addPrice).toList();
    return write(caller, adds, isApplied -> addedPriceCount.addAndGet(isApplied ? count : 0));
  }

  private void loadRanges(int count, int rangeLength, IntFunction<Operation> createWrite) {
    BulkRunner.forEachRange(
        count,
        rangeLength,
        (start, end) ->
            BulkRunner.commit(
                service, createId(), IntStream.range(start, end).mapToObj(createWrite).toList()));
  }

  private Reply getRows(Caller caller, RandomGenerator random, int count) {
    List<Operation> reads =
        Stream.generate(() -> getRow(storeName, chooseKey(random))).limit(count).toList();
    return read(caller, reads, result -> result instanceof Result.Row);
  }

  private Reply getSmallDocument(Caller caller, RandomGenerator random) {
    return getJson(
        caller, "small-" + random.nextInt(SMALL_DOCUMENT_COUNT), "", SMALL_DOCUMENT::equals);
  }

  private Reply scanDocuments(Caller caller, String prefix, int expectedCount) {
    return read(
        caller,
        List.of(Operations.scanDocuments(storeName, prefix, 0, null)),
        result ->
            result instanceof Result.Documents page
                && page.documents().size() == expectedCount
                && page.documents().stream()
                    .allMatch(found -> SMALL_DOCUMENT.equals(found.json())));
  }

  private Reply getLastElement(Caller caller, RandomGenerator random) {
    return read(
        caller,
        List.of(
            Operations.getArraySlice(
                storeName, "array-" + random.nextInt(SMALL_DOCUMENT_COUNT), "", -1, 1)),
        new Result.Document("[1]")::equals);
  }

  private Reply getJson(Caller caller, String key, String path, Predicate<String> isExpected) {
    return read(
        caller,
        List.of(getDocument(storeName, key, path)),
        result -> result instanceof Result.Document document && isExpected.test(document.json()));
  }

  private Reply scan(Caller caller, Map<String, Value> partitionKey, int limit) {
    return read(
        caller,
        List.of(scanRows(storeName, partitionKey, limit, null)),
        result ->
            result instanceof Result.Rows page
                && !page.rows().isEmpty()
                && page.rows().size() <= limit);
  }

  private Reply addToRows(Caller caller, RandomGenerator random) {
    List<Operation> adds =
        Stream.generate(() -> addToRow(storeName, chooseKey(random), columns(AMOUNT, 1)))
            .limit(LARGE_OPERATION_COUNT)
            .toList();
    return write(caller, adds, isApplied -> addedAmount.addAndGet(isApplied ? adds.size() : 0));
  }

  private Reply updateRows(Caller caller, List<Map<String, Value>> keys) {
    Map<String, String> increment = Map.of(AMOUNT, "amount + step");
    List<Operation> updates =
        keys.stream()
            .map(
                key ->
                    Operations.updateRowByExpressions(
                        storeName, key, increment, columns("step", 1), "amount >= 0"))
            .toList();
    return write(caller, updates, isApplied -> addedAmount.addAndGet(isApplied ? keys.size() : 0));
  }

  private Reply append(Caller caller, String key) {
    return write(
        caller,
        List.of(appendToDocument(storeName, key, "/log", "{\"speed\":41}")),
        isApplied -> appendCountByKey.merge(key, isApplied ? 1 : 0, Integer::sum));
  }

  private Reply runInteractive(Caller caller, RandomGenerator random) {
    String id = createId();
    Map<String, Value> key = chooseKey(random);
    Reply reply = caller.call(new Request.Begin(id, 0, null));
    String handle = reply.handle();
    if (handle != null) {
      reply =
          caller.call(
              new Request.Execute(
                  handle, 1, List.of(new Operation.RowGet(storeName, key, true)), 0));
    }
    if (handle != null && reply.status() == Status.ACTIVE) {
      reply =
          caller.call(
              new Request.Commit(
                  handle, 2, List.of(addToRow(storeName, key, columns(AMOUNT, 1))), 0));
    }
    run.getLedger().recordReply(id, reply, isApplied -> addedAmount.addAndGet(isApplied ? 1 : 0));
    return reply;
  }

  private Reply read(Caller caller, List<Operation> reads, Predicate<Result> isExpected) {
    Reply reply = caller.call(new Request.OneShot(null, reads));
    boolean isCorrect =
        reply.results().size() == reads.size() && reply.results().stream().allMatch(isExpected);
    if (reply.status() != Status.RETRY && !isCorrect) {
      expect(
          false, reads.getFirst() + " got a wrong " + reply.status() + " reply: " + reply.error());
    }
    return reply;
  }

  private Reply write(
      Caller caller, List<Operation> writes, Ledger.InDoubtResolution inDoubtResolution) {
    String id = createId();
    Reply reply = caller.call(new Request.OneShot(id, writes));
    run.getLedger().recordReply(id, reply, inDoubtResolution);
    return reply;
  }

  private void expect(boolean condition, String violation) {
    if (!condition) {
      run.getLedger().addViolation(violation);
    }
  }

  private String createId() {
    return run.getFleet().createTransactionId("feature-" + transactionCount.incrementAndGet());
  }

  private static String chooseLargeKey(RandomGenerator random) {
    return "large-" + random.nextInt(LARGE_DOCUMENT_COUNT);
  }

  private static Map<String, Value> chooseKey(RandomGenerator random) {
    return getKey(random.nextInt(PARTITION_COUNT * PARTITION_LENGTH));
  }

  private static Map<String, Value> getKey(int row) {
    return columns("group_id", row / PARTITION_LENGTH, "item_id", row % PARTITION_LENGTH);
  }

  /** Returns a document of about {@code length} bytes, most of them in an array of readings. */
  private static String createDocument(int length) {
    String readings =
        new SplittableRandom(length)
            .ints(length / 26, 10_000, 100_000)
            .mapToObj(digits -> "{\"lat\":" + digits + ",\"lon\":" + (109_999 - digits) + "}")
            .collect(Collectors.joining(","));
    return "{\"readings\":[" + readings + "],\"log\":[],\"state\":1}";
  }
}
