package io.twofold.cli.transfer;

import static io.twofold.cli.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.cli.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.cli.transfer.ExportLayout.TABLES;

import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Imports an export: checks it against the cluster, then writes its outcomes, schemas and data. */
record ExportImport(
    TwofoldClient client, OutcomeLookup lookup, ExportDirectory export, Options options) {
  record Options(FormatOptions format, boolean replaces, boolean keepsExtraKeys, String runId) {}

  private record DataFile(InputFile file, ImportTarget target, String options) {}

  FileImport.Counts importAll() throws IOException {
    export.validate();
    Optional<OutcomeFiles> outcomes = export.findOutcomes();
    Catalog catalog = client.await(client.getCatalog());
    List<SchemaChange> creations = export.listCreations(catalog);
    Catalog plannedCatalog = catalog;
    for (SchemaChange creation : creations) {
      plannedCatalog = plannedCatalog.apply(creation);
    }
    List<DataFile> files = openFiles(plannedCatalog);
    List<FileImport> imports = new ArrayList<>();
    for (DataFile data : files) {
      imports.add(FileImport.prepare(client, data.file(), data.target(), data.options()));
    }
    String idSuffix = beginRun(catalog, files, imports);

    // No id may run before its data arrives, so the reservation precedes the tables.
    outcomes.ifPresent(present -> present.importInto(client, lookup, false));
    creations.forEach(creation -> client.await(client.changeSchema(creation)));
    files = openFiles(client.await(client.getCatalog()));
    FileImport.Counts counts = new FileImport.Counts(0, 0);
    for (int index = 0; index < files.size(); index++) {
      DataFile data = files.get(index);
      FileImport bound = imports.get(index).withTarget(data.target(), data.options() + idSuffix);
      counts = counts.addCounts(bound.writeRecords());
    }
    outcomes.ifPresent(present -> present.importInto(client, lookup, true));
    return counts;
  }

  /**
   * Checks a new import against the cluster, and returns what its batch ids include besides each
   * file's options. The reservation changes what the checks read, so an aborted marker id records
   * that they passed.
   */
  private String beginRun(Catalog catalog, List<DataFile> files, List<FileImport> imports)
      throws IOException {
    String digest = export.computeDigest();
    String markerId = FileImport.createMarkerId(digest + options.replaces() + options.runId());
    if (hasMarker(markerId)) {
      return digest;
    }
    Optional<OutcomeFiles> outcomes = export.findOutcomes();
    Set<Status> statuses =
        outcomes.map(present -> present.checkCommits(client, lookup)).orElse(Set.of());
    // Releases up to 0.3.0 stored all outcomes first, and omitted the digest from batch ids.
    // An UNDECIDED commit proves that none of them wrote this export's data, under any options.
    boolean isLegacyFormat =
        outcomes.map(present -> present.readSource().isLegacyFormat()).orElse(true);
    String exportMarkerId = FileImport.createMarkerId(digest);
    if (isLegacyFormat && statuses.contains(Status.UNDECIDED)) {
      storeMarker(exportMarkerId);
    } else if (isLegacyFormat && !hasMarker(exportMarkerId)) {
      for (FileImport fileImport : imports) {
        if (fileImport.hasCommittedBatch(lookup)) {
          return "";
        }
      }
    }
    boolean hasNewCommits =
        statuses.contains(Status.UNDECIDED) || statuses.contains(Status.UNKNOWN);
    if (hasNewCommits && !options.keepsExtraKeys()) {
      requireNoExtraKeys(catalog, files, statuses.contains(Status.COMMITTED));
    }
    storeMarker(markerId);
    return digest;
  }

  private boolean hasMarker(String markerId) {
    return client.await(lookup.getStatus(markerId)) == Status.ABORTED;
  }

  private void storeMarker(String markerId) {
    Reply marker = client.resolve(markerId);
    if (marker.status() != Status.ABORTED && marker.error() != null) {
      throw new TwofoldException(marker.status(), marker.error());
    }
  }

  /**
   * An import deletes nothing, so it checks what an earlier export of its source may have filled.
   */
  private void requireNoExtraKeys(Catalog catalog, List<DataFile> files, boolean sharesCommits) {
    for (DataFile data : files) {
      if (data.target().isListedIn(catalog) && (sharesCommits || options.replaces())) {
        ExtraKeyCheck check = new ExtraKeyCheck(data.file(), data.target());
        try (Snapshot snapshot = client.openSnapshot()) {
          check.requireNoExtraKeys(snapshot);
        }
      }
    }
  }

  private List<DataFile> openFiles(Catalog catalog) throws IOException {
    List<DataFile> files = new ArrayList<>();
    for (Map.Entry<String, Path> file : export.listFiles(TABLES, DATA_SUFFIX).entrySet()) {
      FieldParser parser = options.format().createFieldParser(true);
      ImportTarget target =
          new ImportTarget.Table(catalog, file.getKey(), options.replaces(), parser);
      files.add(openFile(file.getValue(), target));
    }
    for (Map.Entry<String, Path> file : export.listFiles(COLLECTIONS, DATA_SUFFIX).entrySet()) {
      ImportTarget target =
          ImportTarget.ofCollection(client, catalog, file.getKey(), options.replaces());
      files.add(openFile(file.getValue(), target));
    }
    return files;
  }

  private DataFile openFile(Path path, ImportTarget target) throws IOException {
    FormatOptions format = options.format();
    return new DataFile(
        format.openFile(path, target),
        target,
        format.describe(path, options.replaces(), options.runId()));
  }
}
