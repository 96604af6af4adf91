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
import io.twofold.api.GrpcErrors;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

@Timeout(60)
final class ExactHostVerifierTest {
  private static final String PASSWORD = "password";

  /** The extension subjectAltName with the DNS name n_1, which keytool accepts only as DER. */
  private static final String ALTERNATIVE_NAME = "2.5.29.17=300582036e5f31";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @RestoreSystemProperties
  void handshakeNeedsTheHostAndTheAuthority(boolean hasCaFile) throws Exception {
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
      assertThat(callServer(server, trustAuthority(nodeKeys, hasCaFile), "N_1").getCode())
          .isEqualTo(Status.Code.UNIMPLEMENTED);
      assertThat(callServer(server, trustAuthority(nodeKeys, hasCaFile), "n_2").getCause())
          .isInstanceOf(SSLException.class);
      assertThat(callServer(server, trustAuthority(otherKeys, hasCaFile), "n_1").getCause())
          .isInstanceOf(SSLException.class);
      Status wrongHost = callServer(server, trustAuthority(nodeKeys, hasCaFile), "n_2");
      assertThat(GrpcErrors.fromGrpc(wrongHost.asException(), "n_2:1"))
          .hasMessageContaining("lacks the DNS name n_2");
    } finally {
      server.shutdownNow();
    }
  }

  private ChannelCredentials trustAuthority(KeyStore authority, boolean hasCaFile)
      throws Exception {
    if (hasCaFile) {
      return TlsChannelCredentials.newBuilder()
          .trustManager(new ByteArrayInputStream(authority.getCertificate("mykey").getEncoded()))
          .build();
    }
    Path trustStore = Files.createTempFile(directory, "trust", ".p12");
    try (OutputStream output = Files.newOutputStream(trustStore)) {
      authority.store(output, PASSWORD.toCharArray());
    }
    System.setProperty("javax.net.ssl.trustStore", trustStore.toString());
    System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    return TlsChannelCredentials.create();
  }

  private static Status callServer(Server server, ChannelCredentials credentials, String host) {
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
