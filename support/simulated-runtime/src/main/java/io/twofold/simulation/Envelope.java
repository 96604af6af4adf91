package io.twofold.simulation;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.PeerIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An encoded message in flight.
 *
 * @param segments null unless the message is large, in which case {@code payload} is the first
 * @param senderIdentity null in a message that a test forges, which every receiver accepts
 */
@SuppressWarnings("ArrayRecordComponent") // Envelopes are never compared.
public record Envelope(
    int senderNodeId,
    int receiverNodeId,
    int address,
    byte[] payload,
    @Nullable List<ByteSlice> segments,
    boolean isUrgent,
    @Nullable PeerIdentity senderIdentity) {
  public Envelope(int senderNodeId, int receiverNodeId, int address, byte[] payload) {
    this(senderNodeId, receiverNodeId, address, payload, null, false, null);
  }

  /** Returns a new reader over the payload. */
  public ByteReader openReader() {
    return segments == null ? new ByteReader(payload) : ByteReader.ofSegments(segments);
  }
}
