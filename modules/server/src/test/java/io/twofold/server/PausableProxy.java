package io.twofold.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Forwards TCP on loopback. Once paused it is as silent as a stopped process. */
final class PausableProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile boolean isPaused;
  volatile int uploadBytesPerSecond = Integer.MAX_VALUE;
  final AtomicLong uploadedBytes = new AtomicLong();

  PausableProxy(int targetPort) throws IOException {
    startThread(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            sockets.addAll(List.of(client, server));
            startThread(() -> forward(client, server, true));
            startThread(() -> forward(server, client, false));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void pause() {
    isPaused = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void forward(Socket source, Socket destination, boolean isUpload) throws IOException {
    byte[] buffer = new byte[8192];
    for (int length; (length = source.getInputStream().read(buffer)) > 0 && !isPaused; ) {
      destination.getOutputStream().write(buffer, 0, length);
      if (isUpload) {
        uploadedBytes.addAndGet(length);
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(length) / uploadBytesPerSecond);
      }
    }
  }

  private interface SocketTask {
    void run() throws IOException;
  }

  private static void startThread(SocketTask task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (IOException closed) {
            // Closing a socket is how these threads end.
          }
        });
  }
}
