package io.twofold.runtime.system;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The messages of one loop's current iteration, as a {@link AddressTable} batch for each node. */
final class Outbox {
  /** The largest message: a log entry of 64 MiB with room for what surrounds it. */
  static final int MAX_MESSAGE_BYTES = 72 << 20;

  /** The bytes that may wait for one node at each stage. Later messages are dropped. */
  static final int MAX_QUEUED_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

  private static final class Batch {
    final int nodeId;
    ByteWriter buffer = new ByteWriter();

    Batch(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final int localNodeId;
  private final AddressTable addresses;
  private final PeerTransport transport;
  private final Counter dropCounter;
  private final Int2ObjectOpenHashMap<Batch> batchesByNodeId = new Int2ObjectOpenHashMap<>();
  private final List<Batch> filledBatches = new ArrayList<>();

  Outbox(int localNodeId, AddressTable addresses, PeerTransport transport, Counter dropCounter) {
    this.localNodeId = localNodeId;
    this.addresses = addresses;
    this.transport = transport;
    this.dropCounter = dropCounter;
  }

  void add(int nodeId, int address, Message message) {
    Batch batch = batchesByNodeId.get(nodeId);
    if (batch == null) {
      batch = new Batch(nodeId);
      batchesByNodeId.put(nodeId, batch);
    }
    ByteWriter buffer = batch.buffer;
    int start = buffer.size();
    if (start > MAX_QUEUED_BYTES) {
      dropCounter.increment();
      return;
    }
    int payloadStart = buffer.writeInt(address).writeInt(0).size();
    message.encode(buffer);
    int length = buffer.size() - payloadStart;
    if (length > MAX_MESSAGE_BYTES) {
      LOG.error("Dropping a message of {} bytes; the limit is {}", length, MAX_MESSAGE_BYTES);
      buffer.truncate(start);
      return;
    }
    if (length > Fragments.MAX_UNFRAGMENTED_BYTES && !message.keepsOrder()) {
      batch.buffer = new ByteWriter().writeRaw(buffer.array(), 0, start);
      sendLarge(nodeId, Fragments.wrap(address, buffer.array(), payloadStart, length));
      return;
    }
    buffer.setInt(payloadStart - Integer.BYTES, length);
    if (start == 0) {
      filledBatches.add(batch);
    }
  }

  private void sendLarge(int nodeId, Fragments message) {
    if (nodeId == localNodeId) {
      addresses.dispatchLarge(localNodeId, message);
    } else if (!transport.enqueue(nodeId, message)) {
      dropCounter.increment();
    }
  }

  void flush() {
    for (Batch batch : filledBatches) {
      ByteWriter buffer = batch.buffer;
      if (batch.nodeId == localNodeId) {
        addresses.dispatch(localNodeId, new ByteReader(buffer.array(), 0, buffer.size()));
      } else if (!transport.enqueue(batch.nodeId, buffer)) {
        dropCounter.increment();
      }
      batch.buffer = Inbox.clearBuffer(buffer);
    }
    filledBatches.clear();
    transport.requestFlush();
  }
}
