package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A state machine whose state is the list of its commands, each a {@code long}. */
final class ListStateMachine implements StateMachine {
  private static final int CHECKPOINT_COMMAND_COUNT = 100;
  private static final int CHUNK_COMMAND_COUNT = 200;

  record Checkpoint(byte[] metadata, List<Long> commands) {}

  private final NodeRuntime runtime;
  private final Executor worker;
  private final CommittedHistory history;
  private final Map<Integer, Checkpoint> checkpointsByNode;
  private List<Long> commands = new ArrayList<>();
  private int checkpointedCount;
  private boolean requestsCheckpoints = true;
  private boolean writingState;
  private boolean leading;
  private boolean applyAllowed = true;

  /** {@code checkpointsByNode} stands for the part of each node's disk that holds checkpoints. */
  ListStateMachine(
      NodeRuntime runtime, CommittedHistory history, Map<Integer, Checkpoint> checkpointsByNode) {
    this.runtime = runtime;
    this.worker = runtime.createWorker("checkpoint", 1);
    this.history = history;
    this.checkpointsByNode = checkpointsByNode;
    if (getCheckpoint() != null) {
      commands.addAll(getCheckpoint().commands);
      checkpointedCount = commands.size();
    }
  }

  List<Long> getCommands() {
    return commands;
  }

  void stopRequestingCheckpoints() {
    requestsCheckpoints = false;
  }

  boolean isLeading() {
    return leading;
  }

  void setApplyAllowed(boolean allowed) {
    applyAllowed = allowed;
  }

  @Override
  public byte[] getCheckpointMetadata() {
    return getCheckpoint() == null ? null : getCheckpoint().metadata;
  }

  @Override
  public boolean canApply() {
    return applyAllowed;
  }

  @Override
  public void apply(long index, byte[] command) {
    long value = new ByteReader(command).readLong();
    history.recordApply(commands.size(), value);
    commands.add(value);
  }

  @Override
  public void onLeadershipAcquired(long term) {
    Invariants.check(!leading, "leaderships do not overlap");
    history.recordLeadership(term, runtime.nodeId());
    leading = true;
  }

  @Override
  public void onLeadershipLost() {
    Invariants.check(leading, "only an acquired leadership is lost");
    leading = false;
  }

  @Override
  public boolean needsCheckpoint() {
    return requestsCheckpoints && commands.size() - checkpointedCount >= CHECKPOINT_COMMAND_COUNT;
  }

  @Override
  public void checkpoint(byte[] metadata, Runnable onDurable) {
    beginWritingState();
    store(new Checkpoint(metadata, List.copyOf(commands)), onDurable);
  }

  @Override
  public SnapshotSource openSnapshot() {
    Checkpoint checkpoint = getCheckpoint();
    Iterator<Long> remaining = checkpoint.commands.iterator();
    return new SnapshotSource() {
      @Override
      public byte[] getMetadata() {
        return checkpoint.metadata;
      }

      @Override
      public void readChunk(Consumer<byte[]> callback) {
        ByteWriter chunk = new ByteWriter();
        for (int i = 0; i < CHUNK_COMMAND_COUNT && remaining.hasNext(); i++) {
          chunk.writeLong(remaining.next());
        }
        runOnWorker(
            () -> {}, () -> callback.accept(chunk.size() == 0 ? null : chunk.toByteArray()));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public SnapshotSink installSnapshot(long maxGrowthBytes) {
    beginWritingState();
    List<Long> received = new ArrayList<>();
    return new SnapshotSink() {
      @Override
      public void writeChunk(byte[] chunk, Runnable onWritten) {
        ByteReader reader = new ByteReader(chunk);
        while (reader.hasRemaining()) {
          received.add(reader.readLong());
          history.recordApply(received.size() - 1, received.getLast());
        }
        runOnWorker(() -> {}, onWritten);
      }

      @Override
      public void finish(byte[] metadata, Runnable onInstalled, Runnable onDiskFull) {
        store(
            new Checkpoint(metadata, List.copyOf(received)),
            () -> {
              commands = received;
              onInstalled.run();
            });
      }

      @Override
      public void abort() {
        writingState = false;
      }
    };
  }

  private Checkpoint getCheckpoint() {
    return checkpointsByNode.get(runtime.nodeId());
  }

  private void beginWritingState() {
    Invariants.check(!writingState, "checkpoints and snapshot installations do not overlap");
    writingState = true;
  }

  private void store(Checkpoint checkpoint, Runnable onDurable) {
    checkpointedCount = checkpoint.commands.size();
    runOnWorker(
        () -> checkpointsByNode.put(runtime.nodeId(), checkpoint),
        () -> {
          writingState = false;
          onDurable.run();
        });
  }

  private void runOnWorker(Runnable task, Runnable onDone) {
    worker.execute(
        () -> {
          task.run();
          runtime.loops().getFirst().execute(onDone);
        });
  }
}
