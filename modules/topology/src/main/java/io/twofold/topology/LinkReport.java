package io.twofold.topology;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * What a node tells each peer about its links, once in each heartbeat interval. Times are those of
 * a monotonic clock, and only the node that took one compares it.
 *
 * @param echoedSendTimeMs the {@code sendTimeMs} of the receiver's last report
 * @param echoDelayMs how long ago that report arrived
 * @param medianRoundTripMs over the sender's links
 * @param ownRoundTripMs from the sender to itself, through its queues but not the network
 * @param impairedPeerIds the nodes whose links to the sender carry transactions and are impaired
 * @param silentPeerIds the nodes to which the sender cannot relay
 */
record LinkReport(
    long sendTimeMs,
    long echoedSendTimeMs,
    long echoDelayMs,
    long medianRoundTripMs,
    long ownRoundTripMs,
    List<Integer> impairedPeerIds,
    List<Integer> silentPeerIds)
    implements Message {
  static LinkReport decode(ByteReader reader) {
    return new LinkReport(
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readList(ByteReader::readVarintAsInt),
        reader.readList(ByteReader::readVarintAsInt));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(sendTimeMs)
        .writeLong(echoedSendTimeMs)
        .writeVarint(echoDelayMs)
        .writeVarint(medianRoundTripMs)
        .writeVarint(ownRoundTripMs)
        .writeList(impairedPeerIds, (nodeId, output) -> output.writeVarint(nodeId))
        .writeList(silentPeerIds, (nodeId, output) -> output.writeVarint(nodeId));
  }
}
