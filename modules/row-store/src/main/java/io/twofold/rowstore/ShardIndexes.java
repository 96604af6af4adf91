package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.index.DroppedIndexCleaner;
import io.twofold.replication.index.IndexBuilder;
import io.twofold.replication.index.IndexStates;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.IndexLayouts;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows the catalog's secondary indexes on one shard, for one term. */
final class ShardIndexes {
  private static final int POLL_INTERVAL_MS = 50;

  private final RowParticipant participant;
  private final ReplicatedStore store;
  private final Supplier<Catalog> catalog;
  private final Collection<RowBranch> branches;
  private final IndexBuilder builder;
  private final IndexStates states;
  private final StoreRestrictions restrictions;

  private final Map<Integer, FollowedTable> tablesById = new HashMap<>();

  /** By prefix, for the indexes in which a whole value was looked up. */
  private final Map<ByteKey, ValueFilter> valueFilters = new HashMap<>();

  private final ByteBudget filterBudget;
  private long followedCatalogVersion = -1;

  /** The version of a table's indexes, and the locks that lookups hold in earlier indexes. */
  private record FollowedTable(long version, List<LookupLocks> droppedLocks) {}

  private record LookupLocks(RowBranch holder, List<byte[]> keys) {}

  /** {@code branches} is a view of all attempts on the shard. */
  ShardIndexes(
      RowParticipant participant,
      StoreRestrictions restrictions,
      Supplier<Catalog> catalog,
      Collection<RowBranch> branches,
      ByteBudget filterBudget) {
    this.filterBudget = filterBudget;
    this.participant = participant;
    this.store = participant.getStore();
    this.catalog = catalog;
    this.branches = branches;
    this.restrictions = restrictions;
    this.states = new IndexStates(store, IndexKeys.KEYSPACES);
    this.builder = new IndexBuilder(store, states);
  }

  void onEntryCommitted(byte[] entryKey, boolean isDeletion) {
    builder.onEntryCommitted(entryKey);
    ValueFilter filter =
        isDeletion || valueFilters.isEmpty()
            ? null
            : valueFilters.get(new ByteKey(IndexKeys.toPrefix(entryKey)));
    if (filter != null) {
      filter.addEntry(entryKey);
    }
  }

  void onReadsDropped() {
    builder.cancelPage();
  }

  /** Returns false only if no committed entry has {@code valueKey}, whose index must be built. */
  boolean mayContainValue(byte[] valueKey) {
    return valueFilters
        .computeIfAbsent(
            new ByteKey(IndexKeys.toPrefix(valueKey)),
            prefix -> new ValueFilter(store, prefix.bytes(), filterBudget))
        .mayContainValue(valueKey);
  }

  void recover(Runnable onRecovered) {
    states.recover(onRecovered);
  }

  /** Starts to build and delete entries. The shard must have recovered. */
  void start() {
    store.onClose(() -> valueFilters.values().forEach(ValueFilter::close));
    new DroppedIndexCleaner(
            store,
            IndexKeys.KEYSPACES,
            this::followCatalog,
            this::forgetIfDropped,
            this::listPrefixesInUse)
        .start();
    store
        .loop()
        .scheduleRepeating(
            POLL_INTERVAL_MS,
            () -> {
              followCatalog();
              builder.startPage();
            });
  }

  /** Returns the prefixes of the indexes in which any attempt holds a key. */
  Set<ByteKey> listPrefixesInUse() {
    Set<ByteKey> prefixes = new TreeSet<>();
    for (RowBranch branch : branches) {
      for (Hold hold = branch.getFirstHold(); hold != null; hold = hold.getNext()) {
        if (IndexKeys.isIndexKey(hold.getLock().getKey())) {
          prefixes.add(new ByteKey(IndexKeys.toPrefix(hold.getLock().getKey())));
        }
      }
    }
    return prefixes;
  }

  /**
   * Precedes each write to a table. It waits for the lookups in dropped indexes, whose locks no
   * write would otherwise meet (R114).
   *
   * @return whether all locks were granted; otherwise as {@link LockTable#acquire}
   */
  boolean lockForWrite(RowBranch writer, int tableId, TableLayout layout) {
    if (layout.getIndexes().getVersion() == 0) {
      return true;
    }
    List<LookupLocks> droppedLocks = followTable(tableId, layout).droppedLocks;
    if (droppedLocks.isEmpty()) {
      return true;
    }
    droppedLocks.removeIf(locks -> !locks.holder.isActive());
    for (LookupLocks locks : droppedLocks) {
      // A writer skips its own locks at once, and waits at the first lock of any other holder.
      for (byte[] key : locks.holder.equals(writer) ? List.<byte[]>of() : locks.keys) {
        if (participant.getLockTable().acquire(writer, key, LockMode.INTENTION, writer) == null) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns why the index of {@code key} cannot serve a lookup (R113), or null. */
  @Nullable TransactionError findLookupRefusal(TableLayout layout, byte[] key) throws Rejection {
    IndexLayout index = layout.getIndexes().findIndex(key);
    if (index == null) {
      return new TransactionError(ErrorCode.LOCK_LOST, "an index of the transaction was dropped");
    }
    if (states.isBuilt(index.getPrefix())) {
      return null;
    }
    String blockage = builder.findBlockage(index.getPrefix());
    if (blockage != null) {
      throw new Rejection(ErrorCode.TOO_LARGE, blockage);
    }
    return new TransactionError(
        ErrorCode.UNAVAILABLE, "shard " + store.shard() + " is building " + index.describe());
  }

  private Catalog followCatalog() {
    Catalog current = catalog.get();
    if (current.version() != followedCatalogVersion) {
      followedCatalogVersion = current.version();
      for (Catalog.Table table : current.tables().values()) {
        TableLayout layout =
            table.indexes().version() == 0 ? null : participant.findLayout(table.id());
        if (layout != null) {
          followTable(table.id(), layout);
        }
      }
      tablesById.keySet().removeIf(tableId -> participant.findLayout(tableId) == null);
      forgetIndexes(this::isDropped);
    }
    return current;
  }

  private FollowedTable followTable(int tableId, TableLayout layout) {
    IndexLayouts indexes = layout.getIndexes();
    FollowedTable followed = tablesById.get(tableId);
    if (followed != null && followed.version == indexes.getVersion()) {
      return followed;
    }
    // A successor with an older catalog would maintain other indexes.
    participant.getWrittenCatalogVersion().raise(indexes.getVersion());
    // A snapshot whose catalog still lists a dropped index must not find it built.
    forgetIndexes(prefix -> RowKeys.decodeTableId(prefix) == tableId && indexes.isDropped(prefix));
    for (IndexLayout index : indexes.getAll()) {
      builder.addBuild(
          index.getPrefix(),
          layout.getPrefix().bytes(),
          () -> new RowIndexSource(store, restrictions, index, listWriters(layout)));
    }
    followed = new FollowedTable(indexes.getVersion(), listDroppedLocks(tableId, indexes));
    tablesById.put(tableId, followed);
    return followed;
  }

  private void forgetIndexes(Predicate<byte[]> prefixFilter) {
    builder.removeBuilds(prefixFilter);
    states.deleteStates(
        prefixFilter,
        prefix -> {
          // A successor whose catalog still lists the index would build it again.
          participant.getWrittenCatalogVersion().raise(catalog.get().version());
          Optional.ofNullable(valueFilters.remove(prefix)).ifPresent(ValueFilter::close);
        });
  }

  /** Deletes the state first, so that no view has a built index without its entries. */
  private boolean forgetIfDropped(byte[] prefix) {
    if (!isDropped(prefix)) {
      return false;
    }
    forgetIndexes(other -> Arrays.equals(other, prefix));
    return true;
  }

  /** Returns whether the index with {@code prefix} or its table was dropped. */
  private boolean isDropped(byte[] prefix) {
    int tableId = RowKeys.decodeTableId(prefix);
    boolean wasCreated = tableId < catalog.get().nextId();
    TableLayout layout = participant.findLayout(tableId);
    return layout == null ? wasCreated : layout.getIndexes().isDropped(prefix);
  }

  private List<RowBranch> listWriters(TableLayout layout) {
    byte[] prefix = layout.getPrefix().bytes();
    byte[] end = KeyCodec.getPrefixEnd(prefix);
    return branches.stream().filter(branch -> branch.isWritingIn(prefix, end)).toList();
  }

  private List<LookupLocks> listDroppedLocks(int tableId, IndexLayouts indexes) {
    List<LookupLocks> locks = new ArrayList<>();
    for (RowBranch branch : branches) {
      List<byte[]> keys = new ArrayList<>();
      for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
        byte[] lockKey = hold.getRow().getKey();
        byte[] key =
            RowKeys.isRangeLockKey(lockKey)
                ? RowKeys.openRangeLockKey(lockKey).readBytes()
                : lockKey;
        if (hold.getMode().covers(LockMode.SHARED)
            && !hold.isWriting()
            && IndexKeys.isIndexKey(key)
            && RowKeys.decodeTableId(key) == tableId
            && indexes.findIndex(key) == null) {
          keys.add(lockKey);
        }
      }
      if (!keys.isEmpty()) {
        locks.add(new LookupLocks(branch, keys));
      }
    }
    return locks;
  }
}
