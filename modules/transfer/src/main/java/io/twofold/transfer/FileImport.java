package io.twofold.transfer;

import io.twofold.configuration.CommandException;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/**
 * Imports one file: a first pass validates every record, and a second writes them in batches.
 *
 * <p>A batch's name derives from the file's contents and the batch's first line. Running the same
 * import again therefore skips what is done, and overwrites no later change.
 */
public final class FileImport {
  static final String REPLACE_ADVICE = "Use --replace to overwrite what exists.";
  private static final Set<ErrorCode> DATA_ERROR_CODES =
      Set.of(
          ErrorCode.ALREADY_EXISTS,
          ErrorCode.NOT_FOUND,
          ErrorCode.BOUND_VIOLATED,
          ErrorCode.TYPE_MISMATCH);
  private static final int MAX_BATCHES_IN_FLIGHT = 16;
  private static final int MAX_CHARACTERS_IN_FLIGHT = 16 << 20;
  private static final int NAME_DIGEST_BYTES = 16;

  private final InputFile file;
  private final ImportTarget target;
  private final BatchWriter writer;
  private final ProgressLog progress = new ProgressLog();
  private final ArrayDeque<SentBatch> sentBatches = new ArrayDeque<>();
  private final Set<Object> sentKeys = new HashSet<>();
  private long sentCharacterCount;
  private long importedCount;
  private long skippedCount;

  /** The numbers of records written by this run, and by earlier runs of the same import. */
  public record Counts(long imported, long skipped) {
    Counts addCounts(Counts other) {
      return new Counts(imported + other.imported, skipped + other.skipped);
    }
  }

  /** {@code mayOvertake} says whether an earlier batch was in flight. */
  private record SentBatch(
      String name,
      List<InputRecord> records,
      boolean mayOvertake,
      CompletableFuture<Boolean> isFromEarlierRun) {}

  private FileImport(InputFile file, ImportTarget target, BatchWriter writer) {
    this.file = file;
    this.target = target;
    this.writer = writer;
  }

  /** Returns the number of records, or throws {@link CommandException} at the first invalid one. */
  public static long validateRecords(
      InputFile file, ImportTarget target, SequenceImport sequences) {
    KeyTypeCheck keyTypeCheck = new KeyTypeCheck();
    ProgressLog progress = new ProgressLog();
    LongAdder recordCount = new LongAdder();
    file.readRecords(
        input -> {
          target.validateOperation(input.operation());
          keyTypeCheck.countRecord(input);
          sequences.addOperation(input.operation());
          recordCount.increment();
          progress.report(() -> file.path() + ": checked " + input.lineNumber() + " lines");
        });
    keyTypeCheck.requireDistinctKeys(file, target);
    return recordCount.sum();
  }

  /**
   * Writes a validated file.
   *
   * @param options everything besides the file and the target that makes two imports differ
   */
  public static Counts writeRecords(
      InputFile file, ImportTarget target, String options, BatchWriter writer) throws IOException {
    FileImport run = new FileImport(file, target, writer);
    readBatches(file, target, options, run::sendBatch);
    while (!run.sentBatches.isEmpty()) {
      run.awaitOldestBatch();
    }
    return new Counts(run.importedCount, run.skippedCount);
  }

  /** Passes each batch of a file to {@code consumer}, with its name. */
  static void readBatches(
      InputFile file,
      ImportTarget target,
      String options,
      BiConsumer<String, List<InputRecord>> consumer)
      throws IOException {
    byte[] digest = InputFile.computeDigest(file.path(), target.getId() + "\n" + options + "\n");
    RecordBatcher batcher =
        new RecordBatcher(HexFormat.of().formatHex(digest, 0, NAME_DIGEST_BYTES) + "/", consumer);
    file.readRecords(batcher::addRecord);
    batcher.flushBatch();
  }

  /** Waits for earlier batches with a key of this one, so that a key's records apply in order. */
  private void sendBatch(String batchName, List<InputRecord> batch) {
    List<Object> keys = batch.stream().map(this::getKey).toList();
    // A row must not overtake the earlier row that it references.
    int maxBatchCount =
        target instanceof ImportTarget.Table table && table.referencesItself()
            ? 1
            : MAX_BATCHES_IN_FLIGHT;
    while (sentBatches.size() == maxBatchCount
        || sentCharacterCount >= MAX_CHARACTERS_IN_FLIGHT
        || !Collections.disjoint(sentKeys, keys)) {
      awaitOldestBatch();
    }
    sentKeys.addAll(keys);
    sentCharacterCount += countCharacters(batch);
    sentBatches.add(
        new SentBatch(batchName, batch, !sentBatches.isEmpty(), writeBatch(batchName, batch)));
  }

  private CompletableFuture<Boolean> writeBatch(String batchName, List<InputRecord> batch) {
    return writer.writeBatch(
        batchName,
        batch.stream().map(InputRecord::operation).toList(),
        batch.stream().map(InputRecord::attributes).toList());
  }

  /** Repeats a batch with a duplicate in a unique index, since an earlier one may have freed it. */
  private boolean awaitResult(SentBatch sent) {
    try {
      return sent.isFromEarlierRun().join();
    } catch (CompletionException e) {
      if (sent.mayOvertake()
          && e.getCause() instanceof TwofoldException cause
          && cause.getError().code() == ErrorCode.ALREADY_EXISTS
          && !isKeyConflict(cause.getError())) {
        return writeBatch(sent.name(), sent.records()).join();
      }
      throw e;
    }
  }

  private void awaitOldestBatch() {
    SentBatch sent = sentBatches.remove();
    try {
      if (awaitResult(sent)) {
        skippedCount += sent.records().size();
      } else {
        importedCount += sent.records().size();
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof TwofoldException cause
          ? createBatchError(sent.records(), cause)
          : e;
    }
    sent.records().forEach(input -> sentKeys.remove(getKey(input)));
    sentCharacterCount -= countCharacters(sent.records());
    progress.report(() -> file.path() + ": " + (importedCount + skippedCount) + " records done");
  }

  private CommandException createBatchError(List<InputRecord> records, TwofoldException failure) {
    TransactionError error = failure.getError();
    long lineNumber = records.get(Math.max(0, error.operationIndex())).lineNumber();
    if (error.code() == ErrorCode.STALE_CHANGE) {
      return file.createError(lineNumber, error.message());
    }
    if (error.code() == ErrorCode.ID_CONFLICT) {
      return file.createError(
          lineNumber,
          error.message()
              + ". An earlier run sent other values for this batch, for example before a column's default changed, so this import cannot resume. Import a file with only the missing records.");
    }
    String advice = "Run the same command again to resume.";
    if (isKeyConflict(error)) {
      advice = REPLACE_ADVICE;
    } else if (DATA_ERROR_CODES.contains(error.code())) {
      advice =
          "If you correct the line, remove the imported records first, from the file or the cluster. If you correct the cluster, run the same command again.";
    }
    return file.createError(
        lineNumber,
        "%s. The records before line %d are imported, and some later ones may be. %s"
            .formatted(error.message(), records.getFirst().lineNumber(), advice));
  }

  /** A duplicate in a unique index has the same code. */
  static boolean isKeyConflict(TransactionError error) {
    return error.code() == ErrorCode.ALREADY_EXISTS && error.message().endsWith(" already exists");
  }

  private static long countCharacters(List<InputRecord> records) {
    return records.stream().mapToLong(InputRecord::characterCount).sum();
  }

  private Object getKey(InputRecord input) {
    return target.getKey(input.operation());
  }
}
