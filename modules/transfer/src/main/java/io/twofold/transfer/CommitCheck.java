package io.twofold.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.backup.OutcomeScanner;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.Outcome;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Catalog;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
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

  /** The id prefixes of the committed batches of single files, and of earlier releases' exports. */
  private final Set<String> fileBatchPrefixes = new HashSet<>();

  /** The id prefixes that {@link FileImport#writeSingleFile} has marked. */
  private final Set<String> singleFilePrefixes = new HashSet<>();

  private long[] exportedIdHashes = {};
  private long exportWatermarkMs;
  private @Nullable String missingImportedId;
  private @Nullable String missingClientId;

  /**
   * The latest missing imported id that has expired in the export's cluster but not here. An
   * outcome does not name its cluster, so the export may or may not have that id's writes.
   */
  private @Nullable String missingExpiredId;

  private long firstOwnBatchTimeMs = Long.MAX_VALUE;
  private long lastClientCommitTimeMs = Long.MIN_VALUE;

  private CommitCheck() {}

  /** {@code targets} are the stores in which the run can undo a write. They must be locked. */
  static CommitCheck scanCluster(
      TwofoldClient client,
      OutcomeLookup lookup,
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
    // An expired outcome stays stored for up to an hour.
    if (check.missingExpiredId != null
        && client.await(lookup.getStatus(check.missingExpiredId)) == Status.EXPIRED) {
      check.missingExpiredId = null;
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
      if (FileImport.isSingleFileMarker(id)) {
        singleFilePrefixes.add(FileImport.getBatchIdPrefix(id));
      }
      return;
    }
    long timeMs = outcome.commitTimeMs();
    Outcome.Origin origin = outcome.origin();
    if (FileImport.isBatchId(id)) {
      if (!id.startsWith(StoreImport.BATCH_ID_PREFIX)) {
        fileBatchPrefixes.add(FileImport.getBatchIdPrefix(id));
      }
      LongSummaryStatistics times = ownBatchTimesMs.get(FileImport.getBatchIdPrefix(id));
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
      } else if (!unrelatedCatalogIds.contains(origin.catalogId())
          && !(origin.isPending() && isExported(id, true))) {
        // A pending id counts, since its import may be about to commit it.
        addMissingImportedId(id);
      }
    }
  }

  private void addMissingImportedId(String id) {
    if (!OutcomeImport.isExpired(id, exportWatermarkMs)) {
      missingImportedId = id;
    } else if (missingExpiredId == null
        || CoordinatorKeys.parseTimeMs(id) > CoordinatorKeys.parseTimeMs(missingExpiredId)) {
      missingExpiredId = id;
    }
  }

  /**
   * Returns whether release 0.3.0 or an earlier one may have imported an export's file under a
   * batch id prefix that is not in {@code knownPrefixes}.
   */
  boolean hasLegacyBatchesExcept(Set<String> knownPrefixes) {
    return fileBatchPrefixes.stream()
        .anyMatch(
            prefix -> !singleFilePrefixes.contains(prefix) && !knownPrefixes.contains(prefix));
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

  void requireCommitsBelowWatermark() {
    if (missingExpiredId != null) {
      throw new CommandException(
          "this export lacks the imported id %s, and its cluster has expired ids of that age. If the id came from another cluster, the export could undo its writes. Nothing was imported. Give --keep-extra-keys if the ids of that age came from earlier exports of the same cluster, or are independent of the export"
              .formatted(ImportTarget.formatValue(Value.of(missingExpiredId))));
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
