package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Catalog;
import io.twofold.model.TransactionError;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.DurabilityQueue;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Preloading;
import io.twofold.transaction.Command;
import io.twofold.transaction.LockToken;
import io.twofold.transaction.Participant;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.ParticipantStamp;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import io.twofold.transaction.lock.LockTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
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
        new DurabilityQueue<>(
            store,
            new Preloading<>(RowParticipant::preloadVotes, RowParticipant::castVote)::handleAll);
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
        tableIds.add(RowKeys.decodeTableId(hold.getLock().getKey().bytes()));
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
          RowBranch branch = PrepareRecord.restoreBranch(entry, store.shard(), server);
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
            hold.getLock().getKey().bytes(),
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
  public void execute(RowBranch branch, List<Command> commands, Consumer<Execution> onExecuted) {
    TransactionError outage = restrictions.findOutage();
    if (outage != null) {
      branch.refuse(outage);
      return;
    }
    new RequestExecution(this, branch, commands, onExecuted).run();
  }

  private void refuseUnpreparedBranches(TransactionError error) {
    for (RowBranch branch : List.copyOf(server.getBranches())) {
      if (!branch.isPrepared()) {
        branch.refuse(error);
      }
    }
  }

  @Override
  public void confirm(RowBranch branch, Runnable onConfirmed) {
    store.confirmTerm(onConfirmed);
  }

  @Override
  public void prepare(RowBranch branch, List<byte[]> results, Consumer<Vote> onPrepared) {
    branch.voteToken = branch.getLockToken();
    branch.prepareHandle =
        prepareLog.add(
            branch.getId(), writer -> PrepareRecord.encodeValue(branch, results, writer));
    branch.onPrepared = onPrepared;
    preparing.add(branch);
  }

  private static int preloadVotes(List<RowBranch> branches) {
    int checksum = 0;
    for (RowBranch branch : branches) {
      checksum += branch.getId().coordinatorShard() + Preloading.readHeader(branch.onPrepared);
    }
    return checksum;
  }

  private static void castVote(RowBranch branch) {
    requireNonNull(branch.onPrepared).accept(new Vote(LockToken.toBytes(branch.voteToken), false));
    branch.onPrepared = null;
  }

  @Override
  public long guessLockToken(byte[] voteToken) {
    return LockToken.decode(new ByteReader(voteToken));
  }

  @Override
  public void preloadValues(List<Command> commands) {
    List<byte[]> keys = new ArrayList<>(commands.size());
    for (Command command : commands) {
      keys.add(RowCommand.decodeKey(command.bytes()));
    }
    store.preload(keys);
    getLockTable().preload(keys);
  }

  @Override
  public int preload(RowBranch branch) {
    return branch.getHolds().isEmpty()
        ? 0
        : PendingWrite.preload(branch.getHolds().getLast()) + (int) branch.prepareHandle;
  }

  @Override
  public void commit(RowBranch branch, byte[] voteToken, Runnable onDurable) {
    if (LockToken.decode(new ByteReader(voteToken)) != branch.voteToken) {
      // The named prepare was committed earlier, unless this leader is stale and never saw it (R4).
      abort(branch);
      store.confirmLeadership(onDurable);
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
    store.whenDurable(onDurable);
  }

  private void applyWrite(Hold hold, PendingWrite write) {
    Invariants.check(
        hold.getMode()
            .covers(write instanceof PendingWrite.Adds ? LockMode.ESCROW : LockMode.EXCLUSIVE),
        "a write is applied under its lock");
    byte[] key = hold.getLock().getKey().bytes();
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
  public boolean addsData(Command command) {
    RowCommand decoded = RowCommand.decode(new ByteReader(command.bytes()));
    return decoded.isWrite() && !(decoded instanceof RowCommand.Delete);
  }

  @Override
  public boolean isCongested() {
    return store.isCongested();
  }

  @Override
  public boolean isLeafKey(ByteKey key) {
    TableLayout layout = findLayout(key.bytes());
    return layout != null
        && !RowKeys.isRangeLockKey(key.bytes())
        && layout.decodeKey(key.bytes()).size() == layout.getKeyColumns().size();
  }

  @Override
  public String describeKey(ByteKey key) {
    TableLayout layout = findLayout(key.bytes());
    if (layout == null) {
      return "a key of a dropped table";
    }
    return RowKeys.isRangeLockKey(key.bytes())
        ? "a scanned range of table " + layout.getName()
        : layout.describeKey(key.bytes());
  }

  private void restoreScannedRanges(RowBranch branch) {
    for (Hold hold : branch.getHolds()) {
      ByteKey lockKey = hold.getLock().getKey();
      if (RowKeys.isRangeLockKey(lockKey.bytes()) && hold.getMode() == LockMode.SHARED) {
        scannedRanges.restore(branch, lockKey, RowKeys.openRangeLockKey(lockKey.bytes()));
      }
    }
  }
}
