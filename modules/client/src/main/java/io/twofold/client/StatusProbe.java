package io.twofold.client;

import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.StreamObserver;
import io.twofold.api.TopologyProtos;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks chosen nodes for their status. Thread-safe. */
record StatusProbe(EventLoop loop, ClientOptions options) {
  private static final long PROBE_TIMEOUT_MS = 2_000;

  /** Allows a connection, a TLS handshake and a call at a round trip of 1 s. */
  private static final long GIVEN_ADDRESS_TIMEOUT_MS = 5_000;

  /**
   * Replaces the status of a removed node with that of the first member that answers, whose address
   * goes to {@code onMemberFound}. Completes with {@code status} if none does. That of an isolated
   * member is replaced only from one of the client's given addresses.
   */
  CompletableFuture<ClusterStatus> replaceIfFromRemovedNode(
      ClusterStatus status, Consumer<String> onMemberFound) {
    if (!status.isFromRemovedNode() && !isIsolated(status)) {
      return CompletableFuture.completedFuture(status);
    }
    CompletableFuture<ClusterStatus> result = new CompletableFuture<>();
    CompletableFuture<?>[] probes =
        Stream.concat(
                options.addresses().stream(), Channels.listCoordinatorAddresses(status).stream())
            .distinct()
            .map(
                address ->
                    fetchStatus(address, computeTimeoutMs(address))
                        .thenAcceptAsync(
                            answer -> {
                              if (replacesStatus(address, answer, status) && !result.isDone()) {
                                onMemberFound.accept(address);
                                result.complete(answer);
                              }
                            },
                            loop))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(probes).whenComplete((unused, failure) -> result.complete(status));
    return result;
  }

  /** The members omit a node that has not been added, and one that has forgotten its removal. */
  private boolean replacesStatus(String address, ClusterStatus answer, ClusterStatus status) {
    if (status.isFromRemovedNode()) {
      return !answer.isFromRemovedNode();
    }
    List<String> isolatedNodes = listReachableNodes(status);
    return hasLeader(answer)
        && (options.addresses().contains(address)
            || answer.nodes().stream().noneMatch(node -> isolatedNodes.contains(node.name())));
  }

  private long computeTimeoutMs(String address) {
    return options.addresses().contains(address)
        ? Math.max(
            PROBE_TIMEOUT_MS, Math.min(GIVEN_ADDRESS_TIMEOUT_MS, options.timeout().toMillis() / 2))
        : PROBE_TIMEOUT_MS;
  }

  /** Returns whether the answering node hears no leader and misses another node. */
  private static boolean isIsolated(ClusterStatus status) {
    return listReachableNodes(status).size() < status.nodes().size() && !hasLeader(status);
  }

  /** Is empty for a node that has not been added, since its status omits the node itself. */
  private static List<String> listReachableNodes(ClusterStatus status) {
    return status.nodes().stream()
        .filter(ClusterStatus.NodeStatus::reachable)
        .map(ClusterStatus.NodeStatus::name)
        .toList();
  }

  private static boolean hasLeader(ClusterStatus status) {
    return status.shards().stream().anyMatch(shard -> shard.leader() != null);
  }

  /** Asks the node at {@code address} once. */
  CompletableFuture<ClusterStatus> fetchStatus(String address) {
    return fetchStatus(address, PROBE_TIMEOUT_MS);
  }

  private CompletableFuture<ClusterStatus> fetchStatus(String address, long timeoutMs) {
    CompletableFuture<Proto.ClusterStatus> response = new CompletableFuture<>();
    ManagedChannel channel = Channels.open(address, loop, options);
    TwofoldGrpc.newStub(channel)
        .withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS)
        .getStatus(
            Proto.GetStatusRequest.getDefaultInstance(),
            new StreamObserver<>() {
              @Override
              public void onNext(Proto.ClusterStatus status) {
                response.complete(status);
              }

              @Override
              public void onError(Throwable failure) {
                response.completeExceptionally(failure);
                channel.shutdownNow();
              }

              @Override
              public void onCompleted() {
                response.cancel(false);
                channel.shutdownNow();
              }
            });
    return response.thenApply(TopologyProtos::fromProto);
  }
}
