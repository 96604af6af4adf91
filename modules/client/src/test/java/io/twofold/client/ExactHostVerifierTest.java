package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class ExactHostVerifierTest {
  private static final String PASSWORD = "password";

  /** The extension subjectAltName with the DNS name n_1, which keytool accepts only as DER. */
  private static final String ALTERNATIVE_NAME = "2.5.29.17=300582036e5f31";

  @Test
  void handshakeNeedsTheHostAndTheAuthority(@TempDir Path directory) throws Exception {
    KeyStore nodeKeys = generateKeys(directory.resolve("node.p12"));
    KeyStore otherKeys = generateKeys(directory.resolve("other.p12"));
    KeyManagerFactory factory =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(nodeKeys, PASSWORD.toCharArray());
    Server server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsServerCredentials.newBuilder().keyManager(factory.getKeyManagers()).build())
            .build()
            .start();
    try {
      assertThat(callServer(server, nodeKeys, "N_1").getCode())
          .isEqualTo(Status.Code.UNIMPLEMENTED);
      assertThat(callServer(server, nodeKeys, "n_2").getCause()).isInstanceOf(SSLException.class);
      assertThat(callServer(server, otherKeys, "n_1").getCause()).isInstanceOf(SSLException.class);
    } finally {
      server.shutdownNow();
    }
  }

  private static Status callServer(Server server, KeyStore authority, String host)
      throws Exception {
    ChannelCredentials credentials =
        TlsChannelCredentials.newBuilder()
            .trustManager(new ByteArrayInputStream(authority.getCertificate("mykey").getEncoded()))
            .build();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                server.getPort(),
                ExactHostVerifier.createCredentials(credentials, host))
            .build();
    try {
      return Status.fromThrowable(
          catchThrowable(
              () ->
                  TwofoldGrpc.newBlockingStub(channel)
                      .getStatus(Proto.GetStatusRequest.getDefaultInstance())));
    } finally {
      channel.shutdownNow();
    }
  }

  private static KeyStore generateKeys(Path file) throws Exception {
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "RSA",
                "-dname",
                "CN=node",
                "-ext",
                ALTERNATIVE_NAME,
                "-storepass",
                PASSWORD,
                "-keystore",
                file.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
  }
}
