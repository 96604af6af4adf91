package io.twofold.simulation;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.PeerIdentity;
import org.jspecify.annotations.Nullable;

/**
 * An encoded message in flight.
 *
 * @param senderIdentity null in a message that a test forges, which every receiver accepts
 */
@SuppressWarnings("ArrayRecordComponent") // Envelopes are never compared.
public record Envelope(
    int senderNodeId,
    int receiverNodeId,
    int address,
    byte[] payload,
    @Nullable PeerIdentity senderIdentity) {
  public Envelope(int senderNodeId, int receiverNodeId, int address, byte[] payload) {
    this(senderNodeId, receiverNodeId, address, payload, null);
  }

  /** Returns a new reader over the payload. */
  public ByteReader openReader() {
    return new ByteReader(payload);
  }
}
