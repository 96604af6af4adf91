package io.twofold.raft;

import io.twofold.raft.RaftMessage.SnapshotChunk;
import io.twofold.raft.RaftMessage.SnapshotReply;
import io.twofold.raft.StateMachine.SnapshotSource;
import io.twofold.runtime.InternalLimit;
import org.jspecify.annotations.Nullable;

/** Streams the leader's newest checkpoint to one peer, one acknowledged chunk at a time. */
final class SnapshotSender {
  /**
   * For each node and peer. A few transfers fill the link, and the shards that finish early can
   * vote and lead while the others wait. Each also has less log to catch up with afterwards. A
   * chunk can be a prepare record of 32 MiB, so each transfer needs 256 MiB of heap.
   */
  private static final InternalLimit MAX_TRANSFER_COUNT =
      InternalLimit.ofPlan(
          "snapshot_transfer_count", plan -> Math.min(plan.getTransferCount(), 3), 1);

  /** A late reply more often means a busy peer than a lost chunk, so the resends back off. */
  private static final int MAX_BACKOFF_EXPONENT = 2;

  private final ReplicaState state;
  private final SnapshotSource source;
  private final int nodeId;
  private final Throttle throttle;
  private final CatchUp catchUp;
  private final long transferId;

  private long sequence;
  private @Nullable SnapshotChunk unacknowledged;
  private int ticksSinceSend;
  private int resendCount;
  private boolean reading;
  private boolean closed;

  private SnapshotSender(
      ReplicaState state, SnapshotSource source, int nodeId, Throttle throttle, CatchUp catchUp) {
    this.state = state;
    this.catchUp = catchUp;
    this.source = source;
    this.nodeId = nodeId;
    this.throttle = throttle;
    this.transferId = state.loop.random().nextLong();
  }

  /** Returns null while the peer receives {@link #MAX_TRANSFER_COUNT} snapshots from this node. */
  static @Nullable SnapshotSender tryStart(
      ReplicaState state,
      StateMachine stateMachine,
      int nodeId,
      Throttle throttle,
      boolean isRepeated) {
    if (!state.catchUpBandwidth.tryBeginTransfer(nodeId, state.loop.getLimit(MAX_TRANSFER_COUNT))) {
      return null;
    }
    SnapshotSource source = stateMachine.openSnapshot();
    LogPosition position = CheckpointMetadata.fromBytes(source.getMetadata()).position();
    state.logInfo("sending node " + nodeId + " a snapshot up to " + position);
    SnapshotSender sender =
        new SnapshotSender(
            state,
            source,
            nodeId,
            throttle,
            new CatchUp(state.timing, position.index(), isRepeated));
    sender.readChunk();
    return sender;
  }

  CatchUp getCatchUp() {
    return catchUp;
  }

  void onTick() {
    if (unacknowledged == null) {
      readChunk();
    } else if (++ticksSinceSend
        >= state.loop.scaleTimeout(nodeId, (long) state.timing.unreachableTicks() << resendCount)) {
      resendCount = Math.min(resendCount + 1, MAX_BACKOFF_EXPONENT);
      send(unacknowledged);
    }
  }

  /** Handles a reply and returns whether the transfer continues. */
  boolean onReply(SnapshotReply reply) {
    if (reply.transferId() != transferId) {
      return true;
    }
    if (unacknowledged != null && reply.nextSequence() == sequence + 1) {
      sequence++;
      resendCount = 0;
      catchUp.onChunkAcknowledged();
      unacknowledged = null;
      readChunk();
    }
    return reply.nextSequence() != SnapshotReply.ENDED;
  }

  void close() {
    closed = true;
    state.catchUpBandwidth.endTransfer(nodeId);
    if (!reading) {
      source.close();
    }
  }

  private void readChunk() {
    if (!reading && throttle.requestBytes(0) > 0) {
      reading = true;
      source.readChunk(this::onChunkRead);
    }
  }

  private void onChunkRead(byte @Nullable [] data) {
    reading = false;
    if (closed) {
      source.close();
      return;
    }
    throttle.consume(data == null ? 0 : data.length);
    send(new SnapshotChunk(state.getTerm(), transferId, sequence, source.getMetadata(), data));
  }

  private void send(SnapshotChunk chunk) {
    unacknowledged = chunk;
    ticksSinceSend = 0;
    byte[] data = chunk.data();
    if (data != null && state.needsFragments((long) chunk.metadata().length + data.length)) {
      state.sendFragmented(nodeId, chunk);
    } else {
      state.send(nodeId, chunk);
    }
  }
}
