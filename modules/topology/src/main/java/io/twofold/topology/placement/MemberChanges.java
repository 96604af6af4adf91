package io.twofold.topology.placement;

import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.TwofoldException;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.Member;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** An operator's changes to the members. Each throws an INVALID {@link TwofoldException}. */
public final class MemberChanges {
  private MemberChanges() {}

  /** Adds nodes. Those that are members return to service, with the given zone and client ports. */
  public static ClusterMetadata addNodes(ClusterMetadata metadata, List<NodeConfig> nodes) {
    List<Member> members = new ArrayList<>(metadata.members());
    Set<Role> rezonedRoles = EnumSet.noneOf(Role.class);
    for (NodeConfig node : nodes) {
      node.findValidationError()
          .ifPresent(
              validationError -> {
                throw createError("cannot add a node: " + validationError);
              });
      Member existing =
          members.stream().filter(member -> conflicts(member, node)).findFirst().orElse(null);
      if (existing == null) {
        members.add(new Member(node, NodeState.ACTIVE));
      } else if (existing.state() == NodeState.REMOVED || !isSameNode(existing.node(), node)) {
        boolean isRemovedNode =
            existing.state() == NodeState.REMOVED && existing.node().name().equals(node.name());
        throw TwofoldException.invalid(
            isRemovedNode ? ErrorCode.ALREADY_EXISTS : ErrorCode.MALFORMED,
            "cannot add %s: it repeats the id, name or address of the %s node %s (id %d)"
                .formatted(
                    node.name(),
                    existing.state().getLabel(),
                    existing.node().name(),
                    existing.id()));
      } else {
        if (!existing.node().zone().equals(node.zone())) {
          rezonedRoles.addAll(node.roles());
        }
        members.set(
            members.indexOf(existing),
            new Member(
                node, existing.state() == NodeState.DEAD ? NodeState.DEAD : NodeState.ACTIVE));
      }
    }
    rezonedRoles.forEach(role -> requireZoneBalance(metadata, members, role));
    return metadata.withMembers(members);
  }

  /** Sets {@code state}, which is DRAINED or LEAVING, if enough active nodes remain. */
  public static ClusterMetadata evacuateNodes(
      ClusterMetadata metadata, List<String> nodeNames, NodeState state) {
    List<Member> members = new ArrayList<>(metadata.members());
    Set<Role> affectedRoles = EnumSet.noneOf(Role.class);
    for (String name : nodeNames) {
      Member member = getMember(members, name);
      if (member.state() != NodeState.REMOVED) {
        members.set(members.indexOf(member), member.withState(state));
        affectedRoles.addAll(member.node().roles());
      }
    }
    for (Role role : affectedRoles) {
      int activeCount = Placement.listActiveNodes(members, role).size();
      if (activeCount < metadata.getReplicaCount()) {
        throw createError(
            "only %d active %s nodes would remain for %d replicas; add a node first"
                .formatted(activeCount, role.getLabel(), metadata.getReplicaCount()));
      }
      requireZoneBalance(metadata, members, role);
    }
    return metadata.withMembers(members);
  }

  /** Dead nodes count, since they keep the replicas that no other zone may take. */
  private static void requireZoneBalance(
      ClusterMetadata metadata, List<Member> members, Role role) {
    ZoneLimit before = Placement.getZoneLimit(metadata.members(), role, metadata.getReplicaCount());
    ZoneLimit after = Placement.getZoneLimit(members, role, metadata.getReplicaCount());
    if ((after.isUnbalanced() && !before.isUnbalanced())
        || !after.isSatisfiableBy(
            Placement.listNodes(members, role, NodeState.ACTIVE, NodeState.DEAD))) {
      throw createError(after.describeImbalance(role.getLabel()) + " first");
    }
  }

  /** Removes expelled nodes at once. Their replicas move as soon as other nodes can take them. */
  public static ClusterMetadata removeExpelledNodes(
      ClusterMetadata metadata, Set<Integer> expelledIds) {
    return metadata.withMembers(
        metadata.members().stream()
            .map(
                member ->
                    expelledIds.contains(member.id())
                        ? member.withState(NodeState.REMOVED)
                        : member)
            .toList());
  }

  static Member getMember(List<Member> members, String name) {
    return members.stream()
        .filter(member -> member.node().name().equals(name))
        .findFirst()
        .orElseThrow(() -> createError("no member of the cluster is named '" + name + "'"));
  }

  private static boolean isSameNode(NodeConfig member, NodeConfig node) {
    return member.id() == node.id()
        && member.name().equals(node.name())
        && member.roles().equals(node.roles())
        && member.hasSamePeerAddress(node);
  }

  private static boolean conflicts(Member member, NodeConfig node) {
    NodeConfig other = member.node();
    return other.id() == node.id()
        || other.name().equals(node.name())
        || (other.hasSamePeerAddress(node) && member.state() != NodeState.REMOVED);
  }

  private static TwofoldException createError(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }
}
