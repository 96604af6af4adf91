package io.twofold.experiments.limits;

import static io.twofold.client.Operations.getDocument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One thread's connections to the first node, which hold its memory until they are closed. */
final class IdleClients implements AutoCloseable {
  private static final String HOST = TlsCluster.HOSTS.getFirst();
  private static final int TIMEOUT_MS = 30_000;

  /** The connection preface of HTTP/2, and an empty SETTINGS frame. */
  private static final String HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";

  private final TlsCluster cluster;
  private final Tally tally;
  private final List<Socket> sockets = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();

  IdleClients(TlsCluster cluster, Tally tally) {
    this.cluster = cluster;
    this.tally = tally;
  }

  void openGrpcConnection() {
    openConnection("h2", cluster.grpcPort, HTTP2_PREFACE);
  }

  /** Asks for a document, with a header of {@code paddingBytes}, and reads one byte. */
  void openHttpConnection(String key, int paddingBytes) {
    String body = new String(encodeGet(Protocol.HTTP, key), UTF_8);
    openConnection(
        "http/1.1",
        cluster.httpPort,
        String.join(
            "\r\n",
            "POST /v1/transactions HTTP/1.1",
            "Host: " + HOST,
            "Authorization: Bearer " + cluster.token,
            "Cookie: a=" + "x".repeat(paddingBytes),
            "Content-Length: " + body.length(),
            "",
            body));
  }

  /** Opens streams on one connection that each ask for a document, and reads no reply. */
  void openUnreadStreams(int streamCount, String key, int requestsPerStream) throws IOException {
    ManagedChannel channel = cluster.openChannel(HOST, /* windowBytes= */ 100);
    channels.add(channel);
    byte[] batch = encodeGet(Protocol.STREAM, key);
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      ClientCall<byte[], Proto.ReplyBatch> call =
          channel.newCall(
              RawClient.withRawRequest(TwofoldGrpc.getStreamMethod()), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      for (int index = 0; index < requestsPerStream; index++) {
        call.sendMessage(batch);
      }
      tally.addAnswer("stream", "");
    }
  }

  private void openConnection(String applicationProtocol, int port, String request) {
    try {
      SSLSocket socket = (SSLSocket) cluster.tls.getSocketFactory().createSocket(HOST, port);
      sockets.add(socket);
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {applicationProtocol});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      boolean isOpen = socket.getInputStream().read() >= 0;
      tally.addAnswer(applicationProtocol + (isOpen ? " open" : " closed"), "");
    } catch (IOException e) {
      tally.addAnswer(applicationProtocol + " closed", e.toString());
    }
  }

  private static byte[] encodeGet(Protocol protocol, String key) {
    return protocol.encodeRequest(
        SizeLimits.createRequest(List.of(getDocument(SizeLimits.COLLECTION, key, ""))));
  }

  @Override
  public void close() throws IOException {
    channels.forEach(ManagedChannel::shutdownNow);
    for (Socket socket : sockets) {
      if (!socket.isClosed()) {
        socket.setSoTimeout(0); // Otherwise closing waits for the node's closing alert.
        socket.close();
      }
    }
  }
}
