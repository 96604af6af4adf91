package io.twofold.transfer;

import static java.util.Objects.requireNonNull;

import io.twofold.configuration.CommandException;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionService;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Imports one file: a first pass validates every record, and a second writes them in batches.
 *
 * <p>Each batch is a transaction whose id derives from the file's contents and the batch's first
 * line. Running the same import again therefore skips what is done, and overwrites no later change.
 */
public final class FileImport {
  private static final int MAX_BATCHES_IN_FLIGHT = 16;
  private static final int BATCH_TIMEOUT_MS = 60_000;
  private static final int ID_DIGEST_BYTES = 16;
  private static final String FILE_ID_PREFIX = "import/";

  /** Follows a batch id prefix. No batch has it, since lines count from 1. */
  private static final String SINGLE_FILE_MARKER_SUFFIX = "0#0";

  private static final Pattern BATCH_ID =
      Pattern.compile(
          "("
              + FILE_ID_PREFIX
              + "|"
              + StoreImport.BATCH_ID_PREFIX
              + "[0-9]+/)"
              + StoreImport.BATCH_ID_SUFFIX.pattern());

  private final TransactionService transactions;
  private final InputFile file;
  private final ImportTarget target;
  private final String options;
  private final String idPrefix;
  private final ProgressLog progress = new ProgressLog();
  private final ArrayDeque<SentBatch> sentBatches = new ArrayDeque<>();
  private final Set<Object> sentKeys = new HashSet<>();
  private boolean isMarkerDue;
  private long recordCount;
  private long importedCount;
  private long skippedCount;

  /** The numbers of records written by this run, and by earlier runs of the same import. */
  public record Counts(long imported, long skipped) {
    Counts addCounts(Counts other) {
      return new Counts(imported + other.imported, skipped + other.skipped);
    }
  }

  private record SentBatch(List<InputRecord> records, CompletableFuture<BatchOutcome> outcome) {}

  private record BatchOutcome(Reply reply, boolean isFromEarlierRun) {}

  private FileImport(
      TransactionService transactions,
      InputFile file,
      ImportTarget target,
      String options,
      String idPrefix) {
    this.transactions = transactions;
    this.file = file;
    this.target = target;
    this.options = options;
    this.idPrefix = idPrefix;
  }

  /**
   * Validates the file, and returns its import.
   *
   * @param options everything besides the file and the target that makes two imports differ
   */
  public static FileImport prepare(
      TransactionService transactions, InputFile file, ImportTarget target, String options)
      throws IOException {
    FileImport fileImport = new FileImport(transactions, file, target, options, FILE_ID_PREFIX);
    KeyTypeCheck keyTypeCheck = new KeyTypeCheck();
    file.readRecords(
        input -> {
          target.validateOperation(input.operation());
          keyTypeCheck.countRecord(input);
          fileImport.recordCount++;
          fileImport.progress.report(
              () -> file.path() + ": checked " + input.lineNumber() + " lines");
        });
    keyTypeCheck.requireDistinctKeys(file, target);
    return fileImport;
  }

  static boolean isBatchId(String id) {
    return BATCH_ID.matcher(id).matches();
  }

  static boolean isSingleFileMarker(String id) {
    return id.endsWith("/" + SINGLE_FILE_MARKER_SUFFIX) && isBatchId(id);
  }

  /** Returns the import of the same validated file under other batch ids. */
  FileImport withTarget(ImportTarget newTarget, String newIdPrefix) {
    FileImport copy = new FileImport(transactions, file, newTarget, options, newIdPrefix);
    copy.recordCount = recordCount;
    return copy;
  }

  /** Returns the import of the same validated file under the batch ids of {@code newOptions}. */
  FileImport withOptions(String newOptions) {
    FileImport copy = new FileImport(transactions, file, target, newOptions, idPrefix);
    copy.recordCount = recordCount;
    return copy;
  }

  long getRecordCount() {
    return recordCount;
  }

  /**
   * Returns the {@link #getPosition} of each batch that an earlier run of this import has written.
   */
  Set<String> listCommittedBatches(OutcomeLookup lookup) throws IOException {
    return listBaseIds().stream()
        .filter(baseId -> isCommitted(baseId, lookup))
        .map(FileImport::getPosition)
        .collect(Collectors.toSet());
  }

  boolean isEachBatchCommitted(OutcomeLookup lookup) throws IOException {
    return listBaseIds().stream().allMatch(baseId -> isCommitted(baseId, lookup));
  }

  private List<String> listBaseIds() throws IOException {
    List<String> baseIds = new ArrayList<>();
    readBatches((baseId, _) -> baseIds.add(baseId));
    return baseIds;
  }

  private static boolean isCommitted(String baseId, OutcomeLookup lookup) {
    Status status = Status.ABORTED;
    for (int abortCount = 0; status == Status.ABORTED; abortCount++) {
      status = lookup.getStatus(baseId + "#" + abortCount).join();
    }
    return status == Status.COMMITTED;
  }

  /** Returns the part of a batch's id that says where in the file the batch starts. */
  private static String getPosition(String baseId) {
    return baseId.substring(baseId.lastIndexOf('/') + 1);
  }

  void readRecordsExcept(Set<String> batchPositions, Consumer<InputRecord> consumer)
      throws IOException {
    readBatches(
        (baseId, batch) -> {
          if (!batchPositions.contains(getPosition(baseId))) {
            batch.forEach(consumer);
          }
        });
  }

  public Counts writeRecords() throws IOException {
    return writeRecordsExcept(Set.of());
  }

  /**
   * Writes a file that is no part of an export. Releases up to 0.3.0 gave an export's files batch
   * ids of the same form, so an aborted id marks these, unless an earlier run has begun them.
   */
  public Counts writeSingleFile() throws IOException {
    isMarkerDue = true;
    return writeRecords();
  }

  private void markSingleFile(String firstBaseId) {
    if (submitAndWait(new Request.GetOutcome(firstBaseId + "#0")) == Status.UNDECIDED) {
      // Without the marker, a later reload only needs --run-id-unused, so a failure is ignored.
      submitAndWait(new Request.Resolve(getBatchIdPrefix(firstBaseId) + SINGLE_FILE_MARKER_SUFFIX));
    }
  }

  private Status submitAndWait(Request request) {
    return transactions.submit(request).join().status();
  }

  static String getBatchIdPrefix(String batchId) {
    return batchId.substring(0, batchId.lastIndexOf('/') + 1);
  }

  Counts writeRecordsExcept(Set<String> batchPositions) throws IOException {
    readBatches(
        (baseId, batch) -> {
          if (batchPositions.contains(getPosition(baseId))) {
            skippedCount += batch.size();
          } else {
            sendBatch(baseId, batch);
          }
        });
    while (!sentBatches.isEmpty()) {
      awaitOldestBatch();
    }
    return new Counts(importedCount, skippedCount);
  }

  String computeBatchIdPrefix() throws IOException {
    byte[] digest = InputFile.computeDigest(file.path(), target.getId() + "\n" + options + "\n");
    return idPrefix + HexFormat.of().formatHex(digest, 0, ID_DIGEST_BYTES) + "/";
  }

  private void readBatches(BiConsumer<String, List<InputRecord>> consumer) throws IOException {
    RecordBatcher batcher = new RecordBatcher(computeBatchIdPrefix(), consumer);
    file.readRecords(batcher::addRecord);
    batcher.flushBatch();
  }

  /** Waits for earlier batches with a key of this one, so that a key's records apply in order. */
  private void sendBatch(String baseId, List<InputRecord> batch) {
    if (isMarkerDue) {
      isMarkerDue = false;
      markSingleFile(baseId);
    }
    List<Object> keys = batch.stream().map(this::getKey).toList();
    while (sentBatches.size() == MAX_BATCHES_IN_FLIGHT || !Collections.disjoint(sentKeys, keys)) {
      awaitOldestBatch();
    }
    sentKeys.addAll(keys);
    sentBatches.add(new SentBatch(batch, submitBatch(baseId, batch, 0)));
  }

  /**
   * Looks the id up first, because a duplicate may also answer this run's own resend. An id that an
   * earlier run left aborted stays so, and the batch moves on to a derived id.
   */
  private CompletableFuture<BatchOutcome> submitBatch(
      String baseId, List<InputRecord> records, int abortCount) {
    String id = baseId + "#" + abortCount;
    List<Operation> operations = records.stream().map(InputRecord::operation).toList();
    return transactions
        .submit(new Request.GetOutcome(id))
        .thenCompose(
            earlier ->
                earlier.status() == Status.ABORTED
                    ? submitBatch(baseId, records, abortCount + 1)
                    : transactions
                        .submit(new Request.OneShot(id, operations, BATCH_TIMEOUT_MS))
                        .thenApply(reply -> new BatchOutcome(reply, earlier.isCommitted())));
  }

  private void awaitOldestBatch() {
    SentBatch sent = sentBatches.remove();
    BatchOutcome outcome = sent.outcome().join();
    Reply reply = outcome.reply();
    if (!reply.isCommitted()) {
      throw createBatchError(sent.records(), reply);
    }
    sent.records().forEach(input -> sentKeys.remove(getKey(input)));
    if (outcome.isFromEarlierRun()) {
      skippedCount += sent.records().size();
    } else {
      importedCount += sent.records().size();
    }
    progress.report(
        () -> file.path() + ": " + (importedCount + skippedCount) + " of " + recordCount + " done");
  }

  private CommandException createBatchError(List<InputRecord> records, Reply reply) {
    TransactionError error = requireNonNull(reply.error());
    String advice =
        error.code() == ErrorCode.ALREADY_EXISTS
            ? "Use --replace to overwrite what exists."
            : "Run the same command again to resume.";
    return file.createError(
        records.get(Math.max(0, error.operationIndex())).lineNumber(),
        "%s. The records before line %d are imported, and some later ones may be. %s"
            .formatted(error.message(), records.getFirst().lineNumber(), advice));
  }

  private Object getKey(InputRecord input) {
    return target.getKey(input.operation());
  }
}
