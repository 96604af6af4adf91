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
 */
record Configuration(long version, List<Integer> voters, List<Integer> outgoingVoters) {
  static Configuration of(List<Integer> voters) {
    return new Configuration(0, List.copyOf(voters), List.of());
  }

  /** Ignores the incarnations with which format versions 2 and 3 end. */
  static Configuration fromBytes(byte[] bytes) {
    ByteReader reader = StoredFormat.createReader(bytes, "a Raft configuration");
    return new Configuration(reader.readVarint(), decodeNodeIds(reader), decodeNodeIds(reader));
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

    return writer.toByteArray();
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
