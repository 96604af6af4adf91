package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningCallGetsItsReplyBeforeTheServerCloses(boolean isHttp) throws Exception {
    try (StubCluster cluster = new StubCluster(1);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      CompletableFuture<StubCluster.Received> arrival = new CompletableFuture<>();
      cluster.script =
          call -> {
            arrival.complete(call);
            return reply;
          };
      ApiServer server = cluster.servers.getFirst();
      int httpPort = server.getHttpPort();
      int grpcPort = server.getGrpcPort();
      Future<String> response =
          executor.submit(() -> isHttp ? fetchHttpOutcome(httpPort) : fetchGrpcOutcome(grpcPort));
      arrival.get(30, TimeUnit.SECONDS);

      Future<?> stop =
          executor.submit(
              () -> {
                server.drainCalls(Duration.ofMinutes(1));
                server.close();
              });
      assertThatThrownBy(() -> stop.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      reply.complete(StubCluster.replyWith(Status.COMMITTED).join());

      assertThat(response.get()).contains("COMMITTED");
      stop.get(30, TimeUnit.SECONDS);
    }
  }

  private static String fetchHttpOutcome(int port) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + port + "/v1/outcomes?id=id");
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private static String fetchGrpcOutcome(int port) {
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().build();
    try {
      return TwofoldGrpc.newBlockingStub(channel)
          .getOutcome(Proto.OutcomeRequest.newBuilder().setId("id").build())
          .getStatus()
          .name();
    } finally {
      channel.shutdownNow();
    }
  }
}
