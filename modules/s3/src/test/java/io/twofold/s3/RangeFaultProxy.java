package io.twofold.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP proxy on loopback that damages an S3 server's responses to range requests. */
public final class RangeFaultProxy implements AutoCloseable {
  /** What happens to each response with the status 206. */
  public enum Fault {
    NONE,
    TIMEOUT,
    TRUNCATED_BODY,
    WRONG_BODY,
    THROTTLING
  }

  private static final Pattern PARTIAL_RESPONSE =
      Pattern.compile("(?is)HTTP/1.1 206.*?Content-Length: (\\d+).*?\r\n\r\n");
  private static final String SLOW_DOWN = "<Error><Code>SlowDown</Code></Error>";

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final S3Access server;
  private volatile Fault fault = Fault.NONE;

  public RangeFaultProxy(S3Access server) throws IOException {
    this.server = server;
    Thread.startVirtualThread(this::acceptConnections);
  }

  public S3Access getAccess() {
    return new S3Access(
        URI.create("http://127.0.0.1:" + listener.getLocalPort()),
        server.region(),
        server.accessKeyId(),
        server.secretAccessKey(),
        null);
  }

  public void setFault(Fault newFault) {
    fault = newFault;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket upstream = new Socket(server.endpoint().getHost(), server.endpoint().getPort());
        Thread.startVirtualThread(() -> forwardBytes(client, upstream));
        Thread.startVirtualThread(() -> forwardBytes(upstream, client));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    try (source;
        target) {
      InputStream input = source.getInputStream();
      byte[] buffer = new byte[64 << 10];
      for (int length; (length = input.read(buffer)) > 0; ) {
        Matcher header = PARTIAL_RESPONSE.matcher(new String(buffer, 0, length, ISO_8859_1));
        Fault current = fault;
        if (current == Fault.NONE || !header.lookingAt()) {
          target.getOutputStream().write(buffer, 0, length);
          continue;
        }
        byte[] response = Arrays.copyOf(buffer, header.end() + Integer.parseInt(header.group(1)));
        input.readNBytes(response, length, response.length - length);
        sendDamaged(current, response, header.end(), target.getOutputStream());
      }
    } catch (IOException _) {
      // Either side has closed its connection.
    }
  }

  private static void sendDamaged(Fault fault, byte[] response, int bodyOffset, OutputStream output)
      throws IOException {
    switch (fault) {
      case NONE, TIMEOUT -> {}
      case TRUNCATED_BODY -> {
        output.write(response, 0, bodyOffset);
        output.close();
      }
      case WRONG_BODY -> {
        response[response.length - 1] ^= 1;
        output.write(response);
      }
      case THROTTLING ->
          output.write(
              "HTTP/1.1 503 Slow Down\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(SLOW_DOWN.length(), SLOW_DOWN)
                  .getBytes(ISO_8859_1));
    }
  }
}
