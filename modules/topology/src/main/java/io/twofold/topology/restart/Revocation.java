package io.twofold.topology.restart;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * The proof that an epoch and its descendants lack a commit (R304).
 *
 * @param nodeId the node that has the record of that commit
 * @param reason for operators
 */
public record Revocation(long epochId, int nodeId, String reason) {
  static Revocation decode(ByteReader reader) {
    return new Revocation(reader.readLong(), reader.readVarintAsInt(), reader.readString());
  }

  void encode(ByteWriter writer) {
    writer.writeLong(epochId).writeVarint(nodeId).writeString(reason);
  }
}
