package io.twofold.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The imports of exports into a cluster, oldest first. A finished one stays listed, because its
 * outcomes name its token. Immutable.
 */
public final class ImportLog {
  public static final ImportLog EMPTY = new ImportLog(List.of());

  private final List<ImportRecord> records;
  private final Map<StoreName, ImportRecord> lockHolders = new HashMap<>();

  public ImportLog(List<ImportRecord> records) {
    this.records = List.copyOf(records);
    for (ImportRecord unfinished : listUnfinished()) {
      unfinished.stores().forEach(store -> lockHolders.put(store, unfinished));
    }
  }

  /** Returns the message that refuses a use of {@code store}. */
  public static String describeLock(StoreName store) {
    return store
        + " is locked by an unfinished import; if that has stopped, run it again or run import --abort";
  }

  /** Applies the holder's own {@code change} to {@code catalog}, whose locks would refuse it. */
  public static Catalog applyUnderLock(Catalog catalog, UnaryOperator<Catalog> change) {
    Catalog changed = change.apply(catalog.withImports(EMPTY).withVersion(catalog.version()));
    return changed.withImports(catalog.imports()).withVersion(changed.version());
  }

  public List<ImportRecord> listRecords() {
    return records;
  }

  public List<ImportRecord> listUnfinished() {
    return records.stream().filter(ImportRecord::isUnfinished).toList();
  }

  public Optional<ImportRecord> findRecord(long token) {
    return records.stream().filter(record -> record.token() == token).findAny();
  }

  /** Returns the unfinished import of an export, or else the published one that is still whole. */
  public Optional<ImportRecord> findImportOf(String exportDigest) {
    return records.stream()
        .filter(record -> record.phase() != ImportRecord.Phase.ABORTED)
        .filter(record -> record.exportDigest().equals(exportDigest))
        .max(Comparator.comparing(ImportRecord::isUnfinished));
  }

  public boolean hasLockedStore() {
    return !lockHolders.isEmpty();
  }

  public Optional<ImportRecord> findLockHolder(StoreName store) {
    return Optional.ofNullable(lockHolders.get(store));
  }

  /** Throws a RETRY {@link TwofoldException} if an import locks {@code store}. */
  public void requireUnlocked(StoreName store) {
    if (lockHolders.containsKey(store)) {
      throw TwofoldException.unavailable(describeLock(store));
    }
  }

  /** Replaces the record with the token of {@code changed}, or else appends it. */
  public ImportLog withRecord(ImportRecord changed) {
    List<ImportRecord> newRecords = new ArrayList<>(records);
    findRecord(changed.token())
        .ifPresentOrElse(
            old -> newRecords.set(records.indexOf(old), changed), () -> newRecords.add(changed));
    return new ImportLog(newRecords);
  }

  /** Lets the exports that were published into any of {@code stores} be imported anew. */
  public ImportLog withoutExportsIn(Set<StoreName> stores) {
    return new ImportLog(
        records.stream()
            .map(
                record ->
                    record.phase() == ImportRecord.Phase.PUBLISHED
                            && !Collections.disjoint(stores, record.stores())
                        ? record.withoutExport()
                        : record)
            .toList());
  }

  /** Throws like {@link #requireUnlocked}, unless the store's data is being deleted anyway. */
  ImportLog withDroppedStore(StoreName store) {
    if (findLockHolder(store)
        .filter(holder -> holder.phase() == ImportRecord.Phase.ABORTING)
        .isEmpty()) {
      requireUnlocked(store);
    }
    return withoutExportsIn(Set.of(store));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ImportLog log && records.equals(log.records);
  }

  @Override
  public int hashCode() {
    return records.hashCode();
  }

  @Override
  public String toString() {
    return records.toString();
  }
}
