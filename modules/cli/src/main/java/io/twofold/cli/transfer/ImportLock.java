package io.twofold.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.twofold.backup.cut.DriverRequest;
import io.twofold.cli.CommandException;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.StoreImport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * One run's lock on the stores of an export. Each step is a compare-and-set of their {@link
 * StoreImport}s, and throws {@link CommandException} if anything else has changed them.
 */
final class ImportLock {
  /** An attempt fails if any other change of the catalog precedes it. */
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final TwofoldClient client;
  private final Map<String, StoreImport> states = new TreeMap<>();

  ImportLock(TwofoldClient client, Catalog catalog, List<String> storeKeys) {
    this.client = client;
    storeKeys.forEach(key -> states.put(key, catalog.getImport(key)));
  }

  /** Excludes every writer, and returns a catalog that has the lock. */
  Catalog beginCheck() {
    return updateStates(StoreImport::withCheckVersion);
  }

  /** Returns the stores to their state before {@link #beginCheck}. */
  void cancelCheck() {
    updateStates((state, _) -> state.withCheckVersion(0));
  }

  /** Admits the batches of a run. They keep their ids in each store that it has written before. */
  void beginWrites(String runDigest, long backupTimeMs) {
    updateStates(
        (state, _) ->
            state.runDigest().equals(runDigest)
                ? state.withWriting(true)
                : new StoreImport(runDigest, state.checkVersion(), backupTimeMs, true, 0));
  }

  void finishWrites() {
    updateStates((state, _) -> state.withWriting(false));
  }

  void requireHeld() {
    updateStates((state, _) -> state);
  }

  String getBatchIdPrefix(String storeKey) {
    return requireNonNull(states.get(storeKey)).getBatchIdPrefix();
  }

  /** {@code transition} also gets the version of the catalog that will have its result. */
  private Catalog updateStates(BiFunction<StoreImport, Long, StoreImport> transition) {
    Catalog catalog = client.await(client.getCatalog());
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && hasStates(catalog, states); attempt++) {
      long version = catalog.version();
      Map<String, StoreImport> nextStates = new TreeMap<>(states);
      nextStates.replaceAll((_, state) -> transition.apply(state, version + 1));
      client.await(
          client.exchangeBackupMessage(
              new DriverRequest.SetImports(version, nextStates).toBytes()));
      catalog = client.await(client.getCatalog());
      if (hasStates(catalog, nextStates)) {
        states.putAll(nextStates);
        return catalog;
      }
    }
    throw new CommandException(
        "another import or a schema change has interrupted this import; run it again");
  }

  private static boolean hasStates(Catalog catalog, Map<String, StoreImport> expected) {
    return expected.entrySet().stream()
        .allMatch(entry -> catalog.getImport(entry.getKey()).equals(entry.getValue()));
  }
}
