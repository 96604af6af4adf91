package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A backup's calls through a proxy that drops or delays the node's bytes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilenceDetectorTest {
  private static final int CHUNK_BYTES = 1 << 10;

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean dropsBytes;
  private volatile int chunkDelayMs;
  private FakeNode node;
  private ServerSocket proxy;
  private TwofoldClient client;

  @BeforeEach
  void connect() throws IOException {
    node = new FakeNode();
    // Loads the classes, which the short timeout must not include.
    node.createClientBuilder().timeout(Duration.ofMinutes(1)).connect().close();
    proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    node.advertisedPorts = List.of(proxy.getLocalPort());
    startTask(this::acceptConnections);
    client =
        TwofoldClient.builder(List.of("127.0.0.1:" + proxy.getLocalPort()))
            .ioThreads(1)
            .timeout(Duration.ofSeconds(2))
            .connect();
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
    proxy.close();
    node.close();
    executor.shutdownNow();
  }

  @Test
  void callToASilentNodeFails() {
    dropsBytes = true;

    assertThatThrownBy(() -> client.await(client.exchangeBackupMessage(new byte[1])))
        .hasMessageContaining("has sent nothing");
  }

  @Test
  void responseThatKeepsArrivingIsNotCancelled() {
    // The response takes at least 5 s, and the answers to status requests queue up behind it.
    node.backupReplyBytes = 50 * CHUNK_BYTES;
    chunkDelayMs = 100;

    assertThat(client.await(client.exchangeBackupMessage(new byte[1])))
        .hasSize(node.backupReplyBytes);
  }

  private void startTask(Callable<?> task) {
    var unused = executor.submit(task);
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket clientSide = proxy.accept();
      Socket nodeSide = new Socket(InetAddress.getLoopbackAddress(), node.getPort());
      startTask(() -> clientSide.getInputStream().transferTo(nodeSide.getOutputStream()));
      startTask(() -> forwardResponses(nodeSide, clientSide));
    }
  }

  private Void forwardResponses(Socket source, Socket target)
      throws IOException, InterruptedException {
    try (source;
        target) {
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int length; (length = source.getInputStream().read(chunk)) >= 0; ) {
        Thread.sleep(chunkDelayMs);
        if (!dropsBytes) {
          target.getOutputStream().write(chunk, 0, length);
        }
      }
    }
    return null;
  }
}
