package io.twofold.coordinator.commit;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.transaction.AttemptId;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores the {@link CommitRecord}s of a coordinator shard. */
final class CommitLog {
  private static final int MAX_IDLE_BYTES = 256 << 10;

  /** A record of an earlier leader. */
  record StoredRecord(List<CommitRecord> commits, long handle) {
    long getTerm() {
      return commits.getFirst().attempt.term();
    }
  }

  private final ReplicatedStore store;
  private final TransientLog records;

  /** The handles of the open wave's records. */
  private final LongArrayList handles = new LongArrayList();

  private final ByteWriter waveValue = new ByteWriter();
  private @Nullable AttemptId waveKey;
  private long previousSequence;
  private long previousStamp;

  CommitLog(ReplicatedStore store) {
    this.store = store;
    this.records = new TransientLog(store, CoordinatorKeys.COMMIT_RECORD);
  }

  /** Loads the commits that earlier leaders did not finish. */
  void recover(Consumer<List<StoredRecord>> onRecovered) {
    List<StoredRecord> stored = new ArrayList<>();
    records.recover(
        (entry, handle) -> stored.add(new StoredRecord(CommitRecord.decodeAll(entry), handle)),
        () -> onRecovered.accept(stored));
  }

  /** Adds a commit to the open wave, which must be closed before the store's batch is. */
  void addCommit(CommitRecord commit) {
    if (!Feature.COHORTS.isEnabledAt(store.loop().getClusterVersion())) {
      commit.attempt.encodeAttempt(records.beginKey());
      commit.encodeValue(records.beginValue());
      handles.add(records.endRecord());
      return;
    }
    if (waveKey == null) {
      waveKey = commit.getAttempt();
      waveValue.writeByte(CommitRecord.WAVE_TAG);
      previousSequence = 0;
      previousStamp = 0;
    }
    commit.encodeInWave(previousSequence, previousStamp, waveValue);
    previousSequence = commit.attempt.sequence();
    previousStamp = commit.stamp;
  }

  /** Writes the open wave, and returns the handles of its records. */
  long[] closeWave() {
    if (waveKey != null) {
      handles.add(records.add(waveKey, writer -> writer.writeRaw(waveValue)));
      waveKey = null;
      waveValue.clear(MAX_IDLE_BYTES);
    }
    long[] closed = handles.toLongArray();
    handles.clear();
    return closed;
  }

  /** Deletes records. If a crash loses the deletion, their commits are merely sent again. */
  void removeRecords(long[] recordHandles) {
    for (long handle : recordHandles) {
      records.remove(handle);
    }
  }
}
