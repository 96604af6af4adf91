package io.twofold.cli.transfer;

import static io.twofold.cli.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.cli.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.cli.transfer.ExportLayout.TABLES;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.cli.CommandException;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Imports an export. It locks the export's tables and collections, checks what they hold, writes
 * the outcomes, schemas and data, and only then lets other writers in. So it overwrites no commit
 * that follows its checks, and a stopped run resumes on stores that nothing else has changed.
 */
record ExportImport(
    TwofoldClient client, OutcomeLookup lookup, ExportDirectory export, Options options) {
  record Options(FormatOptions format, boolean replaces, boolean keepsExtraKeys, String runId) {}

  private record DataFile(InputFile file, ImportTarget target, String options) {}

  /** {@code commitStatuses} are those that the export's commits had here before this run. */
  private record Run(
      String exportDigest, String digest, long backupTimeMs, Set<Status> commitStatuses) {
    private static final String LEGACY_SUFFIX = "-legacy";

    /** Returns this run as the resumption of one that an earlier release began. */
    Run toLegacyRun() {
      return new Run(exportDigest, digest + LEGACY_SUFFIX, backupTimeMs, commitStatuses);
    }

    boolean isLegacyRun() {
      return digest.endsWith(LEGACY_SUFFIX);
    }

    boolean hasBegun(StoreImport state) {
      return state.runDigest().equals(digest);
    }

    boolean hasFinished(StoreImport state) {
      return hasBegun(state) && !state.isLocked() && !commitStatuses.contains(Status.UNKNOWN);
    }

    /** Returns whether the store was filled from a later export of the same history. */
    boolean isOlderThan(StoreImport state) {
      if (state.runDigest().isEmpty()
          || state.runDigest().startsWith(exportDigest)
          || Collections.disjoint(commitStatuses, Set.of(Status.COMMITTED, Status.EXPIRED))) {
        return false;
      }
      return (backupTimeMs == 0 || state.backupTimeMs() == 0)
          ? Collections.disjoint(commitStatuses, Set.of(Status.UNDECIDED, Status.UNKNOWN))
          : backupTimeMs < state.backupTimeMs();
    }
  }

  FileImport.Counts importAll() throws IOException {
    export.validate();
    Catalog catalog = client.await(client.getCatalog());
    Catalog plannedCatalog = catalog;
    for (SchemaChange creation : export.listCreations(catalog)) {
      plannedCatalog = plannedCatalog.apply(creation);
    }
    Map<String, FileImport> imports = new LinkedHashMap<>();
    List<DataFile> files = openFiles(plannedCatalog);
    for (DataFile data : files) {
      imports.put(
          data.target().getStoreKey(),
          FileImport.prepare(client, data.file(), data.target(), data.options()));
    }
    Run run = describeRun();
    catalog = client.await(client.getCatalog());
    List<StoreImport> states = imports.keySet().stream().map(catalog::getImport).toList();
    boolean adoptsLegacyRun = isRunOfEarlierRelease(run, states, imports.values());
    if (adoptsLegacyRun || states.stream().anyMatch(run.toLegacyRun()::hasBegun)) {
      run = run.toLegacyRun();
    }

    long finishedCount = 0;
    for (String storeKey : List.copyOf(imports.keySet())) {
      if (run.hasFinished(catalog.getImport(storeKey))) {
        finishedCount += requireNonNull(imports.remove(storeKey)).getRecordCount();
      }
    }
    ImportLock lock = new ImportLock(client, catalog, List.copyOf(imports.keySet()));
    checkAndPrepare(run, lock, adoptsLegacyRun ? List.of() : files);
    return writeUnderLock(run, lock, imports).addCounts(new FileImport.Counts(0, finishedCount));
  }

  private Run describeRun() throws IOException {
    String exportDigest = export.computeDigest();
    long optionsHash = Hashing.xxh3_64().hashCharsToLong(options.replaces() + options.runId());
    Optional<OutcomeFiles> outcomes = export.findOutcomes();
    return new Run(
        exportDigest,
        exportDigest + Long.toHexString(optionsHash),
        outcomes.map(present -> present.readSource().backupTimeMs()).orElse(0L),
        outcomes.map(present -> present.checkCommits(client, lookup)).orElse(Set.of()));
  }

  /**
   * Releases up to 0.3.0 stored all outcomes first, took no lock, and gave an export's files the
   * batch ids of single files. Such a run resumes without the checks, and skips those batches.
   */
  private boolean isRunOfEarlierRelease(
      Run run, List<StoreImport> states, Collection<FileImport> imports) throws IOException {
    boolean isLegacyFormat =
        export.findOutcomes().map(present -> present.readSource().isLegacyFormat()).orElse(true);
    if (isLegacyFormat
        && !run.commitStatuses().contains(Status.UNDECIDED)
        && states.stream().allMatch(state -> state.runDigest().isEmpty())) {
      for (FileImport fileImport : imports) {
        if (!fileImport.listCommittedBatches(lookup).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Locks the stores, and unlocks them again if the export is refused. */
  private void checkAndPrepare(Run run, ImportLock lock, List<DataFile> files) throws IOException {
    Catalog catalog = lock.beginCheck();
    try {
      for (DataFile data : files) {
        StoreImport state = catalog.getImport(data.target().getStoreKey());
        if (data.target().isListedIn(catalog) && !run.hasBegun(state)) {
          checkStore(run, data, state);
        }
      }
      prepareCluster(catalog);
    } catch (IOException | RuntimeException e) {
      try {
        lock.cancelCheck();
      } catch (CommandException | TwofoldException _) {
        reportLock();
      }
      throw e;
    }
  }

  private void checkStore(Run run, DataFile data, StoreImport state) {
    String storeKey = data.target().getStoreKey();
    if (state.isWriting() && !options.replaces()) {
      throw new CommandException(
          StoreImport.describeLock(storeKey) + ", or use --replace to take over from it");
    }
    if (options.replaces() && run.isOlderThan(state)) {
      throw new CommandException(
          "%s was imported from a later export, whose ids would stay COMMITTED without their writes. Nothing was imported. To return to this export, import it into a new cluster"
              .formatted(storeKey));
    }
    // An extra key may be one half of a commit that this run adds or overwrites.
    boolean allowsExtraKeys =
        options.keepsExtraKeys() || (export.findOutcomes().isEmpty() && !options.replaces());
    if (!options.replaces() || !allowsExtraKeys) {
      ExistingKeyCheck check = new ExistingKeyCheck(data.file(), data.target());
      try (Snapshot snapshot = client.openSnapshot()) {
        check.checkKeys(snapshot, options.replaces(), allowsExtraKeys);
      }
    }
  }

  /** No id may run before its data arrives, so the reservation precedes the tables. */
  private void prepareCluster(Catalog catalog) throws IOException {
    List<SchemaChange> creations = export.listCreations(catalog);
    importOutcomes(false);
    creations.forEach(creation -> client.await(client.changeSchema(creation)));
  }

  private FileImport.Counts writeUnderLock(
      Run run, ImportLock lock, Map<String, FileImport> imports) throws IOException {
    try {
      lock.beginWrites(run.digest(), run.backupTimeMs());
      FileImport.Counts counts = new FileImport.Counts(0, 0);
      for (DataFile data : openFiles(client.await(client.getCatalog()))) {
        String storeKey = data.target().getStoreKey();
        FileImport checked = imports.get(storeKey);
        if (checked != null) {
          Set<String> doneBatches =
              run.isLegacyRun() ? checked.listCommittedBatches(lookup) : Set.of();
          FileImport bound = checked.withTarget(data.target(), lock.getBatchIdPrefix(storeKey));
          counts = counts.addCounts(bound.writeRecordsExcept(doneBatches));
        }
      }
      lock.requireHeld();
      importOutcomes(true);
      lock.finishWrites();
      return counts;
    } catch (IOException | RuntimeException e) {
      reportLock();
      throw e;
    }
  }

  private void importOutcomes(boolean isDataImported) {
    export.findOutcomes().ifPresent(present -> present.importInto(client, lookup, isDataImported));
  }

  private static void reportLock() {
    System.err.println(
        "The export's tables and collections may refuse other writers until this import has been run to its end.");
  }

  private List<DataFile> openFiles(Catalog catalog) throws IOException {
    ExternalLimits limits = ExternalLimits.fetchLimits(client);
    List<DataFile> files = new ArrayList<>();
    for (Map.Entry<String, Path> file : export.listFiles(TABLES, DATA_SUFFIX).entrySet()) {
      FieldParser parser = options.format().createFieldParser(true);
      ImportTarget target =
          new ImportTarget.Table(catalog, file.getKey(), options.replaces(), parser, limits);
      files.add(openFile(file.getValue(), target));
    }
    for (Map.Entry<String, Path> file : export.listFiles(COLLECTIONS, DATA_SUFFIX).entrySet()) {
      ImportTarget target =
          new ImportTarget.DocumentCollection(
              catalog, file.getKey(), options.replaces(), true, limits);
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
