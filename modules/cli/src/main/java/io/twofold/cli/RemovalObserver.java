package io.twofold.cli;

import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ClusterStatus.NodeStatus;
import io.twofold.model.Role;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status during a removal. The members refuse a removed node's connections, so its view
 * stops before the removal's end, and a member must be asked instead.
 */
final class RemovalObserver implements AutoCloseable {
  private final TwofoldClient initialClient;
  private final List<String> removedNames;
  private final Function<List<String>, TwofoldClient> connector;
  private @Nullable TwofoldClient memberClient;

  RemovalObserver(
      TwofoldClient initialClient,
      List<String> removedNames,
      Function<List<String>, TwofoldClient> connector) {
    this.initialClient = initialClient;
    this.removedNames = removedNames;
    this.connector = connector;
  }

  ClusterStatus fetchStatus() {
    if (memberClient == null) {
      ClusterStatus status = initialClient.await(initialClient.getStatus());
      List<NodeStatus> members =
          status.nodes().stream().filter(node -> !removedNames.contains(node.name())).toList();
      if (members.stream().anyMatch(NodeStatus::reachable)) {
        return status;
      }
      memberClient =
          connector.apply(
              members.stream()
                  .filter(node -> node.roles().contains(Role.COORDINATOR))
                  .map(node -> node.host() + ":" + node.grpcPort())
                  .toList());
    }
    return memberClient.await(memberClient.getStatus());
  }

  @Override
  public void close() {
    if (memberClient != null) {
      memberClient.close();
    }
  }
}
