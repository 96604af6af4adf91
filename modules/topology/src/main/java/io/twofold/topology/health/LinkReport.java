package io.twofold.topology.health;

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
 * @param ownRoundTripMs from the sender to itself, through its queues but not the network, or its
 *     last pause if that was longer
 */
record LinkReport(
    long sendTimeMs,
    long echoedSendTimeMs,
    long echoDelayMs,
    long medianRoundTripMs,
    long ownRoundTripMs,
    PeerStates peers)
    implements Message {
  /**
   * The sender's peers by the state of their links.
   *
   * @param impairedIds those whose links carry transactions and are impaired
   * @param silentIds those to which the sender cannot relay
   * @param saturatedIds those whose links are saturated in either direction
   * @param overloadedIds those for which the sender has a lasting backlog
   */
  record PeerStates(
      List<Integer> impairedIds,
      List<Integer> silentIds,
      List<Integer> saturatedIds,
      List<Integer> overloadedIds) {
    static final PeerStates HEALTHY = new PeerStates(List.of(), List.of(), List.of(), List.of());

    static PeerStates decode(ByteReader reader) {
      return new PeerStates(
          reader.readList(ByteReader::readVarintAsInt),
          reader.readList(ByteReader::readVarintAsInt),
          reader.readList(ByteReader::readVarintAsInt),
          reader.readList(ByteReader::readVarintAsInt));
    }

    void encode(ByteWriter writer) {
      for (List<Integer> nodeIds : List.of(impairedIds, silentIds, saturatedIds, overloadedIds)) {
        writer.writeList(nodeIds, (nodeId, output) -> output.writeVarint(nodeId));
      }
    }
  }

  static LinkReport decode(ByteReader reader) {
    return new LinkReport(
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        PeerStates.decode(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeLong(sendTimeMs)
        .writeLong(echoedSendTimeMs)
        .writeVarint(echoDelayMs)
        .writeVarint(medianRoundTripMs)
        .writeVarint(ownRoundTripMs);
    peers.encode(writer);
  }
}
