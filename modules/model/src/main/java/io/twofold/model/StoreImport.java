package io.twofold.model;

import java.util.regex.Pattern;

/**
 * The latest import of an export into a table or collection. Until it has finished, it is the
 * store's only writer (R24). The store need not exist yet, and its drop deletes this record.
 *
 * @param runDigest identifies the export and the options of the last run that passed its checks
 * @param runVersion the {@code checkVersion} of that run, which its batch ids start with
 * @param isWriting whether that run has not finished, so the store may hold half of a transaction
 *     and admits no reader
 * @param checkVersion the catalog version in which a run locked the store to check it, or 0
 */
public record StoreImport(String runDigest, long runVersion, boolean isWriting, long checkVersion) {
  public static final StoreImport NONE = new StoreImport("", 0, false, 0);

  /** Starts the ids of an import's batches, which run only while their import is writing. */
  public static final String BATCH_ID_PREFIX = "twofold-import/";

  /** Matches a batch id after its prefix: the file's digest, the position and the abort count. */
  public static final Pattern BATCH_ID_SUFFIX =
      Pattern.compile("[0-9a-f]{32}/[0-9]+(\\.[0-9]+)?#[0-9]+");

  /** The id under which a node reads a store that admits no reader, to check its bounds. */
  public static final String INTERNAL_READ_ID = BATCH_ID_PREFIX + "read";

  /** Returns a table's key in {@link Catalog#imports}. */
  public static String getTableKey(String name) {
    return "table " + name;
  }

  /** Returns a collection's key in {@link Catalog#imports}. */
  public static String getCollectionKey(String name) {
    return "collection " + name;
  }

  /** Returns the message that refuses a change to the store with the key {@code storeKey}. */
  public static String describeLock(String storeKey) {
    return storeKey + " is locked by an unfinished import; if that has stopped, run it again";
  }

  public boolean isLocked() {
    return isWriting || checkVersion != 0;
  }

  /** Returns the last catalog version that ended the open transactions on the store, or 0. */
  public long getLockVersion() {
    return Math.max(runVersion, checkVersion);
  }

  public String getBatchIdPrefix() {
    return BATCH_ID_PREFIX + runVersion + "/";
  }

  /** Returns whether the transaction {@code id} may use the store, if it writes anything. */
  public boolean admitsWriter(String id) {
    return id.startsWith(BATCH_ID_PREFIX)
        ? isWriting
            && checkVersion == 0
            && id.startsWith(getBatchIdPrefix())
            && BATCH_ID_SUFFIX.matcher(id.substring(getBatchIdPrefix().length())).matches()
        : !isLocked();
  }

  /** Returns whether a one-shot transaction that writes nothing may use the store. */
  public boolean admitsReader(String id, boolean isFromClient) {
    return !isWriting || (!isFromClient && id.equals(INTERNAL_READ_ID));
  }

  public StoreImport withCheckVersion(long version) {
    return new StoreImport(runDigest, runVersion, isWriting, version);
  }

  public StoreImport withWriting(boolean newIsWriting) {
    return new StoreImport(runDigest, runVersion, newIsWriting, 0);
  }
}
