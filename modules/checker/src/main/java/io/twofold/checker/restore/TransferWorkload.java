package io.twofold.checker.restore;

import io.twofold.checker.workload.Scheduler;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Clients that each commit one {@link Transfer} after another, and remember when. */
public final class TransferWorkload {
  /** The tables and collections that must exist, and be empty, before the start. */
  public static final List<SchemaChange> SCHEMA =
      List.of(
          createTable(Transfer.ACCOUNTS, "balance"),
          createTable(Transfer.TRANSFERS, "client"),
          new SchemaChange.CreateCollection(Transfer.JOURNALS),
          new SchemaChange.CreateCollection(Transfer.RECEIPTS));

  static final int CLIENT_COUNT = 6;
  static final Request CREATE_ACCOUNTS =
      new Request.OneShot(
          "accounts",
          IntStream.range(0, Transfer.ACCOUNT_COUNT)
              .<Operation>mapToObj(
                  id ->
                      new Operation.RowPut(
                          Transfer.ACCOUNTS, Transfer.toKey(id), Map.of("balance", Value.of(0))))
              .toList(),
          Transfer.TIMEOUT_MS);

  private final Resender resender;
  private final RandomGenerator random;
  private final int maxThinkTimeMs;
  private final List<Transfer> transfers = new ArrayList<>();
  private final CompletableFuture<Integer> completion = new CompletableFuture<>();
  private long sequence;
  private int runningClientCount = CLIENT_COUNT;
  private volatile boolean isStopped;

  public TransferWorkload(
      TransactionService service, Scheduler scheduler, long seed, int maxThinkTimeMs) {
    this.resender = new Resender(service, scheduler);
    this.random = new SplittableRandom(seed);
    this.maxThinkTimeMs = maxThinkTimeMs;
  }

  /** Completes once the accounts exist and the clients run. May be called from any thread. */
  public CompletableFuture<?> start() {
    return resender
        .sendUntilFinal(CREATE_ACCOUNTS)
        .thenRunAsync(
            () -> IntStream.range(0, CLIENT_COUNT).forEach(client -> runClient(client, -1)),
            task -> resender.scheduler().schedule(0, task));
  }

  /**
   * Completes with the number of transfers once all have committed. May be called from any thread.
   */
  public CompletableFuture<Integer> finish() {
    isStopped = true;
    return completion;
  }

  /** Returns the present moment. */
  public Transfer.Moment advanceTime() {
    return new Transfer.Moment(++sequence, resender.scheduler().wallClockMs());
  }

  /** Describes how {@code data} is not the state after a prefix of the history. */
  public List<String> findPrefixViolations(TransferData data) {
    long[] expectedBalances = new long[Transfer.ACCOUNT_COUNT];
    Set<Integer> expectedReceipts = new TreeSet<>(data.numbers);
    Transfer.Moment latestStart = new Transfer.Moment(0, 0);
    for (int number : data.numbers) {
      Transfer transfer = transfers.get(number);
      expectedBalances[transfer.getSourceAccount()] -= number;
      expectedBalances[transfer.getTargetAccount()] += number;
      expectedReceipts.remove(transfer.previous);
      latestStart = transfer.started;
    }
    List<String> violations = new ArrayList<>(findOmissions(data, latestStart));
    if (!Arrays.equals(data.balances, expectedBalances)) {
      violations.add(
          "the balances are %s, expected %s"
              .formatted(Arrays.toString(data.balances), Arrays.toString(expectedBalances)));
    }
    if (!data.journaledNumbers.stream().sorted().toList().equals(List.copyOf(data.numbers))) {
      violations.add(
          "the %d journal entries do not match the %d rows"
              .formatted(data.journaledNumbers.size(), data.numbers.size()));
    }
    if (!data.receiptNumbers.equals(expectedReceipts)) {
      violations.add(
          "the receipts are %s, expected %s".formatted(data.receiptNumbers, expectedReceipts));
    }
    return violations;
  }

  /**
   * Describes the transfers that were acknowledged before {@code moment} and that {@code data}
   * lacks.
   */
  public List<String> findOmissions(TransferData data, Transfer.Moment moment) {
    return describeTransfers(
        transfer ->
            transfer.acknowledged.sequence() < moment.sequence()
                && !data.numbers.contains(transfer.number),
        "was acknowledged, but is missing");
  }

  /** Describes how {@code data} is not the state at a time of the clock that the nodes share. */
  public List<String> findTimeViolations(TransferData data, long timeMs) {
    return describeTransfers(
        transfer ->
            data.numbers.contains(transfer.number)
                ? transfer.started.timeMs() > timeMs
                : transfer.acknowledged.timeMs() < timeMs,
        "is on the wrong side of the time " + timeMs);
  }

  /**
   * Describes how {@code outcomes} would let a redelivery skip a transfer or apply it twice (B1).
   */
  public List<String> findOutcomeViolations(TransferData data, Map<String, Status> outcomes) {
    return describeTransfers(
        transfer -> {
          Status first = outcomes.get(transfer.getId(false));
          return outcomes.get(transfer.getId(true)) == Status.COMMITTED
              ? first != Status.ABORTED || !data.numbers.contains(transfer.number)
              : (first == Status.COMMITTED) != data.numbers.contains(transfer.number);
        },
        "has outcomes that do not match its data");
  }

  List<Transfer> listTransfers() {
    return transfers;
  }

  private List<String> describeTransfers(Predicate<Transfer> isViolation, String description) {
    return transfers.stream()
        .filter(isViolation)
        .map(transfer -> transfer.getId(false) + " " + description)
        .toList();
  }

  private void runClient(int client, int previous) {
    if (isStopped) {
      if (--runningClientCount == 0) {
        completion.complete(transfers.size());
      }
      return;
    }
    Transfer transfer =
        new Transfer(transfers.size(), client, previous, random.nextBoolean(), advanceTime());
    transfers.add(transfer);
    CompletableFuture<?> aborted =
        transfer.abortsFirstId
            ? resender.sendUntilFinal(new Request.Resolve(transfer.getId(false)))
            : CompletableFuture.allOf();
    var _ =
        aborted
            .thenCompose(_ -> resender.sendUntilFinal(transfer.toRequest(transfer.abortsFirstId)))
            .thenAccept(reply -> onFinalReply(transfer, reply));
  }

  private void onFinalReply(Transfer transfer, Reply reply) {
    if (!reply.isCommitted()) {
      completion.completeExceptionally(new IllegalStateException("a transfer got " + reply));
      return;
    }
    transfer.acknowledged = advanceTime();
    resender
        .scheduler()
        .schedule(
            random.nextInt(maxThinkTimeMs), () -> runClient(transfer.client, transfer.number));
  }

  private static SchemaChange createTable(String name, String column) {
    return new SchemaChange.CreateTable(
        new TableSchema(
            name,
            List.of("id"),
            List.of(),
            List.of(Column.of("id", ColumnType.INT64), Column.of(column, ColumnType.INT64))));
  }
}
