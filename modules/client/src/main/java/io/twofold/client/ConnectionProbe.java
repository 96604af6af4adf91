package io.twofold.client;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connects to several nodes at once, without making a call. Thread-safe. */
record ConnectionProbe(EventLoop loop, ClientOptions options) {
  /**
   * Completes {@code result} with the first of {@code addresses} that finishes its handshake. Any
   * completion of {@code result}, such as its cancellation, closes the connections.
   */
  void findReadyAddress(List<String> addresses, CompletableFuture<String> result) {
    for (String address : addresses) {
      ManagedChannel channel = Channels.open(address, loop, options);
      result.whenComplete((unused, failure) -> channel.shutdownNow());
      watchState(channel, address, result);
    }
  }

  private static void watchState(
      ManagedChannel channel, String address, CompletableFuture<String> result) {
    ConnectivityState state = channel.getState(true);
    if (state == ConnectivityState.READY) {
      result.complete(address);
    } else if (state != ConnectivityState.SHUTDOWN) {
      channel.notifyWhenStateChanged(state, () -> watchState(channel, address, result));
    }
  }
}
