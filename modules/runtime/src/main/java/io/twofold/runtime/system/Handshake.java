package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.runtime.PeerIdentity;
import java.util.Map;

/** The first frame on a connection, which says who is calling whom. */
record Handshake(String clusterId, int senderNodeId, int targetNodeId, PeerIdentity identity)
    implements Message {
  /** The format of this frame alone. {@code identity} says which messages may follow. */
  private static final int FORMAT_VERSION = 2;

  /** Stands for the identity that format 1 lacks, and matches no other. */
  private static final PeerIdentity FORMAT_1_IDENTITY =
      new PeerIdentity(Map.of("peer_protocol", "1"), Map.of("release", "0.1.0"));

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeInt(FORMAT_VERSION)
        .writeString(clusterId)
        .writeInt(senderNodeId)
        .writeInt(targetNodeId);
    identity.encode(writer);
  }

  static Handshake decode(ByteReader reader) {
    int version = reader.readInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new DecodingException(
          "the peer's handshake has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return new Handshake(
        reader.readString(),
        reader.readInt(),
        reader.readInt(),
        version == 1 ? FORMAT_1_IDENTITY : PeerIdentity.decode(reader));
  }
}
