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
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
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

  /** {@code hasAllRecords} is true if a finished run has written the file. */
  private record StorePlan(DataFile data, FileImport fileImport, boolean hasAllRecords) {}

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
    ImportRun run = describeRun();
    catalog = client.await(client.getCatalog());
    boolean hasRecordedRun =
        imports.keySet().stream()
            .map(catalog::getImport)
            .anyMatch(state -> !state.runDigest().isEmpty());
    if (!hasRecordedRun && createLegacyImports().isResumedBy(run, catalog, imports.values())) {
      run = run.toLegacyRun();
    }

    // A run of an earlier release has left only its batch ids.
    boolean hasLegacyRun = hasRecordedRun && createLegacyImports().hasAllBatches(imports.values());
    long finishedCount = 0;
    Map<String, StorePlan> plans = new LinkedHashMap<>();
    for (DataFile data : files) {
      String storeKey = data.target().getStoreKey();
      StoreImport state = catalog.getImport(storeKey);
      FileImport fileImport = requireNonNull(imports.get(storeKey));
      boolean hasAllRecords = hasAllRecords(run, data.target(), state, hasLegacyRun);
      finishedCount += hasAllRecords ? fileImport.getRecordCount() : 0;
      if (!hasAllRecords || state.isLocked() || run.addsOutcomes(state)) {
        plans.put(storeKey, new StorePlan(data, fileImport, hasAllRecords));
      }
    }
    return importStores(run, catalog, plans).addCounts(new FileImport.Counts(0, finishedCount));
  }

  private ImportRun describeRun() throws IOException {
    String dataDigest = export.computeDataDigest();
    long optionsHash = Hashing.xxh3_64().hashCharsToLong(options.replaces() + options.runId());
    Optional<OutcomeFiles> outcomes = export.findOutcomes();
    return new ImportRun(
        new RunDigest(
            dataDigest,
            Long.toHexString(optionsHash),
            outcomes.isPresent() ? export.computeOutcomesDigest(outcomes.get(), dataDigest) : "",
            outcomes.isPresent(),
            false),
        outcomes.map(present -> present.readSource().backupTimeMs()).orElse(0L),
        outcomes.map(present -> present.checkCommits(client, lookup)).orElse(Set.of()));
  }

  private LegacyImports createLegacyImports() {
    return new LegacyImports(
        client, lookup, export.findOutcomes().map(OutcomeFiles::readSource), options);
  }

  /** Returns whether this run, or a later one of the same export, has finished the store. */
  private boolean hasAllRecords(
      ImportRun run, ImportTarget target, StoreImport state, boolean hasLegacyRun) {
    return !state.isWriting()
        && run.digest().hasSameExport(RunDigest.parseText(state.runDigest()))
        && (run.hasBegun(state)
            || new SupersededRuns(client, lookup).containsRun(run.digest(), target)
            || hasLegacyRun);
  }

  /** Reports a lock that a failure or a signal leaves behind. */
  private FileImport.Counts importStores(
      ImportRun run, Catalog catalog, Map<String, StorePlan> plans) throws IOException {
    ImportLock lock =
        new ImportLock(
            () -> client.await(client.getCatalog()),
            request -> client.await(client.exchangeBackupMessage(request.toBytes())),
            catalog,
            List.copyOf(plans.keySet()));
    Thread shutdownHook = new Thread(() -> reportLock(lock));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      lock.runCheck(lockedCatalog -> checkAndPrepare(run, lockedCatalog, plans.values()));
      return writeUnderLock(run, lock, plans);
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        reportLock(lock);
      } catch (IllegalStateException _) {
        // The JVM is shutting down, so the hook reports the lock.
      }
    }
  }

  private void checkAndPrepare(ImportRun run, Catalog catalog, Collection<StorePlan> plans)
      throws IOException {
    for (StorePlan plan : plans) {
      if (plan.data().target().isListedIn(catalog)) {
        checkStore(run, catalog, plan);
      }
    }
    for (StorePlan plan : plans) {
      ImportTarget target = plan.data().target();
      StoreImport state = catalog.getImport(target.getStoreKey());
      if (!state.runDigest().isEmpty() && !plan.hasAllRecords() && !run.hasBegun(state)) {
        new SupersededRuns(client, lookup).addRun(RunDigest.parseText(state.runDigest()), target);
      }
    }
    prepareCluster(catalog);
  }

  private void checkStore(ImportRun run, Catalog catalog, StorePlan plan) throws IOException {
    StoreImport state = catalog.getImport(plan.data().target().getStoreKey());
    if (!plan.hasAllRecords() && !run.hasBegun(state)) {
      boolean isLegacy = run.digest().isLegacy();
      Set<String> doneBatches =
          isLegacy ? plan.fileImport().listCommittedBatches(lookup) : Set.of();
      boolean isUnwritten = doneBatches.isEmpty() && plan.fileImport().getRecordCount() > 0;
      if (!isLegacy || (isUnwritten && !createLegacyImports().mayHaveStopped(run))) {
        checkNewRun(run, catalog, plan);
        return;
      }
      checkKeys(plan, doneBatches, options.replaces(), true);
    }
    // Data without outcomes may have been merged with keys that the new commits deleted.
    if (run.commitStatuses().contains(Status.UNDECIDED) && run.addsOutcomes(state)) {
      checkKeys(plan, Set.of(), true, options.keepsExtraKeys());
    }
  }

  private void checkNewRun(ImportRun run, Catalog catalog, StorePlan plan) throws IOException {
    DataFile data = plan.data();
    String storeKey = data.target().getStoreKey();
    StoreImport state = catalog.getImport(storeKey);
    if (state.isWriting() && !options.replaces()) {
      throw new CommandException(
          StoreImport.describeLock(storeKey) + ", or use --replace to take over from it");
    }
    if (options.replaces()
        && (run.isOlderThan(state)
            || createLegacyImports().hasLaterExport(run, catalog, data.file(), data.target()))) {
      throw new CommandException(
          "%s was imported from a later export, whose ids would stay COMMITTED without their writes. Nothing was imported. To return to this export, import it into a new cluster"
              .formatted(storeKey));
    }
    // An extra key may be one half of a commit that this run adds or overwrites.
    boolean allowsExtraKeys =
        options.keepsExtraKeys() || (export.findOutcomes().isEmpty() && !options.replaces());
    checkKeys(plan, Set.of(), options.replaces(), allowsExtraKeys);
  }

  private void checkKeys(
      StorePlan plan, Set<String> doneBatches, boolean allowsSharedKeys, boolean allowsExtraKeys)
      throws IOException {
    if (!allowsSharedKeys || !allowsExtraKeys) {
      ExistingKeyCheck check =
          new ExistingKeyCheck(
              plan.data().file(), plan.data().target(), plan.fileImport(), doneBatches);
      try (Snapshot snapshot = client.openSnapshot()) {
        check.checkKeys(snapshot, allowsSharedKeys, allowsExtraKeys);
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
      ImportRun run, ImportLock lock, Map<String, StorePlan> plans) throws IOException {
    Catalog catalog =
        lock.beginWrites(
            (storeKey, state) ->
                run.createWritingState(state, requireNonNull(plans.get(storeKey)).hasAllRecords()));
    FileImport.Counts counts = new FileImport.Counts(0, 0);
    for (DataFile data : openFiles(catalog)) {
      String storeKey = data.target().getStoreKey();
      StorePlan plan = plans.get(storeKey);
      if (plan != null && !plan.hasAllRecords()) {
        StoreImport state = catalog.getImport(storeKey);
        Set<String> doneBatches =
            RunDigest.parseText(state.runDigest()).isLegacy()
                ? plan.fileImport().listCommittedBatches(lookup)
                : Set.of();
        FileImport bound = plan.fileImport().withTarget(data.target(), state.getBatchIdPrefix());
        counts = counts.addCounts(bound.writeRecordsExcept(doneBatches));
      }
    }
    lock.requireHeld();
    importOutcomes(true);
    lock.finishWrites();
    return counts;
  }

  private void importOutcomes(boolean isDataImported) {
    export.findOutcomes().ifPresent(present -> present.importInto(client, lookup, isDataImported));
  }

  private static void reportLock(ImportLock lock) {
    if (lock.mayBeLocked()) {
      System.err.println(
          "The export's tables and collections may refuse other writers until their import has been run to its end. To unlock them and keep their data, see 'Other writers' in docs/backup.md.");
    }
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
