package io.twofold.raft;

import io.twofold.raft.RaftMessage.DataMessage;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/** A message as it is sent: followed by all incarnations that its sender knows (R37). */
record OutgoingMessage(RaftMessage message, Incarnations incarnations, Delivery delivery)
    implements Message {
  enum Delivery {
    /** Overtakes queued data. */
    URGENT,
    ORDERED,
    /** Has any size. Other messages overtake it. */
    FRAGMENTED
  }

  @Override
  public void encode(ByteWriter writer) {
    if (isAlwaysFragmented() && message instanceof DataMessage data) {
      data.encode(writer, ByteWriter::writeShared);
    } else {
      message.encode(writer);
    }
    incarnations.encode(writer);
  }

  @Override
  public boolean isUrgent() {
    return delivery == Delivery.URGENT;
  }

  @Override
  public boolean isAlwaysFragmented() {
    return delivery == Delivery.FRAGMENTED;
  }

  /** A follower rejects every append that overtakes an earlier one. */
  @Override
  public boolean keepsOrder() {
    return delivery != Delivery.FRAGMENTED;
  }
}
