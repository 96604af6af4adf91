package io.twofold.transaction.inspection;

import com.google.protobuf.InvalidProtocolBufferException;
import io.twofold.api.InspectionProtos;
import io.twofold.api.v1.Proto;
import io.twofold.model.Inspection;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;

/** Sends the part of an {@link Inspection} that one shard or node answers with, as protobuf. */
public final class InspectionCodec {
  private InspectionCodec() {}

  public static Message encode(Inspection part) {
    return writer -> writer.writeBytes(InspectionProtos.toProto(part).toByteArray());
  }

  public static Inspection decode(ByteReader reader) {
    try {
      return InspectionProtos.fromProto(Proto.Inspection.parseFrom(reader.readBytes()));
    } catch (InvalidProtocolBufferException e) {
      throw new DecodingException("malformed inspection: " + e.getMessage());
    }
  }
}
