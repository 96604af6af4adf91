package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.InheritedMemory;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.format.EncodedValues;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.Branch;
import io.twofold.transaction.ParticipantServer;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restores the prepared attempts of earlier leaders, with their locks and reservations (R11). */
final class RowRecovery {
  private final RowParticipant participant;
  private final StoreRestrictions restrictions;
  private final ParticipantServer<RowBranch> server;
  private final InheritedMemory memory;
  private final Runnable onRecovered;

  /** Each reads a row again that the shard could not keep before its admission. */
  private final List<Runnable> deferredReads = new ArrayList<>();

  private int pendingReadCount;

  RowRecovery(
      RowParticipant participant,
      StoreRestrictions restrictions,
      ParticipantServer<RowBranch> server,
      InheritedMemory memory,
      Runnable onRecovered) {
    this.participant = participant;
    this.restrictions = restrictions;
    this.server = server;
    this.memory = memory;
    this.onRecovered = onRecovered;
  }

  void start(TransientLog prepareLog) {
    pendingReadCount = 3;
    participant.getIndexes().recover(this::onReadDone);
    participant.getWrittenCatalogVersion().recover(this::onReadDone);
    prepareLog.recover(
        memory,
        this::restoreBranch,
        () -> {
          Stream.concat(
                  participant.listTableIdsInUse().stream().map(RowKeys::encodeTablePrefix),
                  participant.getIndexes().listPrefixesInUse().stream().map(ByteKey::bytes))
              .map(ScanExecution::getCoarseRange)
              .filter(range -> server.getLockTable().isLocked(range.lockKey()))
              .forEach(participant.getScannedRanges()::addCoarse);
          onReadDone();
        });
  }

  private void restoreBranch(ReplicatedStore.Entry entry, long handle) {
    PrepareRecord record = PrepareRecord.decode(entry.key(), entry.value());
    RowBranch branch =
        record.results() == null
            ? server.adoptPrepared(record.id(), record.otherVoters())
            : server.adoptVote(
                record.id(),
                record.otherVoters(),
                record.requestNumber(),
                record.voteToken(),
                record.results());
    branch.voteToken = record.voteToken();
    branch.prepareHandle = handle;
    record.holds().forEach(stored -> restoreHold(branch, stored));
  }

  private void restoreHold(RowBranch branch, PrepareRecord.StoredHold stored) {
    byte[] key = stored.key();
    RowHold hold =
        (RowHold)
            requireNonNull(
                server.getLockTable().acquire(branch, key, stored.mode(), () -> {}),
                "the locks of prepared attempts conflict");
    countBytes(branch, Branch.BYTES_PER_LOCK);
    hold.afterImage = stored.afterImage();
    hold.firstReservation = stored.firstReservation();
    if (hold.afterImage != null) {
      accountForWrite(branch, hold);
    }
    if (RowKeys.isRangeLockKey(key) && stored.mode() != LockMode.INTENTION) {
      participant.getScannedRanges().restore(branch, key, RowKeys.openRangeLockKey(key));
    }
    if (hold.firstReservation != null) {
      pendingReadCount++;
      StoreRestrictions.PinnedRow pinned = restrictions.findPinnedRow(key);
      if (pinned != null) {
        restoreReservations(branch, hold, pinned.value(), pinned.alteredVersion());
      } else {
        readRow(branch, hold);
      }
    }
  }

  private void readRow(RowBranch branch, RowHold hold) {
    participant
        .getStore()
        .get(
            hold.getRow().getKey(),
            storedRow -> {
              if (memory.mayLoadMore() || hold.getRow().isLoaded()) {
                restoreReservations(
                    branch, hold, storedRow, participant.getAlteredVersion(hold.getRow()));
              } else {
                deferredReads.add(() -> readRow(branch, hold));
                onReadDone();
              }
            });
  }

  /**
   * Makes the reservations of a restored hold count. Releases up to 0.3.0 pinned no rows, so an
   * external database may meanwhile have lost the row or a column, or hold a value that the add
   * would take past a bound. The add is then ordered before that change, which overwrote it (R27).
   */
  private void restoreReservations(
      RowBranch branch, RowHold hold, byte @Nullable [] storedRow, long alteredVersion) {
    LockedRow row = hold.getRow();
    Reservation next = hold.firstReservation;
    hold.firstReservation = null;
    row.unloadIfOlder(alteredVersion, hold);
    if (!row.isLoaded()) {
      row.load(storedRow);
      branch.addLoadedBytes(hold, RowHold.estimateHeapBytes(storedRow));
    }
    byte[] value = row.getValue();
    EncodedValues columns =
        value == null ? new EncodedValues() : new EncodedValues().wrapRow(value);
    TableLayout layout = participant.findCheckedLayout(RowKeys.decodeTableId(row.getKey()));
    for (Reservation own = next; own != null; own = next) {
      next = own.next;
      EscrowColumn column =
          columns.isInteger(own.columnIndex)
              ? row.getOrAddEscrowColumn(own.columnIndex, columns)
              : null;
      if (column != null && column.fits(own, layout)) {
        column.include(own);
        hold.firstReservation = own.insertInto(hold.firstReservation);
      } else {
        branch.hasDroppedAdd = true;
      }
    }
    if (hold.firstReservation != null) {
      restrictions.pinRow(row.getKey(), row.toPinnedRow());
      accountForWrite(branch, hold);
    }
    onReadDone();
  }

  /** Counts the row of {@code hold} toward the node's budget and the size of the commit. */
  private void accountForWrite(RowBranch branch, RowHold hold) {
    branch.writtenBytes += hold.getRow().getKey().length + hold.measureOwnRow();
    countBytes(branch, hold.loadedBytes + RowHold.estimateHeapBytes(hold.afterImage));
  }

  private void countBytes(RowBranch branch, int byteCount) {
    branch.inheritedBytes += byteCount;
    memory.addBytes(byteCount);
  }

  private void onReadDone() {
    if (--pendingReadCount > 0) {
      return;
    }
    if (deferredReads.isEmpty()) {
      memory.finishLoading();
      onRecovered.run();
    } else {
      List<Runnable> reads = List.copyOf(deferredReads);
      deferredReads.clear();
      pendingReadCount = reads.size();
      memory.awaitAdmission(() -> reads.forEach(Runnable::run));
    }
  }
}
