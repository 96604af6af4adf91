package io.twofold.cli.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.backup.OutcomeScanner;
import io.twofold.cli.CommandException;
import io.twofold.client.TwofoldClient;
import io.twofold.coordinator.Outcome;
import io.twofold.coordinator.OutcomeImport;
import io.twofold.model.Catalog;
import io.twofold.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster's commits that an export lacks, and that its records could therefore undo. It
 * reads the stored outcomes, which every release has left. Keeps a 64-bit hash of each exported id.
 */
final class CommitCheck {
  /** The ids of the imported catalogs that have none of the stores that the run can change. */
  private final Set<Long> unrelatedCatalogIds = new HashSet<>();

  /** The commit times of each file's batches by their id prefix, in the order of the import. */
  private final Map<String, LongSummaryStatistics> ownBatchTimesMs = new LinkedHashMap<>();

  private final List<Long> otherBatchTimesMs = new ArrayList<>();
  private long[] exportedIdHashes = {};
  private long exportWatermarkMs;
  private @Nullable String missingImportedId;
  private @Nullable String missingClientId;
  private long firstOwnBatchTimeMs = Long.MAX_VALUE;
  private long lastClientCommitTimeMs = Long.MIN_VALUE;

  private CommitCheck() {}

  /** {@code targets} are the stores in which the run can undo a write. They must be locked. */
  static CommitCheck scanCluster(
      TwofoldClient client,
      Catalog catalog,
      ExportDirectory export,
      List<FileImport> imports,
      List<ImportTarget> targets)
      throws IOException {
    CommitCheck check = new CommitCheck();
    export.findOutcomes().ifPresent(check::readExportedIds);
    for (FileImport fileImport : imports) {
      check.ownBatchTimesMs.put(fileImport.computeBatchIdPrefix(), new LongSummaryStatistics());
    }
    for (Catalog imported : catalog.importedCatalogs()) {
      if (targets.stream().noneMatch(target -> target.isListedIn(imported))) {
        check.unrelatedCatalogIds.add(OutcomeImport.computeCatalogId(imported));
      }
    }
    try (ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor()) {
      OutcomeScanner.scanOutcomes(
          message -> client.await(client.exchangeBackupMessage(message)),
          new ExecutorRenewalTimer(scheduler),
          (id, outcome) -> check.addOutcome(id, OutcomeImport.decodeOutcome(outcome)));
    }
    return check;
  }

  private void readExportedIds(OutcomeFiles outcomes) {
    OutcomeFiles.Header header = outcomes.readSource();
    exportWatermarkMs = Math.max(header.watermarkMs(), header.importedWatermarkMs());
    LongStream.Builder hashes = LongStream.builder();
    outcomes.readCommits(
        entry -> hashes.add(hashId(entry.id(), OutcomeImport.isPending(entry.outcome()))));
    exportedIdHashes = hashes.build().sorted().toArray();
  }

  private void addOutcome(String id, Outcome outcome) {
    if (outcome.error() != null) {
      return;
    }
    long timeMs = outcome.commitTimeMs();
    Outcome.Origin origin = outcome.origin();
    if (FileImport.isBatchId(id)) {
      LongSummaryStatistics times = ownBatchTimesMs.get(id.substring(0, id.lastIndexOf('/') + 1));
      if (times != null) {
        times.accept(timeMs);
        firstOwnBatchTimeMs = Math.min(firstOwnBatchTimeMs, timeMs);
      } else {
        otherBatchTimesMs.add(timeMs);
      }
    } else if (!isExported(id, false)) {
      if (origin == null) {
        missingClientId = id;
        lastClientCommitTimeMs = Math.max(lastClientCommitTimeMs, timeMs);
      } else if (!OutcomeImport.isExpired(id, exportWatermarkMs)
          && !unrelatedCatalogIds.contains(origin.catalogId())
          && !(origin.isPending() && isExported(id, true))) {
        // A pending id counts, since its import may be about to commit it.
        missingImportedId = id;
      }
    }
  }

  private boolean isExported(String id, boolean isPending) {
    return Arrays.binarySearch(exportedIdHashes, hashId(id, isPending)) >= 0;
  }

  private static long hashId(String id, boolean isPending) {
    return Hashing.xxh3_64().hashCharsToLong(isPending + id);
  }

  boolean lacksImportedCommit() {
    return missingImportedId != null;
  }

  void requireImportedCommits() {
    if (missingImportedId != null) {
      throw new CommandException(
          "this export lacks id %s, which came from a later export or another cluster's, and could undo its writes. Nothing was imported. Use a new cluster; or, if that id is independent of the export, give --keep-extra-keys with an export that has a new commit"
              .formatted(ImportTarget.formatValue(Value.of(missingImportedId))));
    }
  }

  void requireClientCommits() {
    if (missingClientId != null) {
      throw ExportImport.createReloadError(
          "this export has no new commit, and could undo the writes of id %s, which it lacks"
              .formatted(ImportTarget.formatValue(Value.of(missingClientId))));
    }
  }

  /**
   * Throws unless the batches that an earlier release wrote can be skipped. If the other batches
   * {@code overwriteKeys}, they could undo half of a client's commit.
   */
  void requireCurrentBatches(boolean overwriteKeys) {
    if (hasOtherBatchUntil(Long.MAX_VALUE)
        || (overwriteKeys && lastClientCommitTimeMs >= firstOwnBatchTimeMs)) {
      throw ExportImport.createReloadError(
          "an earlier run wrote records of this export, but other writes have followed it");
    }
  }

  /**
   * Throws unless the batches that an earlier release wrote are current, or are those of one run:
   * in the order of the files, and with no other batch in between.
   */
  void requireBatchesOfOneRun() {
    long lastTimeMs = Long.MIN_VALUE;
    boolean isInOrder = true;
    for (LongSummaryStatistics times : ownBatchTimesMs.values()) {
      isInOrder &= times.getMin() >= lastTimeMs;
      lastTimeMs = Math.max(lastTimeMs, times.getMax());
    }
    if (!isInOrder || hasOtherBatchUntil(lastTimeMs)) {
      requireCurrentBatches(false);
    }
  }

  /** Returns whether another import committed between the first own batch and {@code endTimeMs}. */
  private boolean hasOtherBatchUntil(long endTimeMs) {
    return otherBatchTimesMs.stream()
        .anyMatch(timeMs -> timeMs >= firstOwnBatchTimeMs && timeMs <= endTimeMs);
  }
}
