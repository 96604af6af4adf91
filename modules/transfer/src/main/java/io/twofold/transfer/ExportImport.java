package io.twofold.transfer;

import static java.util.Objects.requireNonNullElse;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ImportDefinitions;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TimeRanges;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.Feature;
import io.twofold.transfer.migration.AbsentKeyWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Imports an export (R55). It validates the files, locks the empty tables and collections, reserves
 * the ids, writes the records, adds the indexes, and then publishes all of it at once.
 *
 * @param replaces whether the last of several lines with one key wins
 */
public record ExportImport(
    TwofoldClient client, ExportDirectory export, FormatOptions format, boolean replaces) {
  private record DataFile(StoreName store, InputFile file, ImportTarget target) {}

  public FileImport.Counts importAll() throws IOException {
    export.validate();
    Catalog plannedCatalog = client.await(client.getCatalog());
    for (SchemaChange creation : export.listCreations(plannedCatalog)) {
      plannedCatalog = plannedCatalog.apply(creation);
    }
    List<DataFile> files = openFiles(plannedCatalog, replaces);
    SequenceImport sequences = new SequenceImport(client, plannedCatalog);
    long recordCount =
        files.stream()
            .mapToLong(data -> FileImport.validateRecords(data.file, data.target, sequences))
            .sum();
    String digest = export.computeDigest();
    Catalog source = findHeader().map(OutcomeFiles.Header::catalog).orElse(Catalog.EMPTY);
    int clusterVersion = client.await(client.getStatus()).clusterVersion();
    IndexImport indexes = new IndexImport(client, source, clusterVersion);
    if (plannedCatalog
        .imports()
        .findImportOf(digest)
        .map(ImportRecord::isUnfinished)
        .orElse(true)) {
      indexes.checkIndexes(plannedCatalog);
      export.findOutcomes().ifPresent(outcomes -> outcomes.requireEnabled(clusterVersion));
      for (DataFile data : files) {
        if (data.target instanceof ImportTarget.Table table && table.mayChangeValues()) {
          FeatureGate.requireEnabled(Feature.EXPORTED_ROWS, clusterVersion);
        }
      }
      TraitOmissions.listOmissions(source, plannedCatalog).forEach(System.err::println);
      reportOtherPolicies(source, plannedCatalog, files);
    }
    ImportStep.Response begun = beginImport(digest, files.stream().map(DataFile::store).toList());
    return switch (begun.phase()) {
      case LOADING -> {
        FileImport.Counts counts = loadOrReportLock(begun.token(), sequences, indexes);
        // In a first run, only a resend finds its batch written.
        long importedCount = begun.isRepeated() ? counts.imported() : recordCount;
        yield new FileImport.Counts(importedCount, recordCount - importedCount);
      }
      case PUBLISHING, PUBLISHED -> {
        indexes.reportAbsentIndexes();
        yield new FileImport.Counts(0, recordCount);
      }
      case ABORTING, EMPTIED ->
          throw new CommandException(
              "an import of this export is being aborted. Wait for that with import --abort, and run the command again");
      case CHECKING, ABORTED ->
          throw new CommandException(
              "the import was aborted, or a client wrote to its tables or collections while it began. Nothing was imported");
    };
  }

  private ImportStep.Response beginImport(String digest, List<StoreName> stores) {
    long watermarkMs = findHeader().map(OutcomeFiles.Header::getExpiredBeforeMs).orElse(0L);
    long catalogVersion = client.await(client.getCatalog()).version();
    return client.await(
        client.runImportStep(new ImportStep.Begin(catalogVersion, digest, stores, watermarkMs)));
  }

  private static void reportExpiredTimes(TimeRanges times) {
    if (!times.isEmpty()) {
      System.err.println(
          "Ids with a time in %s had expired under wrong clocks in the export's cluster, and are EXPIRED here too. The setting unused_id_times releases times that no id has had."
              .formatted(times.ranges()));
    }
  }

  /** Reports the lock that a failure or a signal leaves behind. */
  private FileImport.Counts loadOrReportLock(
      long token, SequenceImport sequences, IndexImport indexes) throws IOException {
    AtomicBoolean isLocked = new AtomicBoolean(true);
    Runnable lockReporter =
        () -> {
          if (isLocked.getAndSet(false)) {
            System.err.println(
                "The import has not finished, so its tables and collections may be locked. Run it again, or run import --abort to empty them.");
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(lockReporter));
    ImportRecord record =
        client.await(client.getCatalog()).imports().findRecord(token).orElseThrow();
    try {
      sequences.advanceSequences();
      FileImport.Counts counts = loadRecords(record);
      Catalog source = findHeader().map(OutcomeFiles.Header::catalog).orElse(null);
      TimeRanges expiredTimes =
          findHeader().map(OutcomeFiles.Header::expiredTimes).orElse(TimeRanges.EMPTY);
      List<String> failures =
          indexes.addIndexesAndPublish(
              token,
              () -> {
                List<SchemaChange.SetExpiry> policies =
                    ImportDefinitions.listPolicyCopies(
                        requireNonNullElse(source, Catalog.EMPTY),
                        client.await(client.getCatalog()),
                        record);
                if (!Feature.IMPORT_INDEXES.isEnabledAt(indexes.clusterVersion())) {
                  // A node of release 0.6.0 does not add them with the publication.
                  policies.forEach(policy -> client.await(client.changeSchema(policy)));
                }
                client.await(
                    client.runImportStep(new ImportStep.Publish(token, source, expiredTimes)));
                isLocked.set(false);
                ExportDirectory.reportPausedExpiry(
                    policies.stream().map(SchemaChange.SetExpiry::store).toList());
                reportExpiredTimes(expiredTimes);
              });
      if (!failures.isEmpty()) {
        throw new CommandException("the data is imported, but " + String.join(", and ", failures));
      }
      return counts;
    } catch (TwofoldException e) {
      if (e.getError().code() != ErrorCode.ID_CONFLICT || record.mayHoldOtherData()) {
        throw e;
      }
      new ImportAbort(client).abortImport(token);
      isLocked.set(false);
      throw new CommandException(
          e.getMessage()
              + ". Nothing was imported. Import into a new cluster before clients use it; or, if the id is never retried, remove its line from outcomes/ids.jsonl and lower that file's count in outcomes/line-counts.txt",
          e);
    } finally {
      lockReporter.run();
    }
  }

  private FileImport.Counts loadRecords(ImportRecord record) throws IOException {
    export.findOutcomes().ifPresent(outcomes -> outcomes.reserveIds(client, record.token()));
    for (SchemaChange creation : export.listCreations(client.await(client.getCatalog()))) {
      client.await(client.changeSchema(creation));
    }
    BatchWriter writer =
        (batchName, operations, attributes) ->
            client
                .runImportStep(
                    new ImportStep.WriteBatch(record.token(), batchName, operations, attributes))
                .thenApply(ImportStep.Response::isRepeated);
    // Release 0.4.0 has checked that its run may overwrite the keys that exist, except those that
    // an earlier release had imported.
    boolean overwrites = replaces || (record.mayHoldOtherData() && !record.mayHoldLaterCommits());
    if (record.mayHoldLaterCommits()) {
      writer = new AbsentKeyWriter(writer);
    }
    FileImport.Counts counts = new FileImport.Counts(0, 0);
    for (DataFile data : openFiles(client.await(client.getCatalog()), overwrites)) {
      // Release 0.4.0 has finished any other store, and clients may have changed it since.
      if (record.stores().contains(data.store)) {
        String options = format.describe(data.file.path(), overwrites, "");
        counts = counts.addCounts(FileImport.writeRecords(data.file, data.target, options, writer));
      }
    }
    return counts;
  }

  private static void reportOtherPolicies(Catalog source, Catalog target, List<DataFile> files) {
    Map<StoreName, ExpiryPolicy> exportedPolicies = source.mapExpiryPolicies();
    Map<StoreName, ExpiryPolicy> ownPolicies = target.mapExpiryPolicies();
    for (DataFile data : files) {
      ExpiryPolicy own = ownPolicies.get(data.store);
      ExpiryPolicy exported = exportedPolicies.get(data.store);
      if (own != null
          && (exported == null
              || exported.afterMs() != own.afterMs()
              || !Objects.equals(exported.column(), own.column()))) {
        System.err.println(
            "The "
                + data.store
                + " keeps its own expiry policy, which the export does not have. See `twofold expiry status`.");
      }
    }
  }

  private Optional<OutcomeFiles.Header> findHeader() {
    return export.findOutcomes().map(OutcomeFiles::readSource);
  }

  private List<DataFile> openFiles(Catalog catalog, boolean overwrites) throws IOException {
    ExternalLimits limits = ExternalLimits.fetchLimits(client);
    Catalog source = findHeader().map(OutcomeFiles.Header::catalog).orElse(Catalog.EMPTY);
    List<DataFile> files = new ArrayList<>();
    for (Map.Entry<StoreName, Path> file : export.listDataFiles().entrySet()) {
      StoreName store = file.getKey();
      ImportTarget target =
          store.isTable()
              ? new ImportTarget.Table(
                      catalog, store.name(), overwrites, format.createFieldParser(true), limits)
                  .withSource(source)
              : new ImportTarget.DocumentCollection(
                  catalog, store.name(), overwrites, true, limits);
      files.add(new DataFile(store, format.openFile(file.getValue(), target), target));
    }
    return files;
  }
}
