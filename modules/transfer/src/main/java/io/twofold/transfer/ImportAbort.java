package io.twofold.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep;
import io.twofold.model.StoreName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Ends unfinished imports of exports. The cluster empties their stores, and this waits for it. */
public record ImportAbort(TwofoldClient client) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * Returns the number of aborted imports.
   *
   * @param export limits the abort to the imports that lock one of its stores, unless it is null
   * @param deletesOtherData whether an import of release 0.4.0 may be aborted
   */
  public int abortImports(@Nullable ExportDirectory export, boolean deletesOtherData)
      throws IOException {
    // This refuses a token below admin, whose catalog may show no import.
    client.await(client.issueChangeToken());
    List<ImportRecord> records = new ArrayList<>(fetchImports().listUnfinished());
    if (export != null) {
      Set<StoreName> stores = export.listDataFiles().keySet();
      records.removeIf(record -> Collections.disjoint(stores, record.stores()));
    }
    for (ImportRecord record : records) {
      if (record.mayHoldOtherData()
          && record.phase() == ImportRecord.Phase.LOADING
          && !deletesOtherData) {
        throw new CommandException(
            "release 0.4.0 began the import into %s, which may also hold records from before it. To keep those, run that import again. To delete them too, add --yes"
                .formatted(record.stores()));
      }
    }
    records.forEach(record -> abortImport(record.token()));
    return records.size();
  }

  void abortImport(long token) {
    ImportStep abort = new ImportStep.Abort(token);
    client.await(client.runImportStep(abort));
    ProgressLog progress = new ProgressLog();
    while (fetchImports().findRecord(token).orElseThrow().isUnfinished()) {
      progress.report(
          () ->
              "the cluster is emptying the stores, and goes on if this command ends; the metadata shard's leader logs any error");
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    // The repeated step returns once every coordinator shard knows the end.
    if (client.await(client.runImportStep(abort)).phase() != ImportRecord.Phase.ABORTED) {
      throw new CommandException("the import was complete before the abort, and is published");
    }
  }

  private ImportLog fetchImports() {
    return client.await(client.getCatalog()).imports();
  }
}
