package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * Identifies a commit step that has operations, independently of the schemas.
 *
 * @param number the step number, or 0 for the next step
 * @param operationsChecksum the checksum of the operations' wire bytes
 * @param callId equal in the copies that a gateway sends of one client request
 */
public record CommitStep(int number, int operationsChecksum, int callId) {
  void encode(ByteWriter writer) {
    writer.writeVarint(number).writeInt(operationsChecksum).writeInt(callId);
  }

  static CommitStep decode(ByteReader reader) {
    return new CommitStep(reader.readVarintAsInt(), reader.readInt(), reader.readInt());
  }
}
