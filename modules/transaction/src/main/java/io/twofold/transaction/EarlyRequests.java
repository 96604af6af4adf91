package io.twofold.transaction;

import io.twofold.model.Catalog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.ParticipantRequest.Execute;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Holds the requests that arrive before a participant has recovered, or before it has the catalog
 * that they name. Without it, coordinators would have to resend often, which stalls a new leader.
 * What exceeds the limits is dropped, and its coordinator resends it.
 */
final class EarlyRequests {
  interface Receiver {
    void onRequest(int senderNodeId, ParticipantRequest request);
  }

  private record Held(int senderNodeId, ParticipantRequest request, int byteCount, long expiryMs) {}

  private static final int POLL_INTERVAL_MS = 5;
  private static final int MAX_WAIT_MS = 500;
  private static final InternalLimit MAX_BYTES =
      new InternalLimit("early_request_bytes", 4 << 20, 256);
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  private final EventLoop loop;
  private final Supplier<Catalog> catalog;
  private final Receiver receiver;
  private List<Held> heldRequests = new ArrayList<>();
  private long heldBytes;
  private boolean isRecovered;

  EarlyRequests(EventLoop loop, Supplier<Catalog> catalog, Receiver receiver) {
    this.loop = loop;
    this.catalog = catalog;
    this.receiver = receiver;
  }

  void onRecovered() {
    isRecovered = true;
    releaseRequests();
  }

  boolean canServe(ParticipantRequest request) {
    return isRecovered
        && !(request instanceof Execute execute
            && execute.catalogVersion() > catalog.get().version());
  }

  /** Keeps a copy of a request whose encoding has {@code byteCount} bytes. */
  void hold(int senderNodeId, ParticipantRequest request, int byteCount) {
    int chargedBytes = REQUEST_OVERHEAD_BYTES + byteCount;
    if (heldBytes + chargedBytes <= loop.getLimit(MAX_BYTES)) {
      ParticipantRequest copy =
          new ParticipantRequest.Decoder().decode(new ByteReader(request.toBytes()));
      holdRequest(new Held(senderNodeId, copy, chargedBytes, loop.nowMs() + MAX_WAIT_MS));
    }
  }

  private void holdRequest(Held held) {
    if (heldRequests.isEmpty()) {
      loop.schedule(POLL_INTERVAL_MS, this::releaseRequests);
    }
    heldBytes += held.byteCount;
    heldRequests.add(held);
  }

  private void releaseRequests() {
    List<Held> requests = heldRequests;
    heldRequests = new ArrayList<>();
    heldBytes = 0;
    for (Held held : requests) {
      if (canServe(held.request)) {
        receiver.onRequest(held.senderNodeId, held.request);
      } else if (loop.nowMs() < held.expiryMs) {
        holdRequest(held);
      }
    }
  }
}
