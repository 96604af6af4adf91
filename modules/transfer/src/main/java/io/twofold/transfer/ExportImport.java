package io.twofold.transfer;

import static io.twofold.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.transfer.ExportLayout.TABLES;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import io.twofold.transfer.SupersededRuns.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Imports an export. It locks the export's tables and collections, checks what they hold, writes
 * the outcomes, schemas and data, and only then lets other writers in. So it overwrites no commit
 * that follows its checks, and a stopped run resumes on stores that nothing else has changed.
 *
 * <p>A run begins at most once in a store ({@link SupersededRuns}), and only if its export has the
 * imported commits that it could undo. An export without a new commit may be older than any write,
 * so it changes used stores only under a new {@code --run-id} ({@link #checkReload}).
 */
public record ExportImport(
    TwofoldClient client, OutcomeLookup lookup, ExportDirectory export, Options options) {
  public record Options(
      FormatOptions format,
      boolean replaces,
      boolean keepsExtraKeys,
      String runId,
      boolean isRunIdUnused) {}

  private record DataFile(InputFile file, ImportTarget target, String options) {}

  private record StorePlan(DataFile data, FileImport fileImport, Progress progress) {
    boolean isFinished() {
      return progress == Progress.FINISHED;
    }

    StoreImport getState(Catalog catalog) {
      return catalog.getImport(data.target().getStoreKey());
    }
  }

  static CommandException createReloadError(String cause) {
    return new CommandException(
        cause
            + ". Nothing was imported. To write the whole export over what exists, use --replace with a new --run-id");
  }

  public FileImport.Counts importAll() throws IOException {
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
    // The lock fails if a store's state has changed since this catalog.
    catalog = client.await(client.getCatalog());
    ImportRun run = new ImportRun(computeRunDigest(), fetchCommitStatuses());
    Map<String, StorePlan> plans = new LinkedHashMap<>();
    for (DataFile data : files) {
      String storeKey = data.target().getStoreKey();
      Progress progress =
          new SupersededRuns(client, lookup)
              .getProgress(run.digest(), data.target(), catalog.getImport(storeKey));
      plans.put(storeKey, new StorePlan(data, requireNonNull(imports.get(storeKey)), progress));
    }
    boolean hasAllRecords = plans.values().stream().allMatch(StorePlan::isFinished);
    LegacyImports legacyImports = new LegacyImports(lookup, List.copyOf(imports.values()));
    if (plans.values().stream().allMatch(plan -> plan.progress() == Progress.NEW)
        && legacyImports.isResumedBy(run, catalog)) {
      run = new ImportRun(run.digest().withLegacy(true), run.commitStatuses());
      hasAllRecords =
          export.findOutcomes().map(present -> present.readSource().isLegacyFormat()).orElse(true)
              && legacyImports.hasAllBatches();
    }
    long importedCount = 0;
    if (hasAllRecords && !run.hasNewCommits()) {
      if (run.digest().isLegacy()) {
        CommitCheck.scanCluster(client, lookup, catalog, export, legacyImports.imports(), List.of())
            .requireBatchesOfOneRun();
        recordRunId(run, files);
      }
      repeatFinishedRun(catalog, plans.keySet());
    } else {
      importedCount = importStores(run, catalog, plans);
    }
    long recordCount = imports.values().stream().mapToLong(FileImport::getRecordCount).sum();
    return new FileImport.Counts(importedCount, recordCount - importedCount);
  }

  /** A run whose batches were all written before it leaves no state in the catalog. */
  private void recordRunId(ImportRun run, List<DataFile> files) {
    if (!options.runId().isEmpty()) {
      SupersededRuns runs = new SupersededRuns(client, lookup);
      files.forEach(data -> runs.addOptions(run.digest(), data.target()));
    }
  }

  private RunDigest computeRunDigest() throws IOException {
    String dataDigest = export.computeDataDigest();
    Optional<OutcomeFiles> outcomes = export.findOutcomes();
    return new RunDigest(
        dataDigest,
        computeOptionsDigest(options.replaces()),
        outcomes.isPresent() ? export.computeOutcomesDigest(outcomes.get(), dataDigest) : "",
        false);
  }

  private String computeOptionsDigest(boolean replaces) {
    return Long.toHexString(Hashing.xxh3_64().hashCharsToLong(replaces + options.runId()));
  }

  private Set<Status> fetchCommitStatuses() {
    return export
        .findOutcomes()
        .map(present -> present.checkCommits(client, lookup))
        .orElse(Set.of());
  }

  /** Writes no record and commits no id. Ends the lock of a run that stopped in its check. */
  private void repeatFinishedRun(Catalog catalog, Set<String> storeKeys) {
    List<String> lockedKeys =
        storeKeys.stream().filter(storeKey -> catalog.getImport(storeKey).isLocked()).toList();
    for (String storeKey : lockedKeys) {
      if (catalog.getImport(storeKey).isWriting()) {
        throw createReloadError(StoreImport.describeLock(storeKey));
      }
    }
    importOutcomes(true);
    if (!lockedKeys.isEmpty()) {
      createLock(catalog, lockedKeys).finishWrites(List.of());
    }
  }

  private ImportLock createLock(Catalog catalog, List<String> storeKeys) {
    return new ImportLock(
        () -> client.await(client.getCatalog()),
        request -> client.await(client.exchangeBackupMessage(request.toBytes())),
        catalog,
        storeKeys);
  }

  /**
   * Returns the number of written records. Reports a lock that a failure or a signal leaves behind.
   */
  private long importStores(ImportRun run, Catalog catalog, Map<String, StorePlan> plans)
      throws IOException {
    ImportLock lock = createLock(catalog, List.copyOf(plans.keySet()));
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
    List<StorePlan> existingPlans =
        plans.stream().filter(plan -> plan.data().target().isListedIn(catalog)).toList();
    boolean overwritesKeys = false;
    List<StorePlan> changedPlans = new ArrayList<>();
    for (StorePlan plan : existingPlans) {
      if (plan.progress() != Progress.NEW) {
        checkBegunRun(run, plan.getState(catalog), plan);
        continue;
      }
      boolean hasSharedKeys = checkNewRun(run, plan.getState(catalog), plan);
      overwritesKeys |= hasSharedKeys;
      // A reload can also undo a delete.
      if (hasSharedKeys || (run.isReload() && hasUnwrittenRecords(run, plan.fileImport()))) {
        changedPlans.add(plan);
      }
    }
    if (!changedPlans.isEmpty() || run.digest().isLegacy()) {
      List<FileImport> imports = plans.stream().map(StorePlan::fileImport).toList();
      List<ImportTarget> targets = changedPlans.stream().map(plan -> plan.data().target()).toList();
      CommitCheck check =
          CommitCheck.scanCluster(client, lookup, catalog, export, imports, targets);
      if (!changedPlans.isEmpty()) {
        checkImportedCommits(check);
        if (run.isReload() && (run.digest().isLegacy() || !hasNewRunId(catalog, existingPlans))) {
          checkReload(run, check, catalog, changedPlans, overwritesKeys);
        } else if (run.isReload() && mayRepeatLegacyRunId(check, existingPlans)) {
          try {
            checkReload(run, check, catalog, changedPlans, overwritesKeys);
          } catch (CommandException e) {
            throw new CommandException(
                "%s, and declare that it is new with --run-id-unused: an import of release 0.3.0 or earlier may have used the run id '%s' in this cluster"
                    .formatted(e.getMessage(), options.runId()),
                e);
          }
        }
      }
      if (run.digest().isLegacy()) {
        check.requireCurrentBatches(overwritesKeys);
      }
    }
    for (StorePlan plan : existingPlans) {
      StoreImport state = plan.getState(catalog);
      if (!state.runDigest().isEmpty()
          && !run.digest().isSameRun(RunDigest.parseText(state.runDigest()))) {
        new SupersededRuns(client, lookup).addRun(state, plan.data().target());
      }
    }
  }

  private boolean hasUnwrittenRecords(ImportRun run, FileImport fileImport) throws IOException {
    return run.digest().isLegacy()
        ? !fileImport.isEachBatchCommitted(lookup)
        : fileImport.getRecordCount() > 0;
  }

  /**
   * An export must have every imported commit, unless the operator declares the others independent
   * and an unseen commit proves that they are not from a later export.
   */
  private void checkImportedCommits(CommitCheck check) {
    // Another import may have reserved the unseen commits before this one took the lock.
    if (check.lacksImportedCommit()
        && !(options.keepsExtraKeys() && fetchCommitStatuses().contains(Status.UNDECIDED))) {
      check.requireImportedCommits();
    }
    if (!options.keepsExtraKeys()) {
      check.requireCommitsBelowWatermark();
    }
  }

  /**
   * Compares the records of used stores, since the import of a file and an expired commit leave no
   * id to compare. A run that completes pending commits or fills unused stores has to change
   * records, so it must have the commits of the cluster's clients instead.
   */
  private void checkReload(
      ImportRun run,
      CommitCheck check,
      Catalog catalog,
      List<StorePlan> changedPlans,
      boolean overwritesKeys) {
    boolean areStoresUsed =
        overwritesKeys
            || changedPlans.stream()
                .anyMatch(plan -> !plan.getState(catalog).runDigest().isEmpty());
    if (areStoresUsed && !run.hasNewCommits()) {
      try (Snapshot snapshot = ImportSnapshots.openSnapshot(client)) {
        for (StorePlan plan : changedPlans) {
          if (!isWritingSameData(plan.getState(catalog), run)) {
            EqualRecordCheck.requireEqualRecords(
                snapshot, plan.data().file(), plan.data().target());
          }
        }
      }
    } else if (!run.digest().isLegacy() && !run.commitStatuses().isEmpty()) {
      check.requireClientCommits();
    }
  }

  /**
   * Returns whether the unfinished run of {@code state} passed its checks to write all records of
   * {@code run}. Its lock has admitted no other writer since.
   */
  private static boolean isWritingSameData(StoreImport state, ImportRun run) {
    RunDigest digest = RunDigest.parseText(state.runDigest());
    return state.isWriting() && !digest.isLegacy() && digest.data().equals(run.digest().data());
  }

  /**
   * A batch id of releases up to 0.3.0 is a hash of the file and the run id. So it may stand for
   * any run id, unless it is that of one of these files without a run id.
   */
  private boolean mayRepeatLegacyRunId(CommitCheck check, List<StorePlan> plans)
      throws IOException {
    if (options.isRunIdUnused() || !check.hasLegacyBatchesExcept(Set.of())) {
      return false;
    }
    Set<String> knownPrefixes = new HashSet<>();
    for (StorePlan plan : plans) {
      knownPrefixes.add(createLegacyImport(plan, true, "").computeBatchIdPrefix());
      knownPrefixes.add(createLegacyImport(plan, false, "").computeBatchIdPrefix());
    }
    return check.hasLegacyBatchesExcept(knownPrefixes);
  }

  private FileImport createLegacyImport(StorePlan plan, boolean replaces, String runId)
      throws IOException {
    return plan.fileImport()
        .withOptions(options.format().describe(plan.data().file().path(), replaces, runId));
  }

  /** An id is not new if an export has run with it in one of the stores. */
  private boolean hasNewRunId(Catalog catalog, List<StorePlan> plans) throws IOException {
    if (options.runId().isEmpty()) {
      return false;
    }
    for (StorePlan plan : plans) {
      if (hasUsedRunId(catalog, plan, true) || hasUsedRunId(catalog, plan, false)) {
        return false;
      }
    }
    return true;
  }

  /** Releases up to 0.3.0 left only the batch ids, which match for an equal file. */
  private boolean hasUsedRunId(Catalog catalog, StorePlan plan, boolean replaces)
      throws IOException {
    return new SupersededRuns(client, lookup)
            .hasRunWithOptions(
                computeOptionsDigest(replaces), plan.data().target(), plan.getState(catalog))
        || !createLegacyImport(plan, replaces, options.runId())
            .listCommittedBatches(lookup)
            .isEmpty();
  }

  /** The run skips records, so they must not have been replaced by those of another export. */
  private void checkBegunRun(ImportRun run, StoreImport state, StorePlan plan) throws IOException {
    boolean hasData =
        !state.isWriting()
            && RunDigest.parseText(state.runDigest()).data().equals(run.digest().data());
    if (plan.progress() == Progress.ABANDONED || (plan.isFinished() && !hasData)) {
      throw createReloadError(
          "another import has used %s since an earlier run of this one"
              .formatted(plan.data().target().getStoreKey()));
    }
    // Data without outcomes may have been merged with keys that the new commits deleted.
    if (run.hasUnseenCommits() && !options.keepsExtraKeys()) {
      checkKeys(plan, Set.of(), true, false);
    }
  }

  /** Returns whether the run overwrites a key of the store. */
  private boolean checkNewRun(ImportRun run, StoreImport state, StorePlan plan) throws IOException {
    if (state.isWriting() && !options.replaces()) {
      throw new CommandException(
          StoreImport.describeLock(plan.data().target().getStoreKey())
              + ", or use --replace to take over from it");
    }
    boolean isLegacy = run.digest().isLegacy();
    // An extra key may be one half of a commit that this run adds or overwrites.
    boolean addsCommits = isLegacy ? run.hasUnseenCommits() : export.findOutcomes().isPresent();
    return checkKeys(
        plan,
        isLegacy ? plan.fileImport().listCommittedBatches(lookup) : Set.of(),
        options.replaces(),
        options.keepsExtraKeys() || (!addsCommits && !options.replaces()));
  }

  private boolean checkKeys(
      StorePlan plan, Set<String> doneBatches, boolean allowsSharedKeys, boolean allowsExtraKeys)
      throws IOException {
    ExistingKeyCheck check =
        new ExistingKeyCheck(
            plan.data().file(), plan.data().target(), plan.fileImport(), doneBatches);
    try (Snapshot snapshot = ImportSnapshots.openSnapshot(client)) {
      return check.checkKeys(snapshot, allowsSharedKeys, allowsExtraKeys);
    }
  }

  /**
   * Records the run before it reserves the ids, after which its checks may no longer pass. No id
   * may run before its data arrives, so the reservation precedes the tables.
   */
  private long writeUnderLock(ImportRun run, ImportLock lock, Map<String, StorePlan> plans)
      throws IOException {
    Catalog catalog =
        lock.beginWrites(
            (storeKey, state) ->
                createWritingState(run.digest(), state, requireNonNull(plans.get(storeKey))));
    List<SchemaChange> creations = export.listCreations(catalog);
    importOutcomes(false);
    creations.forEach(creation -> client.await(client.changeSchema(creation)));
    long importedCount = 0;
    for (DataFile data : openFiles(lock.requireHeld())) {
      StorePlan plan = requireNonNull(plans.get(data.target().getStoreKey()));
      if (!plan.isFinished()) {
        StoreImport state = plan.getState(catalog);
        Set<String> doneBatches =
            RunDigest.parseText(state.runDigest()).isLegacy()
                ? plan.fileImport().listCommittedBatches(lookup)
                : Set.of();
        FileImport bound = plan.fileImport().withTarget(data.target(), state.getBatchIdPrefix());
        importedCount += bound.writeRecordsExcept(doneBatches).imported();
      }
    }
    lock.requireHeld();
    importOutcomes(true);
    // A store that was unreadable in the export's cluster may hold half of a transaction.
    lock.finishWrites(
        export
            .findOutcomes()
            .map(present -> present.readSource().catalog().listUnfinishedImports())
            .orElse(List.of()));
    return importedCount;
  }

  /**
   * A run that resumes keeps its batch ids. A finished store keeps the lock of the check, which
   * admits no batch.
   */
  private static StoreImport createWritingState(
      RunDigest digest, StoreImport checked, StorePlan plan) {
    if (plan.progress() == Progress.NEW) {
      return new StoreImport(digest.formatText(), checked.checkVersion(), true, 0);
    }
    return new StoreImport(
        digest.withLegacy(RunDigest.parseText(checked.runDigest()).isLegacy()).formatText(),
        checked.runVersion(),
        !plan.isFinished(),
        plan.isFinished() ? checked.checkVersion() : 0);
  }

  private void importOutcomes(boolean isDataImported) {
    export.findOutcomes().ifPresent(present -> present.importInto(client, lookup, isDataImported));
  }

  private static void reportLock(ImportLock lock) {
    if (lock.mayBeLocked()) {
      System.err.println(
          "The export's tables and collections may refuse readers and writers until their import has been run to its end. To unlock them and keep their data, see 'Other clients' in docs/operations/backup.md.");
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
