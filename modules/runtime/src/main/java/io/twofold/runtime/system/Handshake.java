package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.runtime.PeerIdentity;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The first frame on a connection, which says who is calling whom.
 *
 * @param processId a random number that the sender drew when it started (R42)
 * @param senderAddress the address that the sender has stored for itself
 * @param targetAddress the address that the sender has stored for the target
 * @param isProbe whether the connection ends after the answer
 */
record Handshake(
    String clusterId,
    int senderNodeId,
    int targetNodeId,
    PeerIdentity identity,
    long processId,
    @Nullable InetSocketAddress senderAddress,
    @Nullable InetSocketAddress targetAddress,
    boolean isProbe)
    implements Message {
  /**
   * The format of the fields up to {@code identity}, which says which messages may follow. Every
   * release reads those, so that {@code status} can name the release of a node that it refuses.
   */
  private static final int FORMAT_VERSION = 2;

  Handshake(String clusterId, int senderNodeId, int targetNodeId, PeerIdentity identity) {
    this(clusterId, senderNodeId, targetNodeId, identity, 0, null, null, false);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeInt(FORMAT_VERSION)
        .writeString(clusterId)
        .writeInt(senderNodeId)
        .writeInt(targetNodeId);
    identity.encode(writer);
    writer.writeLong(processId);
    writer.writeOptional(senderAddress, Handshake::encodeAddress);
    writer.writeOptional(targetAddress, Handshake::encodeAddress);
    writer.writeBoolean(isProbe);
  }

  static Handshake decode(ByteReader reader) {
    int version = reader.readInt();
    if (version != FORMAT_VERSION) {
      throw new DecodingException(
          "the peer's handshake has format version " + version + ", expected " + FORMAT_VERSION);
    }
    String clusterId = reader.readString();
    int senderNodeId = reader.readInt();
    int targetNodeId = reader.readInt();
    PeerIdentity identity = PeerIdentity.decode(reader);
    if (!reader.hasRemaining()) {
      return new Handshake(clusterId, senderNodeId, targetNodeId, identity);
    }
    return new Handshake(
        clusterId,
        senderNodeId,
        targetNodeId,
        identity,
        reader.readLong(),
        reader.readOptional(Handshake::decodeAddress),
        reader.readOptional(Handshake::decodeAddress),
        reader.readBoolean());
  }

  private static void encodeAddress(InetSocketAddress address, ByteWriter writer) {
    writer.writeString(address.getHostString()).writeInt(address.getPort());
  }

  private static InetSocketAddress decodeAddress(ByteReader reader) {
    return InetSocketAddress.createUnresolved(reader.readString(), reader.readInt());
  }
}
