package io.twofold.replication;

import io.twofold.raft.EntryType;
import io.twofold.raft.LogPosition;
import io.twofold.raft.LogSummary;
import io.twofold.raft.RaftGroup;
import io.twofold.raft.log.GroupLog;
import io.twofold.raft.log.LogEntry;
import io.twofold.storage.KeyRange;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.state.LocalStore;
import io.twofold.storage.state.MutationBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads {@link ReplicaContents} without applying an entry: it reads each key from the applied
 * state, and replays the later entries on those values. Runs on the replica's loop.
 *
 * <p>While the replica runs, an entry may be replayed although the value includes it already.
 */
final class ContentsReader {
  private static final int READ_BYTES = 1 << 20;

  private final LocalStore store;
  private final RaftGroup raft;
  private final GroupLog log;
  private final List<byte[]> keys;
  private final Consumer<ReplicaContents> callback;
  private final List<byte[]> values = new ArrayList<>();
  private final LogPosition committed;
  private final byte[] leaderDependencies;
  private long nextIndex;

  ContentsReader(
      HostedReplica.Running replica, List<byte[]> keys, Consumer<ReplicaContents> callback) {
    this.store = replica.store();
    this.raft = replica.raft();
    this.log = replica.log();
    long commitIndex = raft.getStatus().commitIndex();
    this.committed = new LogPosition(log.getTerm(commitIndex), commitIndex);
    this.leaderDependencies = replica.stateMachine().settleDependencies();
    this.keys = keys;
    this.callback = callback;
    this.nextIndex = raft.getStatus().appliedIndex() + 1;
  }

  /** Runs the callback, or else {@code onEntriesDiscarded} if the log drops entries meanwhile. */
  void readContents(Runnable onEntriesDiscarded) {
    if (values.size() == keys.size()) {
      replayLog(raft.describeLog(), onEntriesDiscarded);
      return;
    }
    byte[] key = keys.get(values.size());
    store.scan(
        new KeyRange(key, Arrays.copyOf(key, key.length + 1)),
        ScanOrder.ASCENDING,
        1,
        READ_BYTES,
        page -> {
          values.add(
              page.getEntries().isEmpty() ? new byte[0] : page.getEntries().getFirst().value());
          readContents(onEntriesDiscarded);
        });
  }

  private void replayLog(LogSummary summary, Runnable onEntriesDiscarded) {
    if (nextIndex > summary.last().index()) {
      ReplicaContents contents =
          new ReplicaContents(summary, values, committed, leaderDependencies);
      log.whenSynced(() -> callback.accept(contents));
    } else if (nextIndex <= log.getBaseIndex() || nextIndex > log.getLastIndex()) {
      onEntriesDiscarded.run();
    } else {
      log.read(
          nextIndex,
          READ_BYTES,
          entries -> {
            entries.forEach(this::replayEntry);
            replayLog(summary, onEntriesDiscarded);
          });
    }
  }

  private void replayEntry(LogEntry entry) {
    nextIndex = entry.index() + 1;
    if (EntryType.isCommand(entry)) {
      MutationBatch.applyToValues(entry.payload(), keys, values);
    }
  }
}
