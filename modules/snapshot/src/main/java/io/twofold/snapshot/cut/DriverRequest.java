package io.twofold.snapshot.cut;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import io.twofold.runtime.VersionRange;
import java.util.List;

/** A request from the operator's process to any node. The node keeps no state between them. */
public sealed interface DriverRequest extends Message {
  /** Both sides read stored records, so they must be of one format version. */
  int FORMAT_VERSION = 2;

  /**
   * Takes a cut, and is answered with a {@link Cut}, the id of the cluster's history, the optional
   * {@link Salvage} and, after release 0.6.0, the highest cluster version that the cut may hold.
   *
   * @param maxClusterVersion that of the sender's release, or 0 up to release 0.6.0
   */
  record TakeCut(int maxClusterVersion) implements DriverRequest {
    public TakeCut() {
      this(VersionRange.OF_BUILD.max());
    }
  }

  /** Is passed to the node of a view, and answered with its {@link ShardResponse}. */
  record Call(ViewAddress view, ShardRequest request) implements DriverRequest {}

  /** Is passed to the nodes of several views, and answered at once with no bytes. */
  record Broadcast(List<ViewAddress> views, ShardRequest request) implements DriverRequest {}

  static DriverRequest decode(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("format version is " + version + ", expected " + FORMAT_VERSION);
    }
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new TakeCut(reader.hasRemaining() ? reader.readVarintAsInt() : 0);
      case 1 -> new Call(ViewAddress.decode(reader), decodeLeasedRequest(reader));
      case 2 -> new Broadcast(reader.readList(ViewAddress::decode), decodeLeasedRequest(reader));
      default -> throw new DecodingException("unknown request type " + type);
    };
  }

  /** Refuses the steps of a cut, which hold decisions back and raise the feed's watermark. */
  private static ShardRequest decodeLeasedRequest(ByteReader reader) {
    ShardRequest request = ShardRequest.decode(reader);
    return switch (request.kind()) {
      case GET_CATALOG, READ, RENEW, CLOSE -> request;
      default -> throw new DecodingException("a backup sends no request of kind " + request.kind());
    };
  }

  @Override
  default void encode(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION);
    switch (this) {
      case TakeCut(int maxClusterVersion) -> {
        writer.writeByte(0);
        if (maxClusterVersion != 0) {
          writer.writeVarint(maxClusterVersion);
        }
      }
      case Call call -> {
        call.view.encode(writer.writeByte(1));
        call.request.encode(writer);
      }
      case Broadcast broadcast ->
          broadcast.request.encode(
              writer.writeByte(2).writeList(broadcast.views, ViewAddress::encode));
    }
  }
}
