package io.twofold.model;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One import of an export (R55). It locks its stores until it is published or aborted.
 *
 * @param token the catalog version that took the lock
 * @param exportDigest identifies the export; empty once the stores may no longer hold it
 * @param stores these need not exist yet
 * @param watermarkMs ids with a lower time had expired in the export's cluster
 * @param mayHoldOtherData whether release 0.4.0 began the import, which accepted stores with data
 * @param mayHoldLaterCommits whether 0.4.0 resumed it from a release that took no lock, so that
 *     clients may have changed its records
 * @param firstCreatedId the {@link Catalog#nextId} when it took the lock, or 0 before cluster
 *     version 7
 * @param abandonedTableIds the tables that it created, if it is aborted
 */
public record ImportRecord(
    long token,
    Phase phase,
    String exportDigest,
    List<StoreName> stores,
    long watermarkMs,
    boolean mayHoldOtherData,
    boolean mayHoldLaterCommits,
    int firstCreatedId,
    List<Integer> abandonedTableIds) {
  /** Starts the transaction ids of an import's batches. No client may write under such an id. */
  public static final String BATCH_ID_PREFIX = "twofold-import/";

  /** Matches a batch's name: a digest, and the batch's position in what that covers. */
  public static final Pattern BATCH_NAME = Pattern.compile("[0-9a-f]{32}/[0-9]+(\\.[0-9]+)?");

  private static final Pattern BATCH_ID =
      Pattern.compile(BATCH_ID_PREFIX + "[0-9]+/" + BATCH_NAME + "#[0-9]+");

  /**
   * An import goes through CHECKING, LOADING, PUBLISHING and PUBLISHED. An abort leads from
   * CHECKING to ABORTED, or from LOADING through ABORTING and EMPTIED. The names are stored.
   */
  public enum Phase {
    /** The stores may still hold clients' data, and admit only one-shot reads. */
    CHECKING,
    /** The stores admit only the import's batches. */
    LOADING,
    /** The import is complete. The stores admit nothing, so that no batch outlasts the lock. */
    PUBLISHING,
    PUBLISHED,
    /** The stores admit only the deletion of their records. */
    ABORTING,
    /** The stores admit nothing, so that no deletion outlasts the lock. */
    EMPTIED,
    ABORTED
  }

  public ImportRecord {
    stores = List.copyOf(stores);
    abandonedTableIds = List.copyOf(abandonedTableIds);
  }

  /** Creates the record of an import that counts no table as created by it. */
  public ImportRecord(
      long token,
      Phase phase,
      String exportDigest,
      List<StoreName> stores,
      long watermarkMs,
      boolean mayHoldOtherData,
      boolean mayHoldLaterCommits) {
    this(
        token,
        phase,
        exportDigest,
        stores,
        watermarkMs,
        mayHoldOtherData,
        mayHoldLaterCommits,
        0,
        List.of());
  }

  public static boolean isBatchId(String id) {
    return id.startsWith(BATCH_ID_PREFIX) && BATCH_ID.matcher(id).matches();
  }

  /** Returns the transaction id of a batch whose first {@code abortCount} ids are aborted. */
  public String formatBatchId(String batchName, int abortCount) {
    return BATCH_ID_PREFIX + token + "/" + batchName + "#" + abortCount;
  }

  public boolean isUnfinished() {
    return phase != Phase.PUBLISHED && phase != Phase.ABORTED;
  }

  /** Returns whether the stores may hold a part of the export, which no reader may see. */
  public boolean hidesStores() {
    return isUnfinished() && phase != Phase.CHECKING;
  }

  /** An import of 0.4.0 keeps its stores when it is aborted, since they identify its outcomes. */
  public ImportRecord withPhase(Phase newPhase) {
    ImportRecord changed =
        new ImportRecord(
            token,
            newPhase,
            exportDigest,
            stores,
            watermarkMs,
            mayHoldOtherData,
            mayHoldLaterCommits,
            firstCreatedId,
            abandonedTableIds);
    return newPhase == Phase.ABORTED && !mayHoldOtherData ? changed.withoutExport() : changed;
  }

  ImportRecord withoutExport() {
    return new ImportRecord(token, phase, "", List.of(), 0, false, false, 0, abandonedTableIds);
  }

  public ImportRecord withAddedStores(List<StoreName> addedStores) {
    return new ImportRecord(
        token,
        phase,
        exportDigest,
        Stream.concat(stores.stream(), addedStores.stream()).toList(),
        watermarkMs,
        mayHoldOtherData,
        mayHoldLaterCommits,
        firstCreatedId,
        abandonedTableIds);
  }

  public ImportRecord withWatermarkMs(long newWatermarkMs) {
    return new ImportRecord(
        token,
        phase,
        exportDigest,
        stores,
        newWatermarkMs,
        mayHoldOtherData,
        mayHoldLaterCommits,
        firstCreatedId,
        abandonedTableIds);
  }

  /** Returns the ids of the tables that were created under this import's lock. */
  public List<Integer> listCreatedTableIds(Catalog catalog) {
    return stores.stream()
        .filter(store -> firstCreatedId != 0 && store.isTable() && store.existsIn(catalog))
        .map(store -> store.getId(catalog))
        .filter(id -> id >= firstCreatedId)
        .toList();
  }

  public ImportRecord withAbandonedTableIds(List<Integer> tableIds) {
    return new ImportRecord(
        token,
        phase,
        exportDigest,
        stores,
        watermarkMs,
        mayHoldOtherData,
        mayHoldLaterCommits,
        firstCreatedId,
        tableIds);
  }
}
