package io.twofold.runtime.system;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteWriter;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The way to one peer, and the frame that the loops are filling for it. Runs on the network thread,
 * except for {@link #enqueue}, {@link #setAddress} and the queries about its load.
 *
 * <p>It dials when it has a frame and no connection, and drops the frame if that fails. If both
 * nodes dial, both use the connection that the lower node id opened, so that TCP acknowledgements
 * travel with data instead of in packets of their own.
 */
final class PeerLink implements FlushScheduler.Link {
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_INITIAL_FRAME_SIZE = 1 << 20;

  /** A larger run travels in fragments, so that it delays no other address. */
  private static final int MAX_UNFRAGMENTED_RUN_BYTES = FragmentWindow.MIN_BYTES;

  /** A full frame takes about this long if two peers share a link of 10 Mbit/s. */
  private static final long MAX_FRAGMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(120);

  /** Leaves time for the reply to the last message of a saturated queue. */
  private static final long SATURATION_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

  private final PeerTransport transport;
  private final int localNodeId;
  private final int peerNodeId;
  private volatile @Nullable InetSocketAddress address;
  private volatile int queuedBytes;
  private @Nullable ByteBuf frame;
  private int expectedFrameSize;

  /**
   * Unless it is empty, {@link #frame} is not null or a {@link FragmentWindow} is closed or paused.
   */
  private final FragmentQueue fragmentQueue;

  private volatile long saturationEndNs = Long.MIN_VALUE;
  private volatile long fragmentStreamEndNs = Long.MIN_VALUE;

  /** The established connections, best first. */
  private final ArrayDeque<PeerConnection> connections = new ArrayDeque<>();

  private OptionalLong verifiedProcessId = OptionalLong.empty();
  private volatile boolean isPeerDown;
  private boolean dialing;
  private long backoffNs;
  private long failureTimeNs;

  PeerLink(PeerTransport transport, int localNodeId, int peerNodeId, FragmentQueue fragmentQueue) {
    this.fragmentQueue = fragmentQueue;
    this.transport = transport;
    this.localNodeId = localNodeId;
    this.peerNodeId = peerNodeId;
  }

  int getPeerNodeId() {
    return peerNodeId;
  }

  /** Sets the unresolved address to dial. */
  void setAddress(InetSocketAddress newAddress) {
    address = newAddress;
  }

  @Nullable InetSocketAddress getAddress() {
    return address;
  }

  /** Returns whether {@code processId} was the last to answer at the peer's address. */
  boolean isVerified(long processId) {
    return verifiedProcessId.equals(OptionalLong.of(processId));
  }

  void setVerifiedProcessId(long processId) {
    verifiedProcessId = OptionalLong.of(processId);
  }

  /** Queues runs, and returns false if any is dropped because too many wait. */
  synchronized boolean enqueue(List<Outbox.Run> runs) {
    if (frame == null) {
      beginFrame(expectedFrameSize);
    } else if (queuedBytes > Outbox.MAX_QUEUED_BYTES) {
      return false;
    }
    boolean areAllQueued = true;
    for (Outbox.Run run : runs) {
      ByteWriter buffer = run.buffer();
      if (needsFragments(run)) {
        areAllQueued &=
            fragmentQueue.offer(Fragments.copyRun(run.address(), buffer), LoopThread.readClockNs());
      } else {
        queuedBytes =
            requireNonNull(frame).writeBytes(buffer.array(), 0, buffer.size()).writerIndex();
      }
    }
    return areAllQueued;
  }

  private boolean needsFragments(Outbox.Run run) {
    return !run.isUrgent()
        && (run.buffer().size() > MAX_UNFRAGMENTED_RUN_BYTES
            || fragmentQueue.hasRunFor(run.address()));
  }

  /** Queues a large message, or returns false if too many wait. */
  synchronized boolean enqueue(Fragments message) {
    boolean isQueued = fragmentQueue.offer(message, LoopThread.readClockNs());
    scheduleFragments();
    return isQueued;
  }

  /** Begins a frame for the next fragments, if there are any. */
  synchronized void scheduleFragments() {
    if (frame == null && !fragmentQueue.isEmpty()) {
      beginFrame(expectedFrameSize);
    }
  }

  /** Records that a fragment from a saturated queue has just been sent or received. */
  void markSaturated() {
    saturationEndNs = LoopThread.readClockNs() + SATURATION_LIFETIME_NS;
  }

  void onFragmentReceived() {
    fragmentStreamEndNs = LoopThread.readClockNs() + MAX_FRAGMENT_INTERVAL_NS;
  }

  boolean isReceivingFragments() {
    return LoopThread.readClockNs() < fragmentStreamEndNs;
  }

  boolean isSaturated() {
    return LoopThread.readClockNs() < saturationEndNs;
  }

  synchronized long getOverloadDurationMs() {
    return TimeUnit.NANOSECONDS.toMillis(
        fragmentQueue.getOverloadDurationNs(LoopThread.readClockNs()));
  }

  synchronized boolean hasBulkBacklog() {
    return fragmentQueue.hasBulkBacklog(LoopThread.readClockNs());
  }

  private void beginFrame(int expectedSize) {
    frame = Frames.begin(expectedSize);
    transport.markPending(this);
  }

  @Override
  public int getQueuedBytes() {
    return queuedBytes;
  }

  /** A frame that cannot go now is offered again when a connection opens or becomes writable. */
  @Override
  public boolean flush() {
    PeerConnection connection = connections.peekFirst();
    if (connection == null) {
      dial();
      return false;
    }
    FragmentWindow window = connection.getFragmentWindow();
    ByteBuf taken = connection.isWritable() ? takeFrameWithFragments(window) : null;
    boolean hasFrame = taken != null;
    while (taken != null) {
      transport.countSentFrame(taken.readableBytes());
      connection.send(taken);
      taken = canSendFragments(window) ? takeFrameWithFragments(window) : null;
    }
    return hasFrame;
  }

  boolean isPeerDown() {
    return isPeerDown;
  }

  boolean isConnected() {
    return !connections.isEmpty();
  }

  void addConnection(PeerConnection connection) {
    if (connection.isDialedLocally() == (localNodeId < peerNodeId)) {
      connections.addFirst(connection);
    } else {
      connections.addLast(connection);
    }
    backoffNs = 0;
    isPeerDown = false;
    scheduleFragments();
    transport.markPending(this);
  }

  synchronized void removeConnection(PeerConnection connection) {
    connections.remove(connection);
    if (frame != null) {
      transport.markPending(this);
    }
    scheduleFragments();
  }

  private void onDialEnded(boolean isRefused) {
    dialing = false;
    isPeerDown = isRefused && connections.isEmpty();
    if (connections.isEmpty()) {
      backoffNs = Math.clamp(2 * backoffNs, MIN_BACKOFF_NS, MAX_BACKOFF_NS);
      failureTimeNs = System.nanoTime();
      discardFrame();
    }
  }

  synchronized void discardFrame() {
    fragmentQueue.clear();
    ByteBuf taken = takeFrame();
    if (taken != null) {
      taken.release();
    }
  }

  private synchronized @Nullable ByteBuf takeFrame() {
    ByteBuf taken = frame;
    frame = null;
    expectedFrameSize =
        Math.min(Math.max(queuedBytes * 5 / 4, expectedFrameSize * 7 / 8), MAX_INITIAL_FRAME_SIZE);
    queuedBytes = 0;
    return taken;
  }

  private synchronized @Nullable ByteBuf takeFrameWithFragments(FragmentWindow window) {
    ByteBuf taken = takeFrame();
    long nowNs = LoopThread.readClockNs();
    window.onUnfragmentedRunsSent(taken == null ? 0 : taken.readableBytes(), nowNs);
    if (!canSendFragments(window)) {
      return taken;
    }
    if (fragmentQueue.isSaturated(nowNs)) {
      markSaturated();
    }
    int byteCount = window.getFrameBytes(nowNs);
    int capacity = byteCount + Fragments.OVERHEAD_BYTES;
    taken = taken == null ? Frames.begin(capacity) : taken.ensureWritable(capacity);
    window.onFrameSent(fragmentQueue.writeFragments(taken, byteCount, nowNs), nowNs);
    return taken;
  }

  private synchronized boolean canSendFragments(FragmentWindow window) {
    fragmentQueue.setLargeMessagesPaused(window.areLargeMessagesPaused);
    return fragmentQueue.hasSendableFragments() && window.isOpen();
  }

  private void dial() {
    if (dialing) {
      return;
    }
    InetSocketAddress target = address;
    if (target == null || (backoffNs > 0 && System.nanoTime() - failureTimeNs < backoffNs)) {
      discardFrame();
    } else {
      dialing = true;
      transport.dial(
          target, channel -> PeerConnection.install(transport, channel, this), this::onDialEnded);
    }
  }
}
