package io.twofold.runtime.system;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteWriter;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The way to one peer, and the frame that the loops are filling for it. Runs on the network thread,
 * except for {@link #enqueue} and {@link #setAddress}.
 *
 * <p>It dials when it has a frame and no connection, and drops the frame if that fails. If both
 * nodes dial, both use the connection that the lower node id opened, so that TCP acknowledgements
 * travel with data instead of in packets of their own.
 */
final class PeerLink implements FlushScheduler.Link {
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_INITIAL_FRAME_SIZE = 1 << 20;

  /** The fragmented bytes that may wait. Later messages are dropped, whatever their size. */
  private static final int MAX_QUEUED_FRAGMENT_BYTES = 72 << 20;

  private final PeerTransport transport;
  private final int localNodeId;
  private final int peerNodeId;
  private volatile @Nullable InetSocketAddress address;
  private volatile int queuedBytes;
  private @Nullable ByteBuf frame;
  private int expectedFrameSize;

  /** While there is any, {@link #frame} is not null or a {@link FragmentWindow} is closed. */
  private final ArrayDeque<Fragments> largeMessages = new ArrayDeque<>();

  /** The established connections, best first. */
  private final ArrayDeque<PeerConnection> connections = new ArrayDeque<>();

  private boolean dialing;
  private long backoffNs;
  private long failureTimeNs;

  PeerLink(PeerTransport transport, int localNodeId, int peerNodeId) {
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

  /** Adds runs to the next frame, or returns false if that frame is full. */
  synchronized boolean enqueue(List<ByteWriter> runs) {
    if (frame == null) {
      beginFrame(expectedFrameSize);
    } else if (queuedBytes > Outbox.MAX_QUEUED_BYTES) {
      return false;
    }
    for (ByteWriter run : runs) {
      queuedBytes = requireNonNull(frame).writeBytes(run.array(), 0, run.size()).writerIndex();
    }
    return true;
  }

  /** Queues a large message, or returns false if too many wait. */
  synchronized boolean enqueue(Fragments message) {
    if (largeMessages.stream().mapToLong(Fragments::getRemainingBytes).sum()
        > MAX_QUEUED_FRAGMENT_BYTES) {
      return false;
    }
    largeMessages.add(message);
    scheduleFragments();
    return true;
  }

  /** Begins a frame for the next fragments, if there are any. */
  synchronized void scheduleFragments() {
    if (frame == null && !largeMessages.isEmpty()) {
      beginFrame(Fragments.FRAGMENT_BYTES + expectedFrameSize);
    }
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
    ByteBuf taken =
        connection.isWritable() ? takeFrameWithFragments(connection.getFragmentWindow()) : null;
    if (taken == null) {
      return false;
    }
    transport.countSentFrame(taken.readableBytes());
    connection.send(taken);
    return true;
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

  /** Called when a dialed connection has failed or, however much later, closed. */
  void onDialEnded() {
    dialing = false;
    if (connections.isEmpty()) {
      backoffNs = Math.clamp(2 * backoffNs, MIN_BACKOFF_NS, MAX_BACKOFF_NS);
      failureTimeNs = System.nanoTime();
      discardFrame();
    }
  }

  synchronized void discardFrame() {
    largeMessages.clear();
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
    if (taken != null && !largeMessages.isEmpty() && window.isOpen()) {
      window.writeFragments(largeMessages.getFirst(), taken);
      if (largeMessages.getFirst().getRemainingBytes() == 0) {
        largeMessages.removeFirst();
      }
    }
    if (window.isOpen()) {
      scheduleFragments();
    }
    return taken;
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
      transport.dial(target, this);
    }
  }
}
