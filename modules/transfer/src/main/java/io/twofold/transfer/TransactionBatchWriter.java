package io.twofold.transfer;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Writes the batches of a single file as ordinary transactions.
 *
 * @param idPrefix what a token with a scope needs its ids to start with, or empty
 */
public record TransactionBatchWriter(TransactionService transactions, String idPrefix)
    implements BatchWriter {
  static final int TIMEOUT_MS = 60_000;
  private static final String ID_PREFIX = "import/";
  private static final Pattern BATCH_ID =
      Pattern.compile("\\S*" + ID_PREFIX + ImportRecord.BATCH_NAME + "#[0-9]+");

  static boolean isBatchId(String id) {
    return BATCH_ID.matcher(id).matches();
  }

  @Override
  public CompletableFuture<Boolean> writeBatch(
      String batchName, List<Operation> operations, List<DocumentAttributes> attributes) {
    return submitBatch(batchName, operations, 0);
  }

  /**
   * Looks the id up first, because a duplicate may also answer this run's own resend. An id that an
   * earlier run left aborted stays so, and the batch moves on to a derived id.
   */
  private CompletableFuture<Boolean> submitBatch(
      String batchName, List<Operation> operations, int abortCount) {
    String id = formatId(batchName, abortCount);
    return transactions
        .submit(new Request.GetOutcome(id))
        .thenCompose(
            earlier ->
                earlier.status() == Status.ABORTED
                    ? submitBatch(batchName, operations, abortCount + 1)
                    : transactions
                        .submit(new Request.OneShot(id, operations, TIMEOUT_MS))
                        .thenAccept(TransactionBatchWriter::requireCommit)
                        .thenApply(_ -> earlier.isCommitted()));
  }

  /** Returns whether an earlier run has committed the batch. */
  boolean isWritten(String batchName) {
    for (int abortCount = 0; ; abortCount++) {
      Reply earlier =
          transactions.submit(new Request.GetOutcome(formatId(batchName, abortCount))).join();
      if (earlier.status() != Status.ABORTED) {
        return earlier.isCommitted();
      }
    }
  }

  /** Returns a new id for a transaction that never commits. Its time lets an abort expire. */
  String createDryRunId() {
    return "%s%s@%013d"
        .formatted(idPrefix + ID_PREFIX, UUID.randomUUID(), System.currentTimeMillis());
  }

  private String formatId(String batchName, int abortCount) {
    return idPrefix + ID_PREFIX + batchName + "#" + abortCount;
  }

  private static void requireCommit(Reply reply) {
    if (!reply.isCommitted()) {
      throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
    }
  }
}
