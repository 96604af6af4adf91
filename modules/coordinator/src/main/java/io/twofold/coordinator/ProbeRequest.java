package io.twofold.coordinator;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** A shard whose writes may need probes, with the command that makes it report them (R160). */
public record ProbeRequest(int shardCode, byte[] listCommand) {
  void encode(ByteWriter writer) {
    writer.writeVarint(shardCode).writeBytes(listCommand);
  }

  static ProbeRequest decode(ByteReader reader) {
    return new ProbeRequest(reader.readVarintAsInt(), reader.readBytes());
  }
}
