package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.DurabilityQueue;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.Participant;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.ParticipantStamp;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.Hold;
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

  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final Supplier<Catalog> catalog;
  private final TableLayouts layouts = new TableLayouts();
  private final ParticipantServer<RowBranch> server;
  private final ScannedRanges scannedRanges;

  private final TransientLog prepareLog;
  private final DurabilityQueue<RowBranch> preparing;
  private final WrittenCatalogVersion writtenCatalogVersion;
  private long commitCount;

  /** The reads that recovery waits for. */
  private int pendingRecoveryReadCount;

  RowParticipant(ReplicatedStore store, StoreRestrictions restrictions, ClusterContext context) {
    this.store = store;
    this.restrictions = restrictions;
    this.catalog = context.catalog();
    this.writtenCatalogVersion = new WrittenCatalogVersion(store, catalog);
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

    this.prepareLog = new TransientLog(store, RowKeys.PREPARE_KEYSPACE);
    this.preparing =
        new DurabilityQueue<>(store, branches -> branches.forEach(RowParticipant::castVote));
  }

  void start() {
    store.onClose(server::close);
    server.start();
  }

  ReplicatedStore getStore() {
    return store;
  }

  StoreRestrictions getRestrictions() {
    return restrictions;
  }

  LockTable getLockTable() {
    return server.getLockTable();
  }

  WrittenCatalogVersion getWrittenCatalogVersion() {
    return writtenCatalogVersion;
  }

  /** Returns the ids of the tables in which any attempt holds a lock. */
  private Set<Integer> listTableIdsInUse() {
    Set<Integer> tableIds = new TreeSet<>();
    for (RowBranch branch : server.getBranches()) {
      for (Hold hold : branch.getHolds()) {
        tableIds.add(RowKeys.decodeTableId(hold.getLock().getKey()));
      }
    }
    return tableIds;
  }

  ScannedRanges getScannedRanges() {
    return scannedRanges;
  }

  /** Returns a number that changes whenever rows do. */
  long getCommitCount() {
    return commitCount;
  }

  @Nullable TableLayout findLayout(byte[] key) {
    return layouts.findLayout(catalog.get(), key);
  }

  @Override
  public void recover(Runnable onRecovered) {
    Runnable onReadDone =
        () -> {
          if (--pendingRecoveryReadCount == 0) {
            new DroppedTableCleaner(store, catalog, this::listTableIdsInUse).start();
            restrictions.setReadFailureHandler(this::refuseUnpreparedBranches);
            onRecovered.run();
          }
        };
    pendingRecoveryReadCount = 2;
    writtenCatalogVersion.recover(onReadDone);
    prepareLog.recover(
        (entry, handle) -> {
          RowBranch branch = PrepareRecord.restoreBranch(entry, server);
          branch.prepareHandle = handle;
          restoreScannedRanges(branch);
          loadEscrowRows(branch, onReadDone);
        },
        () -> {
          listTableIdsInUse().stream()
              .map(ScanExecution::getTableRange)
              .filter(range -> getLockTable().isLocked(range.lockKey()))
              .forEach(scannedRanges::addCoarse);
          onReadDone.run();
        });
  }

  private void loadEscrowRows(RowBranch branch, Runnable onReadDone) {
    for (Hold hold : branch.getHolds()) {
      if (hold.getStoreState() instanceof PendingWrite.Adds adds) {
        pendingRecoveryReadCount++;
        store.get(
            hold.getLock().getKey(),
            storedRow -> {
              LockedRow.getOrCreate(hold).load(storedRow);
              PrepareRecord.restoreReservations(hold, adds);
              onReadDone.run();
            });
      }
    }
  }

  @Override
  public RowBranch createBranch() {
    return new RowBranch();
  }

  @Override
  public void execute(RowBranch branch) {
    TransactionError outage = restrictions.findOutage();
    if (outage != null) {
      branch.refuse(outage);
      return;
    }
    new RequestExecution(this, branch, branch.listCommands(), branch::complete).run();
  }

  private void refuseUnpreparedBranches(TransactionError error) {
    for (RowBranch branch : List.copyOf(server.getBranches())) {
      if (!branch.isPrepared()) {
        branch.refuse(error);
      }
    }
  }

  @Override
  public void confirm(RowBranch branch) {
    store.confirmTerm(branch::completeConfirmation);
  }

  @Override
  public void prepare(RowBranch branch) {
    branch.voteToken = branch.getLockToken();
    branch.prepareHandle =
        prepareLog.add(
            branch.getId(),
            writer -> PrepareRecord.encodeValue(branch, branch.getResults(), writer));
    preparing.add(branch);
  }

  private static void castVote(RowBranch branch) {
    branch.completePrepare(false);
  }

  @Override
  public void encodeVoteToken(RowBranch branch, ByteWriter writer) {
    LockToken.encode(branch.voteToken, writer);
  }

  @Override
  public void awaitDurability(Runnable onDurable) {
    store.whenDurable(onDurable);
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
    commitCount++;
    for (Hold hold : branch.getHolds()) {
      if (hold.getStoreState() instanceof PendingWrite write) {
        applyWrite(hold, write);
      }
    }
    prepareLog.remove(branch.prepareHandle);
    branch.end();
    branch.acknowledgeCommit();
  }

  private void applyWrite(Hold hold, PendingWrite write) {
    Invariants.check(
        hold.getMode()
            .covers(write instanceof PendingWrite.Adds ? LockMode.ESCROW : LockMode.EXCLUSIVE),
        "a write is applied under its lock");
    byte[] key = hold.getLock().getKey();
    LockedRow row = LockedRow.getOrCreate(hold);
    switch (write) {
      case PendingWrite.Adds adds -> store.put(key, row.commitAdds(adds));
      case PendingWrite.AfterImage image -> {
        row.replace(image.row());
        if (image.row() == null) {
          store.delete(key);
        } else {
          store.put(key, image.row());
        }
      }
    }
  }

  @Override
  public void abort(RowBranch branch) {
    branch.getHolds().forEach(PendingWrite::discardWrite);
    if (branch.isPrepared()) {
      prepareLog.remove(branch.prepareHandle);
    }
    branch.end();
  }

  @Override
  public boolean addsData(ByteSlice command) {
    RowCommand decoded = RowCommand.decode(new ByteReader(command.toByteArray()));
    return decoded.isWrite() && !(decoded instanceof RowCommand.Delete);
  }

  @Override
  public boolean isCongested() {
    return store.isCongested();
  }

  @Override
  public boolean isLeafKey(byte[] key) {
    TableLayout layout = findLayout(key);
    return layout != null
        && !RowKeys.isRangeLockKey(key)
        && layout.decodeKey(key).size() == layout.getKeyColumns().size();
  }

  @Override
  public String describeKey(byte[] key) {
    TableLayout layout = findLayout(key);
    if (layout == null) {
      return "a key of a dropped table";
    }
    return RowKeys.isRangeLockKey(key)
        ? "a scanned range of table " + layout.getName()
        : layout.describeKey(key);
  }

  private void restoreScannedRanges(RowBranch branch) {
    for (Hold hold : branch.getHolds()) {
      byte[] lockKey = hold.getLock().getKey();
      if (RowKeys.isRangeLockKey(lockKey) && hold.getMode() == LockMode.SHARED) {
        scannedRanges.restore(branch, lockKey, RowKeys.openRangeLockKey(lockKey));
      }
    }
  }
}
