package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Has PostgreSQL check a file's rows before the first one is written. Each batch runs as a step of
 * a transaction that is then abandoned.
 */
public record FileDryRun(TwofoldClient client, TransactionBatchWriter writer, InputFile file) {
  private static final int MAX_ATTEMPTS = 10;

  /**
   * Throws {@link CommandException} at the first row that its type, a check or a trigger rejects.
   * If that row replaces one of an earlier batch, which its dry run does not see, the rejection is
   * inconclusive and the check ends.
   */
  public void checkRecords(ImportTarget target, String options) throws IOException {
    if (target instanceof ImportTarget.Table table && table.hasDryRuns()) {
      ProgressLog progress = new ProgressLog();
      AtomicBoolean isInconclusive = new AtomicBoolean();
      FileImport.readBatches(
          file,
          target,
          options,
          (batchName, records) -> {
            if (isInconclusive.get()) {
              return;
            }
            if (!writer.isWritten(batchName)) {
              isInconclusive.set(!checkBatch(target, records));
            }
            progress.report(
                () ->
                    "%s: PostgreSQL has checked %d lines"
                        .formatted(file.path(), records.getLast().lineNumber()));
          });
    }
  }

  /** Returns false if the result is inconclusive. */
  private boolean checkBatch(ImportTarget target, List<InputRecord> records) {
    List<Operation> operations = records.stream().map(InputRecord::operation).toList();
    Reply reply = tryOperations(operations);
    for (int attemptCount = 1; attemptCount < MAX_ATTEMPTS && isTemporary(reply); attemptCount++) {
      reply = tryOperations(operations);
    }
    TransactionError error = reply.error();
    if (error != null) {
      InputRecord rejected = records.get(Math.max(0, error.operationIndex()));
      if (rejected.operation() instanceof Operation.RowPut
          && hasKeyBefore(
              target, target.getKey(rejected.operation()), records.getFirst().lineNumber())) {
        return false;
      }
      throw file.createError(
          rejected.lineNumber(),
          error.message()
              + ". This run has written nothing."
              + (FileImport.isKeyConflict(error) ? " " + FileImport.REPLACE_ADVICE : ""));
    }
    return true;
  }

  private boolean hasKeyBefore(ImportTarget target, Object key, long lineNumber) {
    AtomicBoolean isFound = new AtomicBoolean();
    file.readRecords(
        input -> {
          if (input.lineNumber() < lineNumber && key.equals(target.getKey(input.operation()))) {
            isFound.set(true);
          }
        });
    return isFound.get();
  }

  private Reply tryOperations(List<Operation> operations) {
    Reply begun = client.call(new Request.Begin(writer.createDryRunId(), 0, null));
    String handle = begun.handle();
    if (handle == null) {
      return begun;
    }
    try {
      return client.call(
          new Request.Execute(handle, 1, operations, TransactionBatchWriter.TIMEOUT_MS));
    } finally {
      client.call(new Request.Abandon(handle));
    }
  }

  private static boolean isTemporary(Reply reply) {
    return reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN;
  }
}
