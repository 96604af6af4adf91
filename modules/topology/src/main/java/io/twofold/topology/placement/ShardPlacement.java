package io.twofold.topology.placement;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a shard's replicas are and where they should be. In each list of node ids the first is the
 * preferred leader.
 *
 * @param replicas the voters as of the last completed move
 * @param desired the voters that the plan asks for
 * @param move the Raft membership change in progress, or null
 */
public record ShardPlacement(List<Integer> replicas, List<Integer> desired, @Nullable Move move) {
  /**
   * A membership change.
   *
   * @param version greater than that of every earlier move of the shard. Raft logs it, so a leader
   *     with stale metadata cannot repeat an earlier move after its replicas were deleted.
   * @param holders every node that may be a voter until this move completes: the old voters, the
   *     new ones, and those of moves that this one superseded
   */
  public record Move(long version, List<Integer> voters, List<Integer> holders) {}

  public static ShardPlacement of(List<Integer> replicas) {
    return new ShardPlacement(replicas, replicas, null);
  }

  /** Returns the nodes that must keep a replica. */
  public List<Integer> getHolders() {
    return move == null ? replicas : move.holders;
  }

  /** Returns the voters once the move in progress, if any, has completed. */
  public List<Integer> getEventualReplicas() {
    return move == null ? replicas : move.voters;
  }

  /** Returns whether a new move is required to reach the desired voters. */
  public boolean needsMove() {
    return !Set.copyOf(getEventualReplicas()).equals(Set.copyOf(desired));
  }

  /** Sets the desired voters. A change of the preferred leader alone takes effect at once. */
  ShardPlacement withDesired(List<Integer> voters) {
    ShardPlacement changed = new ShardPlacement(replicas, List.copyOf(voters), move);
    return move == null && !changed.needsMove() ? of(changed.desired) : changed;
  }

  ShardPlacement startMove(long version, List<Integer> voters) {
    Set<Integer> holders = new LinkedHashSet<>(getHolders());
    holders.addAll(voters);
    return new ShardPlacement(replicas, desired, new Move(version, voters, List.copyOf(holders)));
  }

  /** Records that Raft has committed the move with this {@code version}, if it is still current. */
  public ShardPlacement completeMove(long version) {
    return move != null && move.version == version ? of(move.voters).withDesired(desired) : this;
  }

  public void encode(ByteWriter writer) {
    encodeNodeIds(replicas, writer);
    encodeNodeIds(desired, writer);
    writer.writeOptional(
        move,
        (value, output) -> {
          encodeNodeIds(value.voters, output.writeVarint(value.version));
          encodeNodeIds(value.holders, output);
        });
  }

  public static ShardPlacement decode(ByteReader reader) {
    return new ShardPlacement(
        decodeNodeIds(reader),
        decodeNodeIds(reader),
        reader.readOptional(
            input -> new Move(input.readVarint(), decodeNodeIds(input), decodeNodeIds(input))));
  }

  private static void encodeNodeIds(List<Integer> nodeIds, ByteWriter writer) {
    writer.writeList(nodeIds, (nodeId, output) -> output.writeVarint(nodeId));
  }

  private static List<Integer> decodeNodeIds(ByteReader reader) {
    return List.copyOf(reader.readList(ByteReader::readVarintAsInt));
  }
}
