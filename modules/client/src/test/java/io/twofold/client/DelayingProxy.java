package io.twofold.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Forwards each connection to a port on loopback, after a delay that stands for its handshake. */
final class DelayingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final int targetPort;

  DelayingProxy(int targetPort, Duration delay) throws IOException {
    this.targetPort = targetPort;
    Executor delayedThreads =
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, threads);
    threads.execute(() -> acceptConnections(delayedThreads));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  String getAddress() {
    return "127.0.0.1:" + getPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }

  private void acceptConnections(Executor delayedThreads) {
    try {
      while (true) {
        Socket client = listener.accept();
        delayedThreads.execute(() -> forwardConnection(client));
      }
    } catch (IOException closed) {
      // The proxy is closed.
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      threads.execute(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException refused) {
      // The client sees its connection end.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException closed) {
      // Either side has ended the connection.
    }
  }
}
