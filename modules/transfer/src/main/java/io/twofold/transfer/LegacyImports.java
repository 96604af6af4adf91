package io.twofold.transfer;

import io.twofold.model.Catalog;
import java.io.IOException;
import java.util.List;

/**
 * Finds the batches of an export that releases up to 0.3.0 wrote. They stored all outcomes first,
 * recorded no run in the catalog, and gave an export's files the batch ids of single files. So a
 * batch may be from an equal file of another export: {@link CommitCheck} decides if it is current.
 */
record LegacyImports(OutcomeLookup lookup, List<FileImport> imports) {
  /** Returns whether {@code run} continues such an import, and so skips its batches. */
  boolean isResumedBy(ImportRun run, Catalog catalog) throws IOException {
    if (run.hasUnseenCommits()) {
      // Only the data can have been imported, and not if an earlier export came with outcomes.
      return (!run.sharesCommits() || catalog.importedCatalogs().isEmpty()) && hasAllBatches();
    }
    for (FileImport fileImport : imports) {
      if (!fileImport.listCommittedBatches(lookup).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@link #imports} have batches, and an earlier release committed them all. */
  boolean hasAllBatches() throws IOException {
    for (FileImport fileImport : imports) {
      if (!fileImport.isEachBatchCommitted(lookup)) {
        return false;
      }
    }
    return imports.stream().anyMatch(fileImport -> fileImport.getRecordCount() > 0);
  }
}
