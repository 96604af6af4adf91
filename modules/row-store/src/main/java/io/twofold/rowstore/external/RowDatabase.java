package io.twofold.rowstore.external;

import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.external.InheritedFence;
import io.twofold.rowstore.RowDryRun;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One server that holds the rows of some shards. Keys and rows are in the shard's own encoding.
 * Thread-safe. Every method that declares {@link DatabaseException} blocks, and one that throws it
 * may take effect nevertheless, even later.
 *
 * <p>For each shard the server keeps a <em>fence</em>: the number of the last batch written, or 0.
 */
public interface RowDatabase extends AutoCloseable {
  /**
   * Who calls. A call fails if the server has a newer catalog, or if a table that the call uses has
   * a pending change. Keys of tables outside {@code catalog} are ignored.
   *
   * @param minCatalogVersion {@link #write} and {@link #applyCatalog} fail if the server's is lower
   */
  record Caller(String foundingId, int shardIndex, Catalog catalog, long minCatalogVersion) {
    public Caller(String foundingId, int shardIndex, Catalog catalog) {
      this(foundingId, shardIndex, catalog, -1);
    }

    Caller withMinCatalogVersion(long version) {
      return new Caller(foundingId, shardIndex, catalog, version);
    }

    public void requireMinCatalogVersion(long storedVersion) throws DatabaseException {
      if (storedVersion < minCatalogVersion) {
        throw new DatabaseException(
            "it has catalog version %d, and lacks an attachment or detachment of version %d, which cannot be repeated"
                .formatted(storedVersion, minCatalogVersion),
            null);
      }
    }
  }

  /**
   * The rows that a read found, none of them older than {@code fence}.
   *
   * @param unreadKeys the keys that a size limit has left for another read, never all of them
   */
  record Rows(long fence, List<Entry> entries, List<byte[]> unreadKeys) {}

  /**
   * What someone else has done to a table, which accepts no new writes unless {@code isWritable}.
   *
   * @param isFlushable whether the table can still take the rows that are committed already
   */
  record TableProblem(String message, boolean isReadable, boolean isFlushable, boolean isWritable) {
    public TableProblem(String message, boolean isReadable, boolean isFlushable) {
      this(message, isReadable, isFlushable, false);
    }
  }

  /**
   * The state of a caller's tables.
   *
   * @param catalogVersion the last version that {@link #applyCatalog} was called with
   * @param pendingTableIds the tables that have yet to be created, altered or dropped
   * @param problems by table id, for the other tables
   * @param hasCurrentFormat false until {@link #applyCatalog} completes a migration or a repair,
   *     during which the tables are usable
   * @param hasFlushBarrier whether a {@link FlushBarrier} is open
   */
  record Inspection(
      long catalogVersion,
      Set<Integer> pendingTableIds,
      Map<Integer, TableProblem> problems,
      boolean hasCurrentFormat,
      boolean hasFlushBarrier) {
    boolean hasApplied(Catalog catalog) {
      return catalogVersion == catalog.version() && pendingTableIds.isEmpty() && hasCurrentFormat;
    }
  }

  /** Values of a sequence. {@code lastValues} has its identifier, unless it may repeat values. */
  record Draw(List<Long> values, Map<String, Long> lastValues) {}

  /** Compares a fence with what its shard has logged. Thread-safe. */
  interface FenceCheck {
    /** Throws if a database at {@code fence} is older or newer than the shard. */
    void requireIntact(long fence) throws DatabaseException;
  }

  /** The numbers from {@code first} to {@code last}, which no leader of a shard has issued. */
  record FenceGap(long first, long last) {
    public boolean contains(long fence) {
      return first <= fence && fence <= last;
    }
  }

  /**
   * Rows with distinct keys. An empty value deletes its row.
   *
   * @param minFence the number of the last batch that the database must already have
   * @param detachedTables the tables outside the caller's catalog whose rows are written
   *     nevertheless
   * @param gaps the fences between {@code minFence} and {@code number} that fail the batch
   */
  record Batch(
      long number,
      long minFence,
      List<Entry> rows,
      List<Catalog.Table> detachedTables,
      List<FenceGap> gaps) {
    public Batch(long number, long minFence, List<Entry> rows) {
      this(number, minFence, rows, List.of(), List.of());
    }
  }

  /**
   * Asks the shards' leaders, through {@link #inspectTables}, to advance their fences, which each
   * does only in an intact database. Stores nothing, and expires if unused. For one thread at a
   * time.
   */
  interface FlushBarrier extends AutoCloseable {
    /** Returns the fences by shard index. Those that are 0 may be absent. */
    Map<Integer, Long> readFences() throws DatabaseException;

    @Override
    void close();
  }

  /** Some tables and the fence at one moment. For one thread at a time. */
  interface Snapshot extends AutoCloseable {
    long getFence();

    /**
     * Passes the rows of {@code range}, which lies within one table, to {@code consumer} in order
     * until that returns false or {@code isCancelled} returns true. Skips the keys that {@code
     * keyFilter} rejects, which must depend only on the partition key.
     */
    void scan(
        RowRange range,
        int expectedCount,
        Predicate<byte[]> keyFilter,
        BooleanSupplier isCancelled,
        Predicate<Entry> consumer)
        throws DatabaseException;

    @Override
    void close();
  }

  /** Returns the server's URL without credentials. */
  String getName();

  /** Returns why the server cannot store {@code value} exactly, or null. */
  @Nullable String findValidationError(Value value);

  /** Returns the timeline of the latest connection, or null if it is unknown. Does not block. */
  default @Nullable ServerTimeline findTimeline() {
    return null;
  }

  /** Makes later calls refuse a server that precedes {@code timeline}. Does not block. */
  default void raiseMinTimeline(ServerTimeline timeline) {}

  Rows read(Caller caller, List<byte[]> keys) throws DatabaseException;

  /** Checks a write and computes its values, as a flush would store them. Changes nothing. */
  RowDryRun.Outcome tryWrite(Caller caller, RowDryRun dryRun) throws DatabaseException;

  /**
   * Serves {@code request}, or throws INVALID if it draws from a column without a sequence.
   *
   * @param lastValues those of earlier draws, which this one goes past, wherever the sequence is
   */
  Draw fetchNextValues(String foundingId, SequenceRequest request, Map<String, Long> lastValues)
      throws DatabaseException;

  /** Call only after a fence check. Reads and writes check their own tables regardless. */
  Inspection inspectTables(Caller caller) throws DatabaseException;

  Snapshot openSnapshot(Caller caller, List<Catalog.Table> tables) throws DatabaseException;

  /**
   * Opens a snapshot that may stay open indefinitely. Meanwhile {@link #checkCatalog} refuses the
   * changes that would wait for it. Fails with a stale catalog while such a change runs.
   */
  default Snapshot openView(Caller caller, List<Catalog.Table> tables) throws DatabaseException {
    return openSnapshot(caller, tables);
  }

  /**
   * Atomically and durably writes a batch and makes its number the fence. Fails unless the fence is
   * at least {@code minFence}, below that number and in none of the gaps.
   */
  void write(Caller caller, Batch batch) throws DatabaseException;

  /** Atomically gives a shard without a fence the inherited one, if its parent has reached that. */
  void inheritFence(Caller caller, InheritedFence inherited) throws DatabaseException;

  /**
   * See {@link io.twofold.replication.external.ExternalStore#prepareChange}. The caller runs the
   * result once, on a worker, when the change has ended.
   */
  Runnable checkCatalog(String foundingId, Catalog current, Catalog next) throws DatabaseException;

  /** Returns once the server's connected standbys have its earlier commits, or throws soon. */
  void waitForStandbys() throws DatabaseException;

  /**
   * Creates, alters, drops and detaches tables to match the caller's catalog, unless the server has
   * a newer one. Changes nothing unless {@code fenceCheck} accepts the caller's fence.
   *
   * @return by table id, why a table's change failed and so stays pending
   */
  Map<Integer, String> applyCatalog(Caller caller, FenceCheck fenceCheck) throws DatabaseException;

  /** Returns the last version that {@link #applyCatalog} was called with, or -1. */
  long readCatalogVersion(String foundingId) throws DatabaseException;

  /** Returns the ids of the tables that the server manages for a cluster. */
  List<Integer> listRecordedTableIds(String foundingId) throws DatabaseException;

  /** Returns the names of the tables in a cluster's schema that belong to no other cluster. */
  List<String> listTableNames(String foundingId) throws DatabaseException;

  /** Returns what attaching {@code names}, which no catalog lists, needs. Changes nothing. */
  AttachmentPlan planAttachment(String foundingId, List<String> names) throws DatabaseException;

  FlushBarrier openFlushBarrier(String foundingId) throws DatabaseException;

  /**
   * Closes an existing table to other writers and returns its schema, or throws INVALID.
   *
   * @param minFences by shard index; the call fails and changes nothing if a fence is lower
   */
  TableSchema attachTable(
      String foundingId, String name, Map<Integer, Long> minFences, int clusterVersion)
      throws DatabaseException;

  /**
   * Is {@link #attachTable} for all tables of a group of {@link #planAttachment} or none, and runs
   * and records its statements. Returns the changes that one update of the catalog must apply.
   */
  List<SchemaChange> alterAndAttachTables(
      String foundingId, List<String> names, Map<Integer, Long> minFences, int clusterVersion)
      throws DatabaseException;

  /**
   * Reopens an attached table to other writers and reverts its DDL, unless a catalog has adopted
   * it.
   */
  void cancelAttachment(String foundingId, String name) throws DatabaseException;

  /**
   * Accepts the present rows of a table of {@code catalog} that someone else has changed, or throws
   * INVALID if they do not fit its schema. The table keeps its id, and so its unflushed rows. It
   * stays unreadable until a later catalog alters it. Does nothing if nobody has changed the table.
   *
   * @param minFences as for {@link #attachTable}
   * @return the id of this call, for {@link #cancelReattachment}
   */
  long reattachTable(String foundingId, Catalog catalog, String name, Map<Integer, Long> minFences)
      throws DatabaseException;

  /**
   * Reopens a table to other writers, unless {@link #reattachTable} was called for it after {@code
   * callId}, or a catalog has recorded its attachment.
   */
  void cancelReattachment(String foundingId, String name, long callId) throws DatabaseException;

  /**
   * Returns how a table has changed such that its unflushed rows would differ from the stored ones,
   * or null. They hold their labels as text, and their generated values. Changes nothing.
   */
  default @Nullable String findOutdatingChange(String foundingId, Catalog.Table table)
      throws DatabaseException {
    return null;
  }

  /** Throws an INVALID exception if the role may make no dry runs for table {@code name}. */
  default void requireDryRunPrivilege(String name) throws DatabaseException {}

  /** Returns, by table id, a text that changes with the table's definition. */
  default Map<Integer, String> readDefinitionVersions(String foundingId) throws DatabaseException {
    return Map.of();
  }

  /**
   * Returns a table's columns with the types and defaults that an attachment would record now. A
   * default that it would refuse counts as computed.
   */
  default List<Column> readColumns(String foundingId, String name) throws DatabaseException {
    return List.of();
  }

  /**
   * Returns, by table id, a column of each of {@code tables} whose default in the database differs
   * from the one that writes take. It sees each change that has committed before this call.
   */
  default Map<Integer, String> findChangedDefaults(Caller caller, List<Catalog.Table> tables)
      throws DatabaseException {
    return Map.of();
  }

  /** Returns whether a table differs from its record, or has none. Changes nothing. */
  boolean isTableChanged(String foundingId, Catalog.Table table) throws DatabaseException;

  @Override
  void close();
}
