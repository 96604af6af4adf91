package io.twofold.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** HTTP clients that send much at once. */
@Timeout(60)
final class HttpBackpressureTest {

  @Test
  void everyPipelinedRequestIsAnswered() throws IOException {
    int requestCount = 1_500;
    String requests =
        "GET /v1/outcomes?id=a HTTP/1.1\r\n\r\n".repeat(requestCount - 1)
            + "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n";
    ByteArrayOutputStream responses = new ByteArrayOutputStream();
    try (StubCluster cluster = new StubCluster(1);
        Socket socket =
            new Socket(
                InetAddress.getLoopbackAddress(), cluster.servers.getFirst().getHttpPort())) {
      Reply reply = StubCluster.replyWith(Status.COMMITTED).join();
      cluster.script =
          _ -> new CompletableFuture<Reply>().completeOnTimeout(reply, 2, TimeUnit.MILLISECONDS);
      socket.setSoTimeout(30_000);
      try {
        socket.getOutputStream().write(requests.getBytes(UTF_8));
        socket.getInputStream().transferTo(responses);
      } catch (SocketException _) {
        // A close with unread requests resets the connection.
      }
    }

    long responseCount =
        Pattern.compile("HTTP/1.1 200").matcher(responses.toString(UTF_8)).results().count();
    assertThat(responseCount).isEqualTo(requestCount);
  }
}
