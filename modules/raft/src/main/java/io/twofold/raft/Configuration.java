package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The voters of a group. During a change a quorum is a majority of {@code voters} together with a
 * majority of {@code outgoingVoters} (joint consensus); otherwise {@code outgoingVoters} is empty.
 *
 * @param version that of the change which produced this configuration, or 0 for the first
 * @param incarnations those that the leader knew, so that a new voter refuses the earlier ones
 */
record Configuration(
    long version, List<Integer> voters, List<Integer> outgoingVoters, Incarnations incarnations) {
  static Configuration of(List<Integer> voters) {
    return new Configuration(0, List.copyOf(voters), List.of(), Incarnations.EMPTY);
  }

  static Configuration fromBytes(byte[] bytes) {
    ByteReader reader = StoredFormat.createReader(bytes, "a Raft configuration");
    return new Configuration(
        reader.readVarint(),
        decodeNodeIds(reader),
        decodeNodeIds(reader),
        StoredFormat.hasIncarnations(bytes) ? Incarnations.decode(reader) : Incarnations.EMPTY);
  }

  static List<Integer> decodeNodeIds(ByteReader reader) {
    return reader.readList(ByteReader::readVarintAsInt);
  }

  static void encodeNodeIds(List<Integer> nodeIds, ByteWriter writer) {
    writer.writeList(nodeIds, (nodeId, target) -> target.writeVarint(nodeId));
  }

  byte[] toBytes() {
    ByteWriter writer = StoredFormat.createWriter().writeVarint(version);
    encodeNodeIds(voters, writer);
    encodeNodeIds(outgoingVoters, writer);
    incarnations.encode(writer);
    return writer.toByteArray();
  }

  /**
   * Returns the highest incarnation that this configuration records. It never decreases along a
   * log, and the first leader after a vouch raises it. So a log whose last configuration has a
   * lower generation than a committed one lacks that entry, whatever its terms are.
   */
  long getGeneration() {
    return incarnations.getHighest();
  }

  Configuration withIncarnations(Incarnations newIncarnations) {
    return new Configuration(version, voters, outgoingVoters, newIncarnations);
  }

  boolean isJoint() {
    return !outgoingVoters.isEmpty();
  }

  boolean isVoter(int nodeId) {
    return voters.contains(nodeId) || outgoingVoters.contains(nodeId);
  }

  Set<Integer> getAllVoters() {
    TreeSet<Integer> nodeIds = new TreeSet<>(voters);
    nodeIds.addAll(outgoingVoters);
    return nodeIds;
  }

  boolean hasQuorum(IntPredicate agrees) {
    return getQuorumValue(nodeId -> agrees.test(nodeId) ? 1 : 0) == 1;
  }

  /** Returns the highest non-negative value that a quorum has reached. */
  long getQuorumValue(IntToLongFunction valueOfNode) {
    long value = getMajorityValue(voters, valueOfNode);
    return isJoint() ? Math.min(value, getMajorityValue(outgoingVoters, valueOfNode)) : value;
  }

  private static long getMajorityValue(List<Integer> nodeIds, IntToLongFunction valueOfNode) {
    long[] values = new long[nodeIds.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOfNode.applyAsLong(nodeIds.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  @Override
  public String toString() {
    return isJoint() ? outgoingVoters + " changing to " + voters : voters.toString();
  }
}
