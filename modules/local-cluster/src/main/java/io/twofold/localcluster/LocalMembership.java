package io.twofold.localcluster;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.util.List;

/** Reconciles the entries of a local cluster's configuration with the cluster's members. */
final class LocalMembership {
  private LocalMembership() {}

  /**
   * Adds each of {@code nodes} that is no member, or else records its removal and stops it. Does
   * nothing unless a node at one of {@code grpcAddresses} sees every shard serve.
   */
  static void reconcileNodes(List<LocalNode> nodes, List<String> grpcAddresses) {
    for (String address : grpcAddresses) {
      try (TwofoldClient client = TwofoldClient.connect(List.of(address))) {
        ClusterStatus status = client.await(client.getStatus());
        if (status.isServing()) {
          nodes.stream()
              .filter(
                  node ->
                      status.nodes().stream()
                          .noneMatch(member -> member.id() == node.config().id()))
              .forEach(
                  node -> {
                    if (status.recovery().expelledNodes().contains(node.config().name())) {
                      retireNode(node);
                    } else {
                      addUnlessRemoved(client, node);
                    }
                  });
          return;
        }
      } catch (TwofoldException _) {
        // The node is still starting, and the caller tries again.
      }
    }
  }

  private static void addUnlessRemoved(TwofoldClient client, LocalNode node) {
    try {
      client.await(
          client.changeCluster(new ClusterChange.AddNodes(List.of(node.config().toNewNode()))));
    } catch (TwofoldException e) {
      if (e.getStatus() != Status.INVALID) {
        throw e;
      }
      // The status omits removed nodes, so only this refusal tells one from an invalid entry.
      if (e.getError().code() != ErrorCode.ALREADY_EXISTS) {
        throw new CommandException(e.getError().message(), e);
      }
      retireNode(node);
    }
  }

  private static void retireNode(LocalNode node) {
    node.recordRemoval();
    node.findProcess().ifPresent(ProcessHandle::destroy);
    node.awaitExit();
  }
}
