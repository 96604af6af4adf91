package io.twofold.topology.health;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;

/**
 * What a node tells each peer about its own waits, once in each heartbeat interval.
 *
 * @param latencyUs the lasting wait of the node's work
 * @param expectedLatencyUs an upper estimate for a shard that the node would lead. A peer is slow
 *     only in comparison with this, so a delay that begins everywhere at once singles out no node.
 * @param hasBusyLoop whether a further shard could saturate one of the node's event loops
 */
public record LatencyReport(
    long latencyUs, long expectedLatencyUs, boolean isSlow, boolean hasBusyLoop)
    implements Message {
  static LatencyReport decode(ByteReader reader) {
    return new LatencyReport(
        reader.readVarint(), reader.readVarint(), reader.readBoolean(), reader.readBoolean());
  }

  public double getLatencyMs() {
    return latencyUs / 1_000.0;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(latencyUs)
        .writeVarint(expectedLatencyUs)
        .writeBoolean(isSlow)
        .writeBoolean(hasBusyLoop);
  }
}
