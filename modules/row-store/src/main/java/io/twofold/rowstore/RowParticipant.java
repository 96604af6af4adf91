package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.InheritedMemory;
import io.twofold.replication.LargeWriteQueue;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardExpiry;
import io.twofold.replication.TransientLog;
import io.twofold.replication.index.WrittenCatalogVersion;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPool;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.Participant;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.ParticipantStamp;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.Lock;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A row shard's side of two-phase commit, for one term.
 *
 * <p>Commit and abort release locks before their writes are durable. That is safe because the
 * decision is durable already: a leader that lacks the writes still has the prepare with its locks,
 * and is sent the same decision. Whoever writes next is prepared after them in the log.
 */
final class RowParticipant implements Participant<RowBranch> {
  /** The adds to large rows that are prepared or await the log may fill its window so often. */
  private static final long ADMITTED_WINDOW_COUNT = 2;

  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final Supplier<Catalog> catalog;
  private final TableLayouts layouts;
  private final ParticipantServer<RowBranch> server;
  private final ScannedRanges scannedRanges;
  private final TransientLog prepareLog;
  private final WrittenCatalogVersion writtenCatalogVersion;
  private final LockedRowMemory rowMemory;
  private final long maxWriteBytes;
  private final InheritedMemory inheritedMemory;
  private final WriteApplier applier;
  private final CommitQueue commitQueue;
  private final LargeWriteQueue largeWrites;
  private final LargeAddQueue largeAdds;
  private final ShardExpiry expiry;
  private final ShardIndexes indexes;
  private CommandExecutor executor;
  private long commitCount;
  private boolean isRecovered;

  RowParticipant(
      ReplicatedStore store,
      StoreRestrictions restrictions,
      ClusterContext context,
      TableLayouts layouts) {
    this.store = store;
    this.layouts = layouts;
    this.restrictions = restrictions;
    this.catalog = context.catalog();
    this.expiry = context.expiryFactory().apply(store);
    expiry.loadState(() -> {});
    this.writtenCatalogVersion =
        new WrittenCatalogVersion(store, RowKeys.CATALOG_VERSION_KEYSPACE, catalog);
    this.server =
        new ParticipantServer<>(
            store.loop(),
            store.shard(),
            store.term(),
            context,
            new ParticipantStamp(store, store.shard(), false),
            this);
    this.scannedRanges =
        new ScannedRanges(store.loop(), server.getLockTable(), server.getBranches());
    this.rowMemory = new LockedRowMemory(store, context.budgets().participants());
    this.maxWriteBytes = context.budgets().getMaxWriteBytes();
    this.inheritedMemory = new InheritedMemory(store, context.budgets());
    this.indexes =
        new ShardIndexes(
            this,
            restrictions,
            catalog,
            server.getBranches(),
            context.budgets().getBudget(MemoryPool.INDEX_FILTERS));
    this.executor = new CommandExecutor(this, restrictions);
    this.applier = new WriteApplier(store, restrictions, indexes);
    this.commitQueue = new CommitQueue(store, this::applyCommit);
    this.largeWrites = new LargeWriteQueue(store, context.budgets().largeWrites());
    this.largeAdds =
        new LargeAddQueue(
            store.loop(),
            ADMITTED_WINDOW_COUNT * largeWrites.getShardWindowBytes(),
            this::submitPrepare);
    this.prepareLog = new TransientLog(store, RowKeys.PREPARE_KEYSPACE);
  }

  void start() {
    restrictions.setOutdatedAddCheck(this::mayHaveOutdatedAdd);
    restrictions.setPreparedWriteCheck(this::mayHavePreparedWrite);
    store.onClose(server::close);
    server.start();
  }

  ReplicatedStore getStore() {
    return store;
  }

  LockTable getLockTable() {
    return server.getLockTable();
  }

  LockedRowMemory getRowMemory() {
    return rowMemory;
  }

  WrittenCatalogVersion getWrittenCatalogVersion() {
    return writtenCatalogVersion;
  }

  ShardIndexes getIndexes() {
    return indexes;
  }

  ScannedRanges getScannedRanges() {
    return scannedRanges;
  }

  /** Returns a number that changes whenever rows do. */
  long getCommitCount() {
    return commitCount;
  }

  /** A large request gets an executor of its own, whose views would keep its bytes reachable. */
  CommandExecutor selectExecutor(RowBranch branch) {
    return branch.getDataBytes() > ByteBudget.SMALL_BUFFER_BYTES
        ? new CommandExecutor(this, restrictions)
        : executor;
  }

  /** Frees the large row that the views and buffers of the shared executor refer to. */
  void replaceExecutor() {
    executor = new CommandExecutor(this, restrictions);
  }

  /** Returns the lister that has yielded the loop, or else a new one. */
  ProbeLister createProbeLister(RowBranch branch) {
    return branch.runningLister != null
        ? branch.runningLister
        : new ProbeLister(branch, catalog.get(), layouts, getStore().loop());
  }

  Catalog getCatalog() {
    return catalog.get();
  }

  @Nullable TableLayout findLayout(int tableId) {
    return layouts.findLayout(catalog.get(), tableId);
  }

  /**
   * Returns a layout whose bounds every prepared add was granted under, if the rows of its table
   * may have been replaced since. Otherwise returns null.
   */
  @Nullable TableLayout findCheckedLayout(int tableId) {
    TableLayout layout = findLayout(tableId);
    return layout != null && layout.getAlteredVersion() > 0 && restrictions.mayAcceptForeignRows()
        ? layout.withCheckedBounds()
        : null;
  }

  /** Returns the altered version of a row's table, or 0 if that was dropped. */
  long getAlteredVersion(LockedRow row) {
    TableLayout layout = findLayout(RowKeys.decodeTableId(row.getKey()));
    return layout == null ? 0 : layout.getAlteredVersion();
  }

  /** Returns whether the commit of a prepared add may write other than stored row plus add. */
  private boolean mayHaveOutdatedAdd() {
    if (!isRecovered) {
      return catalog.get().tables().values().stream()
          .anyMatch(table -> table.attachedVersion() > 0);
    }
    return server.getBranches().stream()
        .anyMatch(branch -> branch.isPrepared() && hasOutdatedAdd(branch));
  }

  private boolean hasOutdatedAdd(RowBranch branch) {
    for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
      LockedRow row = hold.getRow();
      TableLayout layout = findLayout(RowKeys.decodeTableId(row.getKey()));
      if (hold.firstReservation != null
          && layout != null
          && row.predatesAttachment(layout.getAttachedVersion())) {
        return true;
      }
    }
    return branch.hasDroppedAdd;
  }

  private boolean mayHavePreparedWrite(int tableId) {
    for (RowBranch branch : server.getBranches()) {
      for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
        if (branch.isPrepared()
            && hold.isWriting()
            && RowKeys.decodeTableId(hold.getRow().getKey()) == tableId) {
          return true;
        }
      }
    }
    return !isRecovered;
  }

  /** Returns the ids of the tables in which any attempt holds a lock. */
  Set<Integer> listTableIdsInUse() {
    Set<Integer> tableIds = new TreeSet<>();
    for (RowBranch branch : server.getBranches()) {
      for (Hold hold = branch.getFirstHold(); hold != null; hold = hold.getNext()) {
        tableIds.add(RowKeys.decodeTableId(hold.getLock().getKey()));
      }
    }
    return tableIds;
  }

  @Override
  public void recover(Runnable onRecovered) {
    Runnable onRestored =
        () -> {
          new DroppedTableCleaner(store, catalog, this::listTableIdsInUse).start();
          restrictions.setReadFailureHandler(this::refuseUnpreparedBranches);
          expiry.startSweeps(new RowExpirySource(store, layouts, getLockTable()));
          indexes.start();
          isRecovered = true;
          onRecovered.run();
        };
    new RowRecovery(this, restrictions, server, inheritedMemory, onRestored).start(prepareLog);
  }

  @Override
  public RowBranch createBranch() {
    return new RowBranch(this);
  }

  @Override
  public Lock createLock() {
    return new LockedRow();
  }

  @Override
  public void onLockRemoved(Lock lock) {
    rowMemory.releaseCharge((LockedRow) lock);
  }

  @Override
  public Hold createHold() {
    return new RowHold();
  }

  @Override
  public void execute(RowBranch branch) {
    TransactionError outage = restrictions.findOutage();
    if (outage == null) {
      selectExecutor(branch).start(branch);
    } else {
      branch.refuse(outage);
    }
  }

  @Override
  public void preclaimLock(RowBranch branch, ByteSlice bytes) {
    RowCommand command = new RowCommand().wrap(bytes);
    boolean locksOneRow =
        !command.isScan() && !command.isProbe() && command.getType() != RowCommand.Type.LIST_PROBES;
    TableLayout layout = locksOneRow ? findLayout(RowKeys.decodeTableId(command.getKey())) : null;
    if (layout != null && branch.getCatalogVersion() >= layout.getAlteredVersion()) {
      LockMode mode = CommandExecutor.selectLockMode(branch, layout, command);
      getLockTable().preclaim(branch, command.getKey(), mode);
    }
  }

  /** Ends a request whose commands have run. A large prepare first waits for the node's window. */
  void completeExecution(RowBranch branch) {
    if (branch.hasUncheckedWrite() && branch.isPrepareRequested()) {
      branch.refuse(
          new TransactionError(
              ErrorCode.LOCK_LOST, "a table of the transaction has gained a constraint"));
      return;
    }
    TransactionError overload =
        branch.isPrepareRequested() && branch.writtenBytes > 0
            ? findWriteOverload(branch.writtenBytes)
            : null;
    if (overload != null) {
      branch.refuse(overload);
    } else if (!branch.isPrepareRequested()) {
      branch.completeExecution();
    } else if (largeWrites.isLarge(branch.writtenBytes - branch.changeBytes)) {
      branch.hasLargeAdds = true;
      largeAdds.submitPrepare(branch);
    } else {
      submitPrepare(branch);
    }
  }

  private void submitPrepare(RowBranch branch) {
    int prepareBytes = branch.estimatePrepareBytes(restrictions);
    if (largeWrites.isLarge(prepareBytes)) {
      largeWrites.submitWrite(prepareBytes, branch::completeExecution);
    } else {
      branch.completeExecution();
    }
  }

  private @Nullable TransactionError findWriteOverload(int writtenBytes) {
    return writtenBytes <= maxWriteBytes
        ? restrictions.findWriteOverload(writtenBytes)
        : new TransactionError(
            ErrorCode.OVERLOADED,
            "the transaction writes %d bytes on shard %s, whose leader can replicate %d; raise the node's heap (-Xmx)"
                .formatted(writtenBytes, store.shard(), maxWriteBytes));
  }

  private void refuseUnpreparedBranches(@Nullable Integer tableId, TransactionError error) {
    indexes.onReadsDropped();
    for (RowBranch branch : List.copyOf(server.getBranches())) {
      if (!branch.isPrepared() && (tableId == null || branch.usesTable(tableId))) {
        branch.refuse(error);
      }
    }
  }

  @Override
  public void confirm(RowBranch branch) {
    if (branch.confirmsWithBatch()) {
      store.confirmLeadership(branch::completeConfirmation);
    } else {
      store.confirmTerm(branch::completeConfirmation);
    }
  }

  @Override
  public void prepare(RowBranch branch) {
    branch.voteToken = branch.getLockToken();
    branch.encodeAttempt(prepareLog.beginKey());
    PrepareRecord.encodeValue(branch, prepareLog.beginValue());
    branch.prepareHandle = prepareLog.endRecord();
    branch.pinRows(restrictions);
    branch.completePrepareInLog(false);
  }

  @Override
  public void encodeVoteToken(RowBranch branch, ByteWriter writer) {
    LockToken.encode(branch.voteToken, writer);
  }

  @Override
  public void commit(RowBranch branch, ByteSlice voteToken) {
    ByteReader token = new ByteReader(voteToken.array(), voteToken.offset(), voteToken.length());
    if (LockToken.decode(token) != branch.voteToken) {
      // The named prepare was committed earlier, unless this leader is stale and never saw it (R4).
      abort(branch);
      store.confirmLeadership(branch::acknowledgeCommit);
      return;
    }
    if (largeWrites.isLarge(branch.writtenBytes)) {
      if (branch.hasLargeAdds) {
        largeAdds.recordCommit(branch);
      }
      largeWrites.submitWrite(branch.writtenBytes, () -> applyCommit(branch));
    } else {
      commitQueue.submitCommit(branch);
    }
  }

  private void applyCommit(RowBranch branch) {
    commitCount++;
    branch.unpinRows(restrictions);
    // The buffer of the shared applier would keep a large row reachable.
    boolean isLarge = branch.writtenBytes > ByteBudget.SMALL_BUFFER_BYTES;
    (isLarge ? new WriteApplier(store, restrictions, indexes) : applier).applyWrites(branch);
    prepareLog.remove(branch.prepareHandle);
    endBranch(branch);
    branch.acknowledgeCommit();
  }

  private void endBranch(RowBranch branch) {
    for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
      rowMemory.transferCharge(hold);
    }
    if (branch.inheritedBytes > 0) {
      inheritedMemory.releaseBytes(branch.inheritedBytes);
    }
    if (branch.hasLargeAdds) {
      largeAdds.removeBranch(branch);
    }
    branch.end();
  }

  @Override
  public void abort(RowBranch branch) {
    if (branch.isPrepared()) {
      branch.unpinRows(restrictions);
    }
    for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
      hold.discardWrite();
      // The budget may have refused this row, and a charge to its lock cannot be refused.
      if (hold.loadedBytes != 0) {
        rowMemory.unloadLargeRow(branch, hold);
      }
    }
    if (branch.isPrepared()) {
      prepareLog.remove(branch.prepareHandle);
    }
    endBranch(branch);
  }

  @Override
  public boolean addsData(ByteSlice command) {
    return RowCommand.readType(command).addsData();
  }

  @Override
  public ByteSlice announceCommand(ByteSlice command) {
    ByteSlice key = RowCommand.readKey(command, new ByteSlice());
    store.announceRead(key);
    return key;
  }

  @Override
  public void preloadAnnounced() {
    store.preloadAnnounced();
  }

  @Override
  public boolean isCongested() {
    return commitQueue.isCongested() || store.isCongested();
  }

  @Override
  public boolean isLeafKey(byte[] key) {
    TableLayout layout = findLayout(RowKeys.decodeTableId(key));
    return layout != null
        && RowKeys.isRowKey(key)
        && layout.decodeKey(key).size() == layout.getKeyColumns().size();
  }

  @Override
  public String describeKey(byte[] key) {
    TableLayout layout = findLayout(RowKeys.decodeTableId(key));
    if (layout == null) {
      return "a key of a dropped table";
    }
    if (IndexKeys.isIndexKey(key)) {
      IndexLayout index = layout.getIndexes().findIndex(key);
      return "a value in " + (index == null ? "a dropped index" : index.describe());
    }
    return RowKeys.isRangeLockKey(key)
        ? "a scanned range of table " + layout.getName()
        : layout.describeKey(key);
  }
}
