package io.twofold.topology.health;

import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.UrgentHandler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends messages through the third node that the {@link LinkMonitor} has chosen for a cut link.
 * Their handlers see the original sender. Thread-safe.
 *
 * <p>A message is relayed once at most. Raft's messages never are, so that a replica counts as
 * reachable only while it does not depend on another node.
 */
final class Relays {
  private static final int RELAY_ADDRESS = Endpoint.FIRST_RELAY_NODE_ADDRESS;

  private record RelayedMessage(int senderNodeId, int receiverNodeId, int address, Message payload)
      implements Message {
    static RelayedMessage decode(ByteReader reader) {
      return new RelayedMessage(
          reader.readInt(), reader.readInt(), reader.readInt(), reader.readRest());
    }

    @Override
    public void encode(ByteWriter writer) {
      payload.encode(writer.writeInt(senderNodeId).writeInt(receiverNodeId).writeInt(address));
    }

    /** Writes what {@link #onDelivery} reads. */
    void encodeDelivery(ByteWriter writer) {
      payload.encode(writer.writeInt(senderNodeId).writeInt(address));
    }
  }

  /** It is a class because equal ones must stay distinct. */
  private static final class Registration {
    final int deliveryAddress;
    final MessageHandler handler;

    Registration(int deliveryAddress, MessageHandler handler) {
      this.deliveryAddress = deliveryAddress;
      this.handler = handler;
    }
  }

  private final List<EventLoop> loops;
  private final LinkMonitor links;
  private final Map<Integer, Registration> registrationsByAddress = new ConcurrentHashMap<>();

  /** {@code loops} are all loops of the node, and send directly. */
  Relays(List<EventLoop> loops, LinkMonitor links) {
    this.loops = loops;
    this.links = links;
    loops
        .getFirst()
        .register(
            RELAY_ADDRESS,
            new UrgentHandler((_, reader) -> onRelayed(RelayedMessage.decode(reader))));
    for (EventLoop loop : loops) {
      for (boolean isUrgent : List.of(false, true)) {
        int address = getDeliveryAddress(loop, isUrgent);
        MessageHandler handler = (_, reader) -> onDelivery(address, reader);
        loop.register(address, isUrgent ? new UrgentHandler(handler) : handler);
      }
    }
  }

  /** See {@link EventLoop#send}. */
  void sendMessage(EventLoop loop, int nodeId, int address, Message message) {
    int nextHopId = links.getNextHopId(nodeId);
    if (nextHopId == nodeId || Endpoint.RAFT.hasAddress(address)) {
      loop.send(nodeId, address, message);
    } else {
      loop.send(
          nextHopId, RELAY_ADDRESS, new RelayedMessage(loop.nodeId(), nodeId, address, message));
    }
  }

  /** Like {@link EventLoop#register}, for direct and for relayed messages. */
  Cancellable registerHandler(EventLoop loop, int address, MessageHandler handler) {
    Registration relayed =
        new Registration(getDeliveryAddress(loop, handler instanceof UrgentHandler), handler);
    registrationsByAddress.put(address, relayed);
    Cancellable direct = loop.register(address, handler);
    return () -> {
      direct.cancel();
      registrationsByAddress.remove(address, relayed);
    };
  }

  /** Returns the address through which a relayed message reaches the inbox of its handler. */
  private int getDeliveryAddress(EventLoop loop, boolean isUrgent) {
    return RELAY_ADDRESS + 2 * loops.indexOf(loop) + (isUrgent ? 2 : 1);
  }

  private void onRelayed(RelayedMessage message) {
    EventLoop loop = loops.getFirst();
    Registration registration = registrationsByAddress.get(message.address);
    if (message.receiverNodeId != loop.nodeId()) {
      loop.send(message.receiverNodeId, RELAY_ADDRESS, message);
    } else if (registration != null && links.isMonitored(message.senderNodeId)) {
      // A relay may not know yet that the sender was removed and its certificate revoked.
      loop.send(loop.nodeId(), registration.deliveryAddress, message::encodeDelivery);
    }
  }

  private void onDelivery(int deliveryAddress, ByteReader reader) {
    int senderNodeId = reader.readInt();
    Registration registration = registrationsByAddress.get(reader.readInt());
    if (registration != null && registration.deliveryAddress == deliveryAddress) {
      registration.handler.onMessage(senderNodeId, reader);
    }
  }
}
