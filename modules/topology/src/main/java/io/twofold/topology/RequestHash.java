package io.twofold.topology;

import io.twofold.api.SchemaProtos;
import io.twofold.api.TopologyProtos;
import io.twofold.model.ClusterChange;
import io.twofold.model.SchemaChange;
import io.twofold.runtime.ByteWriter;
import java.util.UUID;

/**
 * The hash by which the change log recognizes a resent request (R24), under any release. It covers
 * the protobuf encoding, which has no names and omits unset fields, so a request may gain a field.
 */
final class RequestHash {
  private RequestHash() {}

  /** {@code request} is a {@link SchemaChange}, a {@link ClusterChange} or a string. */
  static long computeHash(Object request) {
    ByteWriter writer = new ByteWriter();
    switch (request) {
      case String text -> writer.writeByte(0).writeString(text);
      case SchemaChange change ->
          writer.writeByte(1).writeRaw(SchemaProtos.toProto(change).toByteArray());
      case ClusterChange change ->
          writer.writeByte(2).writeRaw(TopologyProtos.toProto(change).toByteArray());
      default ->
          throw new IllegalArgumentException("no canonical encoding of " + request.getClass());
    }
    return UUID.nameUUIDFromBytes(writer.toByteArray()).getLeastSignificantBits();
  }
}
