package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.ErrorCode;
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
import org.jspecify.annotations.Nullable;

/**
 * Has PostgreSQL check a file's rows before the first one is written. They run as steps of
 * transactions that are then abandoned. All lines of one key share a transaction, since a trigger's
 * verdict may depend on the row that a line replaces. Lines that exceed a transaction continue in
 * another after the key's first line, unless the table has an update trigger.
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

  /** The unchecked lines of one key. */
  private static final class KeyLines {
    final List<InputRecord> records = new ArrayList<>();
    long characterCount;
    boolean isCheckEnded;
  }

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
    Map<Object, KeyLines> linesByKey = new LinkedHashMap<>();
    readUnwrittenRecords(
        input -> isSelected.test(getKey(input)),
        records ->
            records.forEach(
                input ->
                    addLine(
                        linesByKey.computeIfAbsent(getKey(input), _ -> new KeyLines()), input)));
    List<InputRecord> transaction = new ArrayList<>();
    for (KeyLines lines : linesByKey.values()) {
      List<InputRecord> records = lines.records;
      transaction.addAll(records);
      if (transaction.size() > records.size() && splitIntoSteps(transaction).size() > 1) {
        checkTransaction(transaction.subList(0, transaction.size() - records.size()));
        transaction = new ArrayList<>(records);
      }
    }
    checkTransaction(transaction);
  }

  /** Checks a key's lines early once they exceed {@link #PARTITION_CHARACTERS}. */
  private void addLine(KeyLines lines, InputRecord input) {
    if (lines.characterCount > PARTITION_CHARACTERS) {
      checkTransaction(lines.records);
      lines.characterCount = 0;
      lines.isCheckEnded = hasUpdateTrigger();
      lines.records.subList(lines.isCheckEnded ? 0 : 1, lines.records.size()).clear();
    }
    if (!lines.isCheckEnded) {
      lines.records.add(input);
      lines.characterCount += input.characterCount();
    }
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
    int repeatedCount = 0;
    while (steps.size() > repeatedCount) {
      int checkedCount = 0;
      for (int attemptCount = 1; checkedCount == 0; attemptCount++) {
        checkedCount = trySteps(steps, repeatedCount, attemptCount == MAX_ATTEMPTS);
      }
      // In another transaction, the trigger would compare the next line with the wrong row.
      if (hasUpdateTrigger()) {
        return;
      }
      // Several steps have one key. Without its first line, the next would run as an insertion.
      steps = new ArrayList<>(steps.subList(checkedCount, steps.size()));
      steps.addFirst(List.of(records.getFirst()));
      repeatedCount = 1;
    }
  }

  /**
   * Returns how many of {@code steps} fit a transaction, or 0 after a temporary failure, unless
   * {@code isLastAttempt}. One step beyond the first {@code repeatedCount} must fit.
   */
  private int trySteps(List<List<InputRecord>> steps, int repeatedCount, boolean isLastAttempt) {
    Reply begun = client.call(new Request.Begin(writer.createDryRunId(), 0, null));
    String handle = begun.handle();
    if (handle == null) {
      requireSuccess(begun, steps.getFirst(), isLastAttempt);
      return 0;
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
        if (index > repeatedCount && isTransactionFull(reply.error(), isLastAttempt)) {
          return index;
        }
        if (!requireSuccess(reply, step, isLastAttempt)) {
          return 0;
        }
      }
      return steps.size();
    } finally {
      client.call(new Request.Abandon(handle));
    }
  }

  /** The error of a row that is too large names its operation. */
  private static boolean isTransactionFull(
      @Nullable TransactionError error, boolean isLastAttempt) {
    return error != null
        && ((error.code() == ErrorCode.OVERLOADED && isLastAttempt)
            || (error.code() == ErrorCode.TOO_LARGE && error.operationIndex() < 0));
  }

  private boolean hasUpdateTrigger() {
    return target instanceof ImportTarget.Table table && table.hasUpdateTrigger();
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
