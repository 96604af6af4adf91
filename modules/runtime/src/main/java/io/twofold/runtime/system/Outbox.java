package io.twofold.runtime.system;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.runtime.SegmentBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The messages of one loop's current iteration, as an {@link AddressTable} run for each node and
 * address. A receiver thus routes and copies them together, and handles one shard's in a row.
 */
final class Outbox {
  /** The largest message that is not fragmented. */
  static final int MAX_MESSAGE_BYTES = Message.MAX_ORDERED_BYTES.defaultValue();

  /** The bytes that may wait for one node at each stage. Later messages are dropped. */
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

  private static final int MAX_IDLE_RUN_BYTES = 128 << 10;

  /** The runs for one node. */
  static final class Target {
    final int nodeId;
    final List<Run> filledRuns = new ArrayList<>();
    int byteCount;

    Target(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  /** The {@linkplain Message#isUrgent urgent} messages for an address have a run of their own. */
  record Run(Target target, int address, boolean isUrgent, ByteWriter buffer) {}

  private record LargeMessage(int nodeId, Fragments fragments) {}

  private final int localNodeId;
  private final AddressTable addresses;
  private final PeerTransport transport;
  private final Counter dropCounter;
  private final SegmentBuilder segments = new SegmentBuilder(InternalLimit::defaultValue);
  private final Int2ObjectOpenHashMap<Target> targetsByNodeId = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<Run> runsByDestination = new Long2ObjectOpenHashMap<>();
  private final List<Target> filledTargets = new ArrayList<>();

  /** Queued after the iteration's runs, so that they overtake none of them. */
  private final List<LargeMessage> largeMessages = new ArrayList<>();

  Outbox(int localNodeId, AddressTable addresses, PeerTransport transport, Counter dropCounter) {
    this.localNodeId = localNodeId;
    this.addresses = addresses;
    this.transport = transport;
    this.dropCounter = dropCounter;
  }

  PeerTransport getTransport() {
    return transport;
  }

  void add(int nodeId, int address, Message message) {
    Run run = getOrCreateRun(nodeId, address, message.isUrgent());
    Target target = run.target;
    if (target.byteCount > MAX_QUEUED_BYTES) {
      dropCounter.increment();
      return;
    }
    ByteWriter buffer = run.buffer;
    int start = buffer.size();
    if (start == 0) {
      buffer.writeInt(address).writeInt(0);
    }
    int payloadStart = buffer.writeInt(0).size();
    long length = segments.encode(message, buffer);
    boolean isFragmented = segments.isFragmented(message, length);
    int maxBytes = isFragmented ? Fragments.MAX_BYTES : MAX_MESSAGE_BYTES;
    if (length > maxBytes) {
      LOG.error("Dropping a message of {} bytes; the limit is {}", length, maxBytes);
      segments.takeSegments(buffer, start);
    } else if (isFragmented) {
      largeMessages.add(
          new LargeMessage(
              nodeId, Fragments.wrap(address, segments.takeSegments(buffer, start), (int) length)));
    } else {
      buffer.setInt(payloadStart - Integer.BYTES, (int) length);
      if (target.byteCount == 0) {
        filledTargets.add(target);
      }
      if (start == 0) {
        target.filledRuns.add(run);
      }
      target.byteCount += buffer.size() - start;
    }
  }

  private Run getOrCreateRun(int nodeId, int address, boolean isUrgent) {
    long destination = (long) nodeId << Integer.SIZE | (long) address << 1 | (isUrgent ? 1 : 0);
    Run run = runsByDestination.get(destination);
    if (run == null) {
      run =
          new Run(
              targetsByNodeId.computeIfAbsent(nodeId, Target::new),
              address,
              isUrgent,
              new ByteWriter(segments));
      runsByDestination.put(destination, run);
    }
    return run;
  }

  private void sendLarge(int nodeId, Fragments message) {
    if (nodeId == localNodeId) {
      addresses.dispatchLarge(localNodeId, message);
    } else if (!transport.enqueue(nodeId, message)) {
      dropCounter.increment();
    }
  }

  void flush() {
    for (Target target : filledTargets) {
      for (Run run : target.filledRuns) {
        int length = run.buffer.size() - AddressTable.RUN_HEADER_BYTES;
        run.buffer.setInt(Integer.BYTES, length);
        if (target.nodeId == localNodeId) {
          addresses.dispatchRun(
              localNodeId, run.address, run.buffer.array(), AddressTable.RUN_HEADER_BYTES, length);
        }
      }
      if (target.nodeId != localNodeId && !transport.enqueue(target.nodeId, target.filledRuns)) {
        dropCounter.increment();
      }
      for (Run run : target.filledRuns) {
        run.buffer.clear(MAX_IDLE_RUN_BYTES);
      }
      target.filledRuns.clear();
      target.byteCount = 0;
    }
    filledTargets.clear();
    for (LargeMessage message : largeMessages) {
      sendLarge(message.nodeId, message.fragments);
    }
    largeMessages.clear();
    transport.requestFlush();
  }
}
