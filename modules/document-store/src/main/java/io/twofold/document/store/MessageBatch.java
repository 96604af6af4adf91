package io.twofold.document.store;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;

/** Joins the numbered calls or results of one loop iteration into one message. */
final class MessageBatch {
  private static final InternalLimit MAX_BATCH_BYTES =
      new InternalLimit("store_message_bytes", 64 << 10, 32);

  private final EventLoop loop;
  private final int address;
  private final Message header;
  private final Runnable flushTask = this::flush;
  private ByteWriter items = new ByteWriter();
  private int nodeId;

  MessageBatch(EventLoop loop, int address, Message header) {
    this.loop = loop;
    this.address = address;
    this.header = header;
  }

  /** Returns a reader of the item whose number the caller has just read from {@code batch}. */
  static ByteReader readItem(ByteReader batch) {
    int length = batch.readInt();
    return new ByteReader(batch.array(), batch.skip(length), length);
  }

  void add(int receiverNodeId, long number, Message item) {
    if (receiverNodeId != nodeId) {
      flush();
      nodeId = receiverNodeId;
    }
    if (items.size() == 0) {
      loop.runAtIterationEnd(flushTask);
    }
    int start = items.writeVarint(number).writeInt(0).size();
    item.encode(items);
    items.setInt(start - Integer.BYTES, items.size() - start);
    if (items.size() > loop.getLimit(MAX_BATCH_BYTES)) {
      flush();
      items = new ByteWriter();
    }
  }

  void flush() {
    if (items.size() > 0) {
      loop.send(
          nodeId,
          address,
          writer -> {
            header.encode(writer);
            writer.writeRaw(items.array(), 0, items.size());
          });
      items.truncate(0);
    }
  }
}
