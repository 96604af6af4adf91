package io.twofold.transaction;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.GroupingHandler.Receiver;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.ParticipantRequest.Execute;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Holds the requests that arrive before a participant has recovered, or before it has the catalog
 * that they name. Without it, coordinators would have to resend often, which stalls a new leader.
 * What exceeds the limits is dropped, and its coordinator resends it.
 */
final class EarlyRequests implements Receiver<ParticipantRequest> {
  private record Held(int senderNodeId, ParticipantRequest request, long expiryMs) {}

  private static final int POLL_INTERVAL_MS = 5;
  private static final int MAX_WAIT_MS = 500;
  private static final InternalLimit MAX_BYTES =
      new InternalLimit("early_request_bytes", 4 << 20, 256);
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  private final EventLoop loop;
  private final LongSupplier catalogVersion;
  private final Receiver<ParticipantRequest> receiver;
  private List<Held> heldRequests = new ArrayList<>();
  private long heldBytes;
  private boolean isRecovered;

  EarlyRequests(
      EventLoop loop, LongSupplier catalogVersion, Receiver<ParticipantRequest> receiver) {
    this.loop = loop;
    this.catalogVersion = catalogVersion;
    this.receiver = receiver;
  }

  @Override
  public void onMessage(int senderNodeId, ParticipantRequest request) {
    if (canServe(request)) {
      receiver.onMessage(senderNodeId, request);
    } else {
      holdRequest(new Held(senderNodeId, request, loop.nowMs() + MAX_WAIT_MS));
    }
  }

  void onRecovered() {
    isRecovered = true;
    releaseRequests();
  }

  private boolean canServe(ParticipantRequest request) {
    return isRecovered
        && !(request instanceof Execute execute
            && execute.catalogVersion() > catalogVersion.getAsLong());
  }

  private void holdRequest(Held held) {
    long byteCount =
        REQUEST_OVERHEAD_BYTES
            + (held.request instanceof Execute execute
                ? Command.countBytes(execute.commands())
                : 0L);
    if (heldBytes + byteCount > loop.getLimit(MAX_BYTES)) {
      return;
    }
    if (heldRequests.isEmpty()) {
      loop.schedule(POLL_INTERVAL_MS, this::releaseRequests);
    }
    heldBytes += byteCount;
    heldRequests.add(held);
  }

  private void releaseRequests() {
    List<Held> requests = heldRequests;
    heldRequests = new ArrayList<>();
    heldBytes = 0;
    for (Held held : requests) {
      if (canServe(held.request)) {
        receiver.onMessage(held.senderNodeId, held.request);
      } else if (loop.nowMs() < held.expiryMs) {
        holdRequest(held);
      }
    }
  }
}
