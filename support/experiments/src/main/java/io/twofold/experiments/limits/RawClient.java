package io.twofold.experiments.limits;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.twofold.api.Batcher;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import io.twofold.api.wire.StreamWire;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One client's connections to one node. Unlike the Java client, it checks and resends nothing. */
final class RawClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int JSON_PREFIX_BYTES = 1024;

  /** A reply's status and error. A failed call has the status {@code BROKEN}. */
  record Answer(String status, String code, String message) {
    boolean isFinal() {
      return !List.of("RETRY", "UNKNOWN", "BROKEN").contains(status);
    }

    @Override
    public String toString() {
      return code.isEmpty() ? status : status + "/" + code;
    }
  }

  private final TlsCluster cluster;
  private final String host;
  private final ManagedChannel channel;
  private final HttpClient http;

  RawClient(TlsCluster cluster, int clientIndex) throws IOException {
    this.cluster = cluster;
    host = TlsCluster.selectHost(clientIndex);
    channel = cluster.openChannel(host, Batcher.FLOW_CONTROL_WINDOW_BYTES);
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(cluster.tls)
            .build();
  }

  static <R> MethodDescriptor<byte[], R> withRawRequest(MethodDescriptor<?, R> method) {
    return method.toBuilder(StreamWire.BYTES_MARSHALLER, method.getResponseMarshaller()).build();
  }

  Answer sendRequest(Protocol protocol, byte[] request) throws InterruptedException {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
    try {
      return switch (protocol) {
        case HTTP -> postJson(request);
        case UNARY ->
            toAnswer(
                ClientCalls.blockingUnaryCall(
                    channel, withRawRequest(TwofoldGrpc.getTransactMethod()), options, request));
        case STREAM -> {
          List<Proto.TaggedReply> replies = new ArrayList<>();
          ClientCalls.blockingServerStreamingCall(
                  channel, withRawRequest(TwofoldGrpc.getStreamMethod()), options, request)
              .forEachRemaining(batch -> replies.addAll(batch.getRepliesList()));
          yield toAnswer(replies.getFirst().getReply());
        }
      };
    } catch (StatusRuntimeException e) {
      return new Answer("BROKEN", e.getStatus().getCode().name(), String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return new Answer("BROKEN", "", e.toString());
    }
  }

  private Answer postJson(byte[] body) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("https://" + host + ":" + cluster.httpPort + "/v1/transactions"))
            .header("Authorization", "Bearer " + cluster.token)
            .timeout(TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (InputStream response =
        http.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
      String prefix = new String(response.readNBytes(JSON_PREFIX_BYTES), UTF_8);
      response.transferTo(OutputStream.nullOutputStream());
      return new Answer(
          findField(prefix, "status"), findField(prefix, "code"), findField(prefix, "message"));
    }
  }

  private static String findField(String json, String name) {
    Matcher field = Pattern.compile("\"" + name + "\":\"([^\"]*)").matcher(json);
    return field.find() ? field.group(1) : "";
  }

  private static Answer toAnswer(Proto.Reply reply) {
    return new Answer(
        reply.getStatus().name(), reply.getError().getCode(), reply.getError().getMessage());
  }

  @Override
  public void close() {
    channel.shutdownNow();
    http.shutdownNow();
  }
}
