package io.twofold.snapshot.cut;

import io.twofold.model.StoreImport;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A request from the operator's process to any node. The node keeps no state between them. */
public sealed interface DriverRequest extends Message {
  /** Both sides read stored records, so they must be of one format version. */
  int FORMAT_VERSION = 2;

  /** Takes a cut, and is answered with a {@link Cut} and the id of the cluster's history. */
  record TakeCut() implements DriverRequest {}

  /** Is passed to the node of a view, and answered with its {@link ShardResponse}. */
  record Call(ViewAddress view, ShardRequest request) implements DriverRequest {}

  /** Is passed to the nodes of several views, and answered at once with no bytes. */
  record Broadcast(List<ViewAddress> views, ShardRequest request) implements DriverRequest {}

  /** Is answered with the list of the ids that already had a different outcome. */
  record ImportOutcomes(OutcomeBatch batch) implements DriverRequest {}

  /**
   * Applies {@link io.twofold.model.Catalog#withImports} if the catalog has {@code catalogVersion}.
   * Either way, is answered with no bytes once the catalog is in effect on every shard.
   */
  record SetImports(long catalogVersion, Map<String, StoreImport> changes)
      implements DriverRequest {
    private static SetImports decodeFields(ByteReader reader) {
      long catalogVersion = reader.readVarint();
      Map<String, StoreImport> changes = new LinkedHashMap<>();
      for (int count = reader.readVarintAsInt(); count > 0; count--) {
        changes.put(
            reader.readString(),
            new StoreImport(
                reader.readString(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readVarint()));
      }
      return new SetImports(catalogVersion, changes);
    }

    private void encodeFields(ByteWriter writer) {
      writer.writeVarint(catalogVersion).writeVarint(changes.size());
      changes.forEach(
          (storeKey, state) ->
              writer
                  .writeString(storeKey)
                  .writeString(state.runDigest())
                  .writeVarint(state.runVersion())
                  .writeBoolean(state.isWriting())
                  .writeVarint(state.checkVersion()));
    }
  }

  static DriverRequest decode(ByteReader reader) {
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("format version is " + version + ", expected " + FORMAT_VERSION);
    }
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new TakeCut();
      case 1 -> new Call(ViewAddress.decode(reader), decodeLeasedRequest(reader));
      case 2 -> new Broadcast(reader.readList(ViewAddress::decode), decodeLeasedRequest(reader));
      case 3 -> new ImportOutcomes(OutcomeBatch.decode(reader));
      case 4 -> SetImports.decodeFields(reader);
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
      case TakeCut _ -> writer.writeByte(0);
      case ImportOutcomes(OutcomeBatch batch) -> batch.encode(writer.writeByte(3));
      case SetImports request -> request.encodeFields(writer.writeByte(4));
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
