package io.twofold.topology.recovery;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * One run of {@code cluster recover}.
 *
 * @param id becomes the id of the new epoch
 * @param epochId the epoch in which the request was made
 * @param driverNodeId the node that alone decides the request
 */
record RecoveryRequest(long id, long epochId, int driverNodeId, List<Integer> expelledIds)
    implements Message {
  static RecoveryRequest decode(ByteReader reader) {
    return new RecoveryRequest(
        reader.readLong(),
        reader.readLong(),
        reader.readVarintAsInt(),
        reader.readList(ByteReader::readVarintAsInt));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(id)
        .writeLong(epochId)
        .writeVarint(driverNodeId)
        .writeList(expelledIds, (nodeId, output) -> output.writeVarint(nodeId));
  }
}
