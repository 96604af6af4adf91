package io.twofold.checker.restore;

import io.twofold.checker.workload.Scheduler;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a restored cluster, sends it every event of a finished workload again, and reads it again.
 */
public final class Redelivery {
  private static final int READ_BATCH_SIZE = 100;

  /**
   * The findings.
   *
   * @param restored what the cluster held before the redelivery
   */
  public record Report(TransferData restored, List<String> violations) {}

  private final TransferWorkload workload;
  private final Resender resender;
  private final List<String> violations = new ArrayList<>();

  private Redelivery(TransferWorkload workload, Resender resender) {
    this.workload = workload;
    this.resender = resender;
  }

  /** Checks the cluster of {@code service}. May be called from any thread. */
  public static CompletableFuture<Report> checkCluster(
      TransferWorkload workload, TransactionService service, Scheduler scheduler) {
    Redelivery redelivery = new Redelivery(workload, new Resender(service, scheduler));
    return CompletableFuture.completedFuture(redelivery)
        .thenComposeAsync(
            _ -> redelivery.readData().thenCompose(redelivery::redeliverAll),
            task -> scheduler.schedule(0, task));
  }

  private CompletableFuture<Report> redeliverAll(TransferData restored) {
    violations.addAll(workload.findPrefixViolations(restored));
    CompletableFuture<?>[] clients = new CompletableFuture<?>[TransferWorkload.CLIENT_COUNT];
    Arrays.fill(clients, resender.sendUntilFinal(TransferWorkload.CREATE_ACCOUNTS));
    for (Transfer transfer : workload.listTransfers()) {
      clients[transfer.client] =
          clients[transfer.client].thenCompose(
              _ -> redeliverTransfer(transfer, restored.numbers.contains(transfer.number)));
    }
    return CompletableFuture.allOf(clients)
        .thenCompose(_ -> readData())
        .thenApply(
            redelivered -> {
              Stream.of(
                      workload.findPrefixViolations(redelivered),
                      workload.findOmissions(redelivered, Transfer.Moment.NEVER))
                  .flatMap(List::stream)
                  .forEach(violation -> violations.add("after the redelivery, " + violation));
              return new Report(restored, violations);
            });
  }

  private CompletableFuture<Void> redeliverTransfer(Transfer transfer, boolean isRestored) {
    return resender
        .sendUntilFinal(transfer.toRequest(false))
        .thenCompose(
            reply ->
                reply.status() == Status.ABORTED
                    ? resender.sendUntilFinal(transfer.toRequest(true))
                    : CompletableFuture.completedFuture(reply))
        .thenAccept(
            reply -> {
              // A resend after a timeout makes a duplicate of a transfer that was not restored.
              if (!reply.isCommitted() || (isRestored && !reply.duplicate())) {
                violations.add(
                    "the redelivery of a transfer that was %s got %s"
                        .formatted(isRestored ? "restored" : "lost", reply));
              }
            });
  }

  private CompletableFuture<TransferData> readData() {
    List<Operation> reads = new ArrayList<>();
    IntStream.range(0, Transfer.ACCOUNT_COUNT)
        .forEach(
            id -> reads.add(new Operation.RowGet(Transfer.ACCOUNTS, Transfer.toKey(id), false)));
    IntStream.range(0, Transfer.JOURNAL_COUNT)
        .forEach(id -> reads.add(new Operation.DocumentGet(Transfer.JOURNALS, "" + id, "", false)));
    for (Transfer transfer : workload.listTransfers()) {
      reads.add(new Operation.RowGet(Transfer.TRANSFERS, Transfer.toKey(transfer.number), false));
      reads.add(new Operation.DocumentGet(Transfer.RECEIPTS, "" + transfer.number, "", false));
    }
    CompletableFuture<TransferData> data = CompletableFuture.completedFuture(new TransferData());
    for (List<Operation> batch :
        reads.stream().gather(Gatherers.windowFixed(READ_BATCH_SIZE)).toList()) {
      data =
          data.thenCompose(
              partial ->
                  resender
                      .sendUntilFinal(new Request.OneShot(null, batch, Transfer.TIMEOUT_MS))
                      .thenApply(reply -> addResults(partial, batch, reply)));
    }
    return data;
  }

  private static TransferData addResults(TransferData data, List<Operation> reads, Reply reply) {
    if (!reply.isCommitted()) {
      throw new IllegalStateException("a read of the restored cluster got " + reply);
    }
    for (int index = 0; index < reads.size(); index++) {
      Result result = reply.results().get(index);
      if (reads.get(index) instanceof Operation.RowGet read && result instanceof Result.Row row) {
        data.addRow(read.table(), row.columns());
      } else if (reads.get(index) instanceof Operation.DocumentGet read
          && result instanceof Result.Document document) {
        data.addDocument(read.collection(), read.key(), document.json());
      }
    }
    return data;
  }
}
