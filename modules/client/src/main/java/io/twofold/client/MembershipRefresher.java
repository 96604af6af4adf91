package io.twofold.client;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.twofold.model.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the client's list of nodes current. Confined to one I/O thread after {@link #start}.
 *
 * <p>A removed or isolated node answers from an outdated view, in which shards have no leader.
 * After such a status every known address is asked, and the status with the most leaders counts.
 */
final class MembershipRefresher {
  private static final int REFRESH_INTERVAL_SECONDS = 10;

  /** A shard that lacks a leader for longer than a failover may have moved to an unknown node. */
  private static final int LEADERLESS_SECONDS = 2;

  private final EventLoop loop;
  private final ClientOptions options;
  private final UnaryCaller unaryCaller;
  private final DispatcherPool dispatchers;
  private final Supplier<CompletableFuture<ClusterStatus>> statusFetcher;
  private List<String> advertisedAddresses = List.of();
  private CompletableFuture<Void> refresh = CompletableFuture.allOf();
  private long tickCount;
  private long leaderlessTickCount;

  /** The most shards with a leader in any status of the current refresh. */
  private long maxLeaderCount;

  MembershipRefresher(
      EventLoop loop,
      ClientOptions options,
      UnaryCaller unaryCaller,
      DispatcherPool dispatchers,
      Supplier<CompletableFuture<ClusterStatus>> statusFetcher) {
    this.loop = loop;
    this.options = options;
    this.unaryCaller = unaryCaller;
    this.dispatchers = dispatchers;
    this.statusFetcher = statusFetcher;
  }

  void start(ClusterStatus initialStatus) {
    updateMembership(initialStatus);
    loop.scheduleWithFixedDelay(this::tick, 1, 1, TimeUnit.SECONDS);
  }

  private void tick() {
    leaderlessTickCount = dispatchers.hasLeaderlessShard() ? leaderlessTickCount + 1 : 0;
    boolean isDue =
        ++tickCount % REFRESH_INTERVAL_SECONDS == 0
            || leaderlessTickCount == LEADERLESS_SECONDS
            || dispatchers.hasUnknownShard();
    if (isDue && refresh.isDone()) {
      dispatchers.refreshMembership(this::startRefresh);
    }
  }

  private CompletableFuture<Void> startRefresh() {
    refresh = statusFetcher.get().thenComposeAsync(this::handleStatus, loop);
    return refresh;
  }

  private CompletableFuture<Void> handleStatus(ClusterStatus status) {
    List<String> knownAddresses =
        Stream.concat(advertisedAddresses.stream(), options.addresses().stream())
            .distinct()
            .toList();
    maxLeaderCount = 0;
    tryAdoptStatus(status);
    if (maxLeaderCount > 0 && maxLeaderCount == status.shards().size()) {
      return CompletableFuture.allOf();
    }
    return CompletableFuture.allOf(
        knownAddresses.stream().map(this::probeNode).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> probeNode(String address) {
    return new StatusProbe(loop, options)
        .fetchStatus(address)
        .thenAcceptAsync(
            status -> {
              if (tryAdoptStatus(status)) {
                unaryCaller.setCurrentAddress(address);
              }
            },
            loop);
  }

  private boolean tryAdoptStatus(ClusterStatus status) {
    long leaderCount = status.shards().stream().filter(shard -> shard.leader() != null).count();
    if (leaderCount <= maxLeaderCount) {
      return false;
    }
    maxLeaderCount = leaderCount;
    updateMembership(status);
    return true;
  }

  private void updateMembership(ClusterStatus status) {
    List<String> addresses = Channels.listCoordinatorAddresses(status);
    if (!addresses.isEmpty()) {
      advertisedAddresses = addresses;
      unaryCaller.setAdvertisedAddresses(addresses);
      dispatchers.updateMembership(status);
    }
  }
}
