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

/**
 * Has PostgreSQL check a file's rows before the first one is written. Each batch runs as a step of
 * a transaction that is then abandoned.
 */
public record FileDryRun(TwofoldClient client, TransactionBatchWriter writer, InputFile file) {
  private static final int MAX_ATTEMPTS = 10;

  /**
   * Throws {@link CommandException} at the first row that its type, a check or a trigger rejects.
   */
  public void checkRecords(ImportTarget target, String options) throws IOException {
    if (target instanceof ImportTarget.Table table && table.hasDryRuns()) {
      ProgressLog progress = new ProgressLog();
      FileImport.readBatches(
          file,
          target,
          options,
          (batchName, records) -> {
            if (!writer.isWritten(batchName)) {
              checkBatch(records);
            }
            progress.report(
                () ->
                    "%s: PostgreSQL has checked %d lines"
                        .formatted(file.path(), records.getLast().lineNumber()));
          });
    }
  }

  private void checkBatch(List<InputRecord> records) {
    List<Operation> operations = records.stream().map(InputRecord::operation).toList();
    Reply reply = tryOperations(operations);
    for (int attemptCount = 1; attemptCount < MAX_ATTEMPTS && isTemporary(reply); attemptCount++) {
      reply = tryOperations(operations);
    }
    TransactionError error = reply.error();
    if (error != null) {
      throw file.createError(
          records.get(Math.max(0, error.operationIndex())).lineNumber(),
          error.message()
              + ". This run has written nothing."
              + (FileImport.isKeyConflict(error) ? " " + FileImport.REPLACE_ADVICE : ""));
    }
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
