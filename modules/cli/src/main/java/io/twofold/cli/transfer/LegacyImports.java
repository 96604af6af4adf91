package io.twofold.cli.transfer;

import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.Status;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Infers what releases up to 0.3.0 imported. They stored all outcomes first, recorded no run in the
 * catalog, and gave an export's files the batch ids of single files.
 */
record LegacyImports(
    TwofoldClient client,
    OutcomeLookup lookup,
    Optional<OutcomeFiles.Header> header,
    ExportImport.Options options) {
  /** Returns whether {@code run} continues such an import, and so skips its batches. */
  boolean isResumedBy(ImportRun run, Catalog catalog, Collection<FileImport> imports)
      throws IOException {
    boolean mayHaveOutcomes =
        header.map(OutcomeFiles.Header::isLegacyFormat).orElse(true)
            && !run.commitStatuses().contains(Status.UNDECIDED);
    // After an import with outcomes of this history, equal files may be those of other exports.
    boolean mayHaveDataAlone =
        run.hasNewCommits() && (!run.sharesCommits() || catalog.importedCatalogs().isEmpty());
    if (mayHaveOutcomes) {
      for (FileImport fileImport : imports) {
        if (!fileImport.listCommittedBatches(lookup).isEmpty()) {
          return true;
        }
      }
    }
    return mayHaveDataAlone && hasAllBatches(imports);
  }

  /** Returns whether {@code imports} have batches, and an earlier release committed them all. */
  boolean hasAllBatches(Collection<FileImport> imports) throws IOException {
    for (FileImport fileImport : imports) {
      if (!fileImport.isEachBatchCommitted(lookup)) {
        return false;
      }
    }
    return imports.stream().anyMatch(fileImport -> fileImport.getRecordCount() > 0);
  }

  /**
   * Returns whether the resumed import may have stopped before a file. Release 0.3.0 then left its
   * commits pending, so otherwise the committed batches may be those of another export.
   */
  boolean mayHaveStopped(ImportRun run) {
    return !header.map(OutcomeFiles.Header::hasLineCounts).orElse(false)
        || run.hasNewCommits()
        || !run.commitStatuses().contains(Status.COMMITTED);
  }

  /** Returns whether another export with all commits of {@code run} filled {@code target}. */
  boolean hasLaterExport(ImportRun run, Catalog catalog, InputFile file, ImportTarget target)
      throws IOException {
    if (!catalog.getImport(target.getStoreKey()).runDigest().isEmpty()
        || !header.map(OutcomeFiles.Header::isLegacyFormat).orElse(false)
        || run.hasNewCommits()
        || !run.commitStatuses().contains(Status.COMMITTED)
        || catalog.importedCatalogs().stream().noneMatch(target::isListedIn)) {
      return false;
    }
    for (String runId : List.of("", options.runId())) {
      for (boolean replaces : List.of(false, true)) {
        String description = options.format().describe(file.path(), replaces, runId);
        FileImport earlier = FileImport.prepare(client, file, target, description);
        if (earlier.getRecordCount() == 0 || !earlier.listCommittedBatches(lookup).isEmpty()) {
          return false;
        }
      }
    }
    try (Snapshot snapshot = client.openSnapshot()) {
      return target.streamKeys(snapshot).findAny().isPresent();
    }
  }
}
