package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;

import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.transaction.lock.LockMode;

/** Writes the changes of a committed attempt to the store and to its locked rows. */
final class WriteApplier {
  private final ReplicatedStore store;
  private final StoreRestrictions restrictions;
  private final ShardIndexes indexes;
  private final RowEditor editor = new RowEditor();
  private final ByteSlice keyView = new ByteSlice();
  private final ByteSlice rowView = new ByteSlice();

  WriteApplier(ReplicatedStore store, StoreRestrictions restrictions, ShardIndexes indexes) {
    this.indexes = indexes;
    this.store = store;
    this.restrictions = restrictions;
  }

  /** The branch must end next. */
  void applyWrites(RowBranch branch) {
    for (RowHold hold = branch.getFirstRowHold(); hold != null; hold = hold.getNextHold()) {
      if (hold.firstReservation != null) {
        applyAdds(hold, hold.firstReservation);
      } else if (hold.afterImage != null) {
        applyAfterImage(hold, hold.afterImage);
      }
    }
  }

  private void applyAdds(RowHold hold, Reservation first) {
    Invariants.check(hold.getMode().covers(LockMode.ESCROW), "an add is applied under its lock");
    LockedRow row = hold.getRow();
    ByteWriter newRow = first.applyAll(requireNonNull(row.getValue()), editor.clearOutput());
    row.commitAdds(hold, newRow);
    byte[] retainedRow = row.getValue();
    if (retainedRow != null && restrictions.mayAcceptForeignRows()) {
      // The lock and the dirty set then share one array.
      store.put(row.getKey(), retainedRow);
    } else {
      store.overwrite(keyView.wrap(row.getKey()), rowView.wrap(newRow), row.cacheHint);
    }
  }

  private void applyAfterImage(RowHold hold, byte[] afterImage) {
    Invariants.check(hold.getMode() == LockMode.EXCLUSIVE, "a write is applied under its lock");
    LockedRow row = hold.getRow();
    if (IndexKeys.isIndexKey(row.getKey())) {
      indexes.onEntryCommitted(row.getKey(), afterImage.length == 0);
    }
    if (afterImage.length == 0) {
      row.replace(null);
      store.delete(row.getKey());
    } else {
      row.replace(afterImage);
      store.overwrite(keyView.wrap(row.getKey()), rowView.wrap(afterImage), row.cacheHint);
    }
  }
}
