package io.twofold.topology.metadata;

import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.topology.NodeConfig;

/** A node that is or was part of the cluster. */
public record Member(NodeConfig node, NodeState state) {
  private static final Role[] ROLES = Role.values();
  private static final NodeState[] STATES = NodeState.values();

  public int id() {
    return node.id();
  }

  public Member withState(NodeState newState) {
    return new Member(node, newState);
  }

  void encode(ByteWriter writer) {
    writer
        .writeVarint(node.id())
        .writeString(node.name())
        .writeList(node.roles(), (role, output) -> output.writeEnum(role))
        .writeString(node.zone())
        .writeString(node.host())
        .writeVarint(node.peerPort())
        .writeVarint(node.grpcPort())
        .writeVarint(node.httpPort())
        .writeEnum(state);
  }

  static Member decode(ByteReader reader) {
    NodeConfig node =
        new NodeConfig(
            reader.readVarintAsInt(),
            reader.readString(),
            reader.readList(input -> input.readEnum(ROLES)),
            reader.readString(),
            reader.readString(),
            reader.readVarintAsInt(),
            reader.readVarintAsInt(),
            reader.readVarintAsInt());
    return new Member(node, reader.readEnum(STATES));
  }
}
