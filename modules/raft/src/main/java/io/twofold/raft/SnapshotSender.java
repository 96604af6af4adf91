package io.twofold.raft;

import io.twofold.raft.RaftMessage.SnapshotChunk;
import io.twofold.raft.RaftMessage.SnapshotReply;
import io.twofold.raft.StateMachine.SnapshotSource;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Streams the leader's newest checkpoint to one peer, within a {@link TransferWindow}. */
final class SnapshotSender {
  /**
   * For each node and peer. A few transfers fill the link, and the shards that finish early can
   * vote and lead while the others wait. Each also has less log to catch up with afterwards. A
   * chunk can be a prepare record of 32 MiB, so each transfer needs 256 MiB of heap.
   */
  private static final InternalLimit MAX_TRANSFER_COUNT =
      InternalLimit.ofPlan(
          "snapshot_transfer_count", plan -> Math.min(plan.getTransferCount(), 3), 1);

  /** No chunk is read while this many bytes are unacknowledged. The peer may hold as many. */
  private static final InternalLimit MAX_UNACKNOWLEDGED_BYTES =
      InternalLimit.ofPlan(
          "snapshot_window_bytes", plan -> (long) Math.min(plan.getTransferCount(), 16) << 20, 1);

  /** A late reply more often means a busy peer than a lost chunk, so the resends back off. */
  private static final int MAX_BACKOFF_EXPONENT = 2;

  private final ReplicaState state;
  private final SnapshotSource source;
  private final int nodeId;
  private final Throttle throttle;
  private final CatchUp catchUp;
  private final long transferId;

  private final TransferWindow window = new TransferWindow();

  /** In the order of their sequence numbers, from {@link #acknowledgedCount} on. */
  private final ArrayDeque<SentChunk> unacknowledged = new ArrayDeque<>();

  private long acknowledgedCount;
  private long unacknowledgedBytes;
  private final long startTimeMs;
  private long acknowledgedBytes;
  private long pausedMs;
  private boolean isExhausted;
  private boolean isPaused;
  private int ticksSinceSend;
  private int resendCount;
  private boolean reading;
  private boolean closed;

  /** {@code data} is null after the last chunk. */
  private record SentChunk(byte @Nullable [] data, long readTimeMs) {
    int getByteCount() {
      return data == null ? 0 : data.length;
    }
  }

  private SnapshotSender(
      ReplicaState state, SnapshotSource source, int nodeId, Throttle throttle, CatchUp catchUp) {
    this.state = state;
    this.catchUp = catchUp;
    this.source = source;
    this.nodeId = nodeId;
    this.throttle = throttle;
    this.startTimeMs = state.loop.nowMs();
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
    if (!unacknowledged.isEmpty()
        && ++ticksSinceSend
            >= state.loop.scaleTimeout(
                nodeId, (long) state.timing.unreachableTicks() << resendCount)) {
      resendCount = Math.min(resendCount + 1, MAX_BACKOFF_EXPONENT);
      ticksSinceSend = 0;
      window.onTimeout();
      long sequence = acknowledgedCount;
      for (SentChunk chunk : unacknowledged) {
        send(sequence++, chunk.data());
      }
    }
    readChunk();
  }

  /** Handles a reply and returns whether the transfer continues. */
  boolean onReply(SnapshotReply reply) {
    if (reply.transferId() != transferId) {
      return true;
    }
    long chunkCount = reply.nextSequence() - acknowledgedCount;
    if (chunkCount > 0 && chunkCount <= unacknowledged.size()) {
      if (acknowledgedCount == 0) {
        source.setResponse(reply.response());
      }
      acknowledgeChunks(chunkCount);
      catchUp.onChunkAcknowledged();
      pauseAndReadChunk();
    }
    return reply.nextSequence() != SnapshotReply.ENDED;
  }

  void close() {
    closed = true;
    state.logInfo(
        "sent node %d %d bytes of a snapshot in %d ms, with pauses of %d ms"
            .formatted(nodeId, acknowledgedBytes, state.loop.nowMs() - startTimeMs, pausedMs));
    state.catchUpBandwidth.endTransfer(nodeId);
    source.close();
  }

  private void acknowledgeChunks(long chunkCount) {
    for (long index = 0; index < chunkCount; index++) {
      SentChunk chunk = unacknowledged.removeFirst();
      unacknowledgedBytes -= chunk.getByteCount();
      acknowledgedBytes += chunk.getByteCount();
      if (resendCount == 0 && acknowledgedCount > 0) {
        window.onAcknowledged(chunk.getByteCount(), state.loop.nowMs() - chunk.readTimeMs());
      }
      acknowledgedCount++;
    }
    resendCount = 0;
    ticksSinceSend = 0;
  }

  private void pauseAndReadChunk() {
    if (window.getPauseMs() == 0 || !unacknowledged.isEmpty()) {
      readChunk();
    } else if (!isPaused) {
      isPaused = true;
      pausedMs += window.getPauseMs();
      state.loop.schedule(
          window.getPauseMs(),
          () -> {
            isPaused = false;
            readChunk();
          });
    }
  }

  /** The first chunk awaits its response, and the end awaits all acknowledgements. */
  private void readChunk() {
    if (closed || reading || isPaused) {
      return;
    }
    if (isExhausted) {
      if (unacknowledged.isEmpty()) {
        addChunk(new SentChunk(null, state.loop.nowMs()));
      }
    } else if (unacknowledged.size() < (acknowledgedCount == 0 ? 1 : window.getChunkCount())
        && unacknowledgedBytes < state.loop.getLimit(MAX_UNACKNOWLEDGED_BYTES)
        && (!state.timing.throttlesSnapshots() || throttle.requestBytes(0) > 0)) {
      reading = true;
      long readTimeMs = state.loop.nowMs();
      source.readChunk(data -> onChunkRead(data, readTimeMs));
    }
  }

  private void onChunkRead(byte @Nullable [] data, long readTimeMs) {
    reading = false;
    if (closed) {
      return;
    }
    isExhausted = data == null;
    if (data != null) {
      throttle.consume(state.timing.throttlesSnapshots() ? data.length : 0);
      addChunk(new SentChunk(data, readTimeMs));
    }
    readChunk();
  }

  private void addChunk(SentChunk chunk) {
    send(acknowledgedCount + unacknowledged.size(), chunk.data());
    unacknowledged.add(chunk);
    unacknowledgedBytes += chunk.getByteCount();
  }

  private void send(long sequence, byte @Nullable [] data) {
    SnapshotChunk chunk =
        new SnapshotChunk(
            state.getTerm(), transferId, sequence, acknowledgedCount, source.getMetadata(), data);
    if (data != null && state.needsFragments((long) chunk.metadata().length + data.length)) {
      state.sendFragmented(nodeId, chunk);
    } else {
      state.send(nodeId, chunk);
    }
  }
}
