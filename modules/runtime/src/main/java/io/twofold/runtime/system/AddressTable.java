package io.twofold.runtime.system;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.MessageHandler;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The node's table of addresses, which splits a batch of messages among the loops. Thread-safe.
 *
 * <p>A batch is a sequence of runs: address (4 bytes), length (4 bytes) and messages. A message is
 * its length (4 bytes) and payload.
 */
final class AddressTable {
  static final int RUN_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int ADDRESS_COUNT = 1 << 20;

  /** A registration. It is a class because equal ones must stay distinct. */
  static final class Route {
    final SystemEventLoop loop;
    final MessageHandler handler;
    final Inbox inbox;

    private Route(SystemEventLoop loop, MessageHandler handler) {
      this.loop = loop;
      this.handler = handler;
      this.inbox = loop.getInbox(handler);
    }
  }

  private final AtomicReferenceArray<@Nullable Route> routes =
      new AtomicReferenceArray<>(ADDRESS_COUNT);
  private final Counter dropCounter;

  AddressTable(Counter dropCounter) {
    this.dropCounter = dropCounter;
  }

  Cancellable register(int address, SystemEventLoop loop, MessageHandler handler) {
    Route route = new Route(loop, handler);
    routes.set(address, route);
    return () -> routes.compareAndSet(address, route, null);
  }

  @Nullable Route findRoute(int address) {
    return address >= 0 && address < ADDRESS_COUNT ? routes.get(address) : null;
  }

  /** Moves a batch to the inboxes and wakes their loops. Returns whether it has fragments. */
  boolean dispatch(int senderNodeId, ByteReader batch, FragmentAssembler assembler) {
    boolean hasFragments = false;
    while (batch.hasRemaining()) {
      int address = batch.readInt();
      int length = batch.readInt();
      int offset = batch.skip(length);
      if (address == Fragments.ADDRESS) {
        receiveFragment(senderNodeId, new ByteReader(batch.array(), offset, length), assembler);
        hasFragments = true;
      } else {
        dispatchRun(senderNodeId, address, batch.array(), offset, length);
      }
    }
    return hasFragments;
  }

  /** Copies the messages of one run to their inbox. */
  void dispatchRun(int senderNodeId, int address, byte[] source, int offset, int length) {
    Route route = findRoute(address);
    if (route != null && route.inbox.offer(senderNodeId, address, source, offset, length)) {
      route.loop.wakeUp();
    } else {
      dropCounter.increment();
    }
  }

  /** Moves a complete large message to its inbox, without copying it. */
  void dispatchLarge(int senderNodeId, Fragments message) {
    Route route = findRoute(message.address);
    if (route != null && route.inbox.offer(senderNodeId, message)) {
      route.loop.wakeUp();
    } else {
      message.releaseMemory();
      dropCounter.increment();
    }
  }

  private void receiveFragment(int senderNodeId, ByteReader fragment, FragmentAssembler assembler) {
    Fragments complete = assembler.addFragment(fragment);
    if (complete != null && complete.isRun) {
      dispatchRun(
          senderNodeId, complete.address, complete.openPayload().array(), 0, complete.length);
    } else if (complete != null) {
      dispatchLarge(senderNodeId, complete);
    }
  }
}
