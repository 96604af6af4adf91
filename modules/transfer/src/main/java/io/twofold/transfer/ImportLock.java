package io.twofold.transfer;

import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.StoreImport;
import io.twofold.model.TwofoldException;
import io.twofold.snapshot.cut.DriverRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run's lock on the stores of an export. Each step is a compare-and-set of their {@link
 * StoreImport}s, and throws {@link CommandException} if anything else has changed them.
 */
final class ImportLock {
  /** An attempt fails if any other change of the catalog precedes it. */
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** Runs with a catalog in which the stores admit no writer. */
  interface Check {
    void run(Catalog catalog) throws IOException;
  }

  private interface Transition {
    StoreImport apply(String storeKey, StoreImport state, long nextCatalogVersion);
  }

  private final Supplier<Catalog> catalogFetcher;
  private final Consumer<DriverRequest.SetImports> sender;
  private Map<String, StoreImport> states = new TreeMap<>();

  /** The states of the last request, which may have applied even if it failed. */
  private Map<String, StoreImport> requestedStates = Map.of();

  private volatile boolean mayBeLocked;

  ImportLock(
      Supplier<Catalog> catalogFetcher,
      Consumer<DriverRequest.SetImports> sender,
      Catalog catalog,
      List<String> storeKeys) {
    this.catalogFetcher = catalogFetcher;
    this.sender = sender;
    storeKeys.forEach(key -> states.put(key, catalog.getImport(key)));
  }

  /** Locks the stores. If that or {@code check} fails, tries to restore their earlier state. */
  void runCheck(Check check) throws IOException {
    try {
      check.run(updateStates((_, state, version) -> state.withCheckVersion(version)));
    } catch (IOException | RuntimeException e) {
      try {
        states = requestedStates;
        updateStates((_, state, _) -> state.withCheckVersion(0));
      } catch (CommandException | TwofoldException cancelFailure) {
        e.addSuppressed(cancelFailure);
      }
      throw e;
    }
  }

  /** Applies {@code transition} to each store's key and state, and returns the new catalog. */
  Catalog beginWrites(BiFunction<String, StoreImport, StoreImport> transition) {
    return updateStates((storeKey, state, _) -> transition.apply(storeKey, state));
  }

  /** Unlocks the stores, except those of {@code incompleteKeys} that this run has written. */
  void finishWrites(List<String> incompleteKeys) {
    updateStates(
        (storeKey, state, _) ->
            state.withWriting(state.isWriting() && incompleteKeys.contains(storeKey)));
  }

  /** Returns the current catalog. */
  Catalog requireHeld() {
    return updateStates((_, state, _) -> state);
  }

  /** May be called from any thread. */
  boolean mayBeLocked() {
    return mayBeLocked;
  }

  private Catalog updateStates(Transition transition) {
    Catalog catalog = catalogFetcher.get();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && hasStates(catalog, states); attempt++) {
      long version = catalog.version();
      requestedStates = new TreeMap<>(states);
      requestedStates.replaceAll((key, state) -> transition.apply(key, state, version + 1));
      mayBeLocked = !states.isEmpty();
      sender.accept(new DriverRequest.SetImports(version, requestedStates));
      catalog = catalogFetcher.get();
      if (hasStates(catalog, requestedStates)) {
        states = requestedStates;
        mayBeLocked = states.values().stream().anyMatch(StoreImport::isLocked);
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
