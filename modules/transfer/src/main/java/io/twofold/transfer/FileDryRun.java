package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Has PostgreSQL check a file's rows before the first one is written. They run as steps of
 * transactions that are then abandoned. All lines of one key share a transaction, since a trigger's
 * verdict may depend on the row that a line replaces.
 *
 * @param options see {@link FileImport#writeRecords}
 */
public record FileDryRun(
    TwofoldClient client,
    TransactionBatchWriter writer,
    InputFile file,
    ImportTarget target,
    String options) {
  private static final int MAX_ATTEMPTS = 10;

  /** The size of the lines with repeated keys that one pass over the file keeps in memory. */
  private static final int PARTITION_CHARACTERS = 32 << 20;

  /** Throws {@link CommandException} at a row that its type, a check or a trigger rejects. */
  public void checkRecords(long recordCount) throws IOException {
    if (!(target instanceof ImportTarget.Table table && table.hasDryRuns())) {
      return;
    }
    RepeatedKeyFilter filter = new RepeatedKeyFilter(recordCount);
    file.readRecords(input -> filter.addKey(getKey(input)));
    LongAdder repeatedCharacterCount = new LongAdder();
    readUnwrittenRecords(
        input -> {
          boolean isRepeated = filter.mayBeRepeated(getKey(input));
          repeatedCharacterCount.add(isRepeated ? input.characterCount() : 0);
          return !isRepeated;
        },
        this::checkTransaction);
    long partitionCount = Math.ceilDiv(repeatedCharacterCount.sum(), PARTITION_CHARACTERS);
    for (long index = 0; index < partitionCount; index++) {
      long partitionIndex = index;
      checkRepeatedKeys(
          key ->
              filter.mayBeRepeated(key)
                  && Math.floorMod(key.hashCode(), partitionCount) == partitionIndex);
    }
  }

  private void checkRepeatedKeys(Predicate<Object> isSelected) throws IOException {
    Map<Object, List<InputRecord>> recordsByKey = new LinkedHashMap<>();
    readUnwrittenRecords(
        input -> isSelected.test(getKey(input)),
        records ->
            records.forEach(
                input ->
                    recordsByKey
                        .computeIfAbsent(getKey(input), _ -> new ArrayList<>())
                        .add(input)));
    List<InputRecord> transaction = new ArrayList<>();
    for (List<InputRecord> records : recordsByKey.values()) {
      transaction.addAll(records);
      if (transaction.size() > records.size() && splitIntoSteps(transaction).size() > 1) {
        checkTransaction(transaction.subList(0, transaction.size() - records.size()));
        transaction = new ArrayList<>(records);
      }
    }
    checkTransaction(transaction);
  }

  /** Passes on the selected records of each batch that no earlier run has written. */
  private void readUnwrittenRecords(
      Predicate<InputRecord> isSelected, Consumer<List<InputRecord>> consumer) throws IOException {
    ProgressLog progress = new ProgressLog();
    FileImport.readBatches(
        file,
        target,
        options,
        (batchName, records) -> {
          List<InputRecord> selected = records.stream().filter(isSelected).toList();
          if (!selected.isEmpty() && !writer.isWritten(batchName)) {
            consumer.accept(selected);
          }
          progress.report(
              () ->
                  "%s: PostgreSQL's check is at line %d"
                      .formatted(file.path(), records.getLast().lineNumber()));
        });
  }

  private void checkTransaction(List<InputRecord> records) {
    List<List<InputRecord>> steps = splitIntoSteps(records);
    boolean isDone = steps.isEmpty();
    for (int attemptCount = 1; !isDone; attemptCount++) {
      isDone = trySteps(steps, attemptCount == MAX_ATTEMPTS);
    }
  }

  /** Returns false after a temporary failure, unless {@code isLastAttempt}. */
  private boolean trySteps(List<List<InputRecord>> steps, boolean isLastAttempt) {
    Reply begun = client.call(new Request.Begin(writer.createDryRunId(), 0, null));
    String handle = begun.handle();
    if (handle == null) {
      return requireSuccess(begun, steps.getFirst(), isLastAttempt);
    }
    try {
      for (int index = 0; index < steps.size(); index++) {
        List<InputRecord> step = steps.get(index);
        Reply reply =
            client.call(
                new Request.Execute(
                    handle,
                    index + 1,
                    step.stream().map(InputRecord::operation).toList(),
                    TransactionBatchWriter.TIMEOUT_MS));
        if (!requireSuccess(reply, step, isLastAttempt)) {
          return false;
        }
      }
      return true;
    } finally {
      client.call(new Request.Abandon(handle));
    }
  }

  /** Returns false for a failure that may be retried, and throws for any other. */
  private boolean requireSuccess(Reply reply, List<InputRecord> records, boolean isLastAttempt) {
    TransactionError error = reply.error();
    if (error == null) {
      return true;
    }
    if (!isLastAttempt && (reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN)) {
      return false;
    }
    throw file.createError(
        records.get(Math.max(0, error.operationIndex())).lineNumber(),
        error.message()
            + ". This run has written nothing."
            + (FileImport.isKeyConflict(error) ? " " + FileImport.REPLACE_ADVICE : ""));
  }

  private static List<List<InputRecord>> splitIntoSteps(List<InputRecord> records) {
    List<List<InputRecord>> steps = new ArrayList<>();
    RecordBatcher batcher = new RecordBatcher("", (_, step) -> steps.add(step));
    records.forEach(batcher::addRecord);
    batcher.flushBatch();
    return steps;
  }

  private Object getKey(InputRecord input) {
    return target.getKey(input.operation());
  }
}
