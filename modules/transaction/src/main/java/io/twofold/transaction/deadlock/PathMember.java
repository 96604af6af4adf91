package io.twofold.transaction.deadlock;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.lock.Contender;

/**
 * An attempt on the path of a probe, as its coordinator saw it.
 *
 * @param nodeId the coordinator's node, which other nodes may not know just after an election
 * @param requestNumber the request that the attempt was executing
 * @param blockedWaiterCount the requests that are known to wait for the attempt's locks
 */
public record PathMember(Contender contender, int nodeId, int requestNumber, int blockedWaiterCount)
    implements Message {
  static PathMember decode(ByteReader reader) {
    return new PathMember(
        Contender.decode(reader),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt());
  }

  PathMember withBlockedWaiterCount(int waiterCount) {
    return new PathMember(contender, nodeId, requestNumber, waiterCount);
  }

  public AttemptId attempt() {
    return contender.attempt();
  }

  @Override
  public void encode(ByteWriter writer) {
    contender.encode(writer);
    writer.writeVarint(nodeId).writeVarint(requestNumber).writeVarint(blockedWaiterCount);
  }
}
