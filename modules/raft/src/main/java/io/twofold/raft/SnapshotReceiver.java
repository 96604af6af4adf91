package io.twofold.raft;

import io.twofold.raft.RaftMessage.SnapshotChunk;
import io.twofold.raft.RaftMessage.SnapshotReply;
import io.twofold.raft.StateMachine.SnapshotSink;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Installs a leader's snapshot. A snapshot holds only committed state, so an installation may
 * outlive the term in which it began. The leader learns of the result from its next heartbeat.
 */
final class SnapshotReceiver {
  private final ReplicaState state;
  private final StateMachine stateMachine;
  private final Applier applier;
  private final Checkpointer checkpointer;
  private @Nullable Transfer transfer;
  private boolean installing;

  private static final class Transfer {
    final long id;
    final int leaderNodeId;
    final SnapshotSink sink;

    /** The chunks from {@link #nextSequence} on. The sender's window limits them. */
    final Map<Long, SnapshotChunk> pendingChunks = new HashMap<>();

    long nextSequence;
    boolean writing;
    int idleTicks;

    Transfer(long id, int leaderNodeId, SnapshotSink sink) {
      this.id = id;
      this.leaderNodeId = leaderNodeId;
      this.sink = sink;
    }
  }

  SnapshotReceiver(
      ReplicaState state, StateMachine stateMachine, Applier applier, Checkpointer checkpointer) {
    this.state = state;
    this.stateMachine = stateMachine;
    this.applier = applier;
    this.checkpointer = checkpointer;
  }

  boolean isActive() {
    return transfer != null || installing;
  }

  /** Returns whether the state is being replaced, during which the log must not change. */
  boolean isInstalling() {
    return installing;
  }

  void onTick() {
    if (transfer != null
        && ++transfer.idleTicks
            > state.loop.scaleTimeout(
                transfer.leaderNodeId, state.timing.toTicks(CatchUp.STALL_TIMEOUT_MS))) {
      state.logWarning("abandoning a snapshot transfer that makes no progress");
      abort();
    }
  }

  void onChunk(int leaderNodeId, SnapshotChunk chunk) {
    if (installing || checkpointer.isInProgress()) {
      return;
    }
    CheckpointMetadata checkpoint = CheckpointMetadata.fromBytes(chunk.metadata());
    boolean needed = checkpoint.position().index() > state.getCommitIndex();
    if (needed
        && chunk.sequence() == 0
        && (transfer == null || transfer.id != chunk.transferId())) {
      abort();
      transfer =
          new Transfer(
              chunk.transferId(),
              leaderNodeId,
              stateMachine.installSnapshot(state.log.getHeadroomBytes()));
    }
    Transfer current = transfer;
    if (!needed || current == null || current.id != chunk.transferId()) {
      reply(leaderNodeId, chunk, SnapshotReply.ENDED);
    } else if (chunk.acknowledgedCount() > current.nextSequence) {
      // A replayed first chunk has reopened a transfer whose middle this replica does not have.
      abort();
      reply(leaderNodeId, chunk, SnapshotReply.ENDED);
    } else if (chunk.sequence() < current.nextSequence) {
      acknowledgeChunks(current, chunk);
    } else {
      current.pendingChunks.put(chunk.sequence(), chunk);
      writeNextChunk(current);
    }
  }

  /** Abandons a transfer that has not begun to replace the state. */
  void abort() {
    if (transfer != null) {
      transfer.sink.abort();
      transfer = null;
    }
  }

  private void writeNextChunk(Transfer current) {
    SnapshotChunk chunk = current.pendingChunks.get(current.nextSequence);
    if (chunk == null || current.writing) {
      return;
    }
    byte[] data = chunk.data();
    if (data == null) {
      finishTransfer(current, chunk);
      return;
    }
    current.writing = true;
    current.sink.writeChunk(
        data,
        () -> {
          current.writing = false;
          current.idleTicks = 0;
          current.pendingChunks.remove(current.nextSequence++);
          if (current.equals(transfer)) {
            acknowledgeChunks(current, chunk);
            writeNextChunk(current);
          }
        });
  }

  /** The sender awaits all acknowledgements before {@code last}, so that has just arrived. */
  private void finishTransfer(Transfer current, SnapshotChunk last) {
    install(
        (onInstalled, onFailed) ->
            current.sink.finish(
                last.metadata(),
                () -> {
                  state.counters.snapshotsInstalled().increment();
                  onInstalled.run();
                },
                onFailed),
        CheckpointMetadata.fromBytes(last.metadata()),
        () -> reply(current.leaderNodeId, last, SnapshotReply.ENDED));
  }

  private void acknowledgeChunks(Transfer current, SnapshotChunk chunk) {
    byte[] response = current.nextSequence == 1 ? current.sink.getResponse() : new byte[0];
    state.send(
        current.leaderNodeId,
        new SnapshotReply(chunk.term(), current.id, current.nextSequence, response));
  }

  /** {@code installer} replaces the state, as {@link SnapshotSink#finish} does. */
  void install(
      BiConsumer<Runnable, Runnable> installer, CheckpointMetadata checkpoint, Runnable onEnded) {
    transfer = null;
    installing = true;
    applier.pause();
    installer.accept(
        () -> {
          if (state.isClosed()) {
            return;
          }
          installing = false;
          state.adoptCheckpoint(checkpoint);
          applier.resumeAfter(checkpoint.position().index());
          checkpointer.onCheckpointDurable(checkpoint.position().index());
          state.logInfo("installed a snapshot up to " + checkpoint.position());
          onEnded.run();
        },
        () -> {
          installing = false;
          applier.resumeAfter(applier.getAppliedIndex());
          onEnded.run();
        });
  }

  private void reply(int leaderNodeId, SnapshotChunk chunk, long nextSequence) {
    state.send(
        leaderNodeId,
        new SnapshotReply(chunk.term(), chunk.transferId(), nextSequence, new byte[0]));
  }
}
