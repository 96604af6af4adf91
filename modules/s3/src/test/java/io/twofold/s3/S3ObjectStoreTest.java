package io.twofold.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests that a service on loopback gets, which ends downloads early. */
class S3ObjectStoreTest {
  private final byte[] object = new byte[1_000];
  private final List<String> uploadDigests = new CopyOnWriteArrayList<>();
  private final AtomicInteger listingCount = new AtomicInteger();
  private volatile int bytesPerResponse;
  private HttpServer server;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    new SplittableRandom(1).nextBytes(object);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        new S3ObjectStore(
            (StoreUrl.S3) StoreUrl.parse("s3://bucket/fleet"),
            () -> new S3Access(endpoint, "us-east-1", "dummy", "dummy", null));
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void everyUploadHasTheDigestThatObjectLockRequires() throws IOException {
    store.putObject("first", new ByteWriter().writeRaw(new byte[] {'a'}));
    store.putObjectIfAbsent("second", new byte[] {'a'});

    String expected =
        Base64.getEncoder()
            .encodeToString(HexFormat.of().parseHex("0cc175b9c0f1b6a831c399e269772661"));
    assertThat(uploadDigests).containsExactly(expected, expected);
  }

  @Test
  void interruptedDownloadContinuesAtItsOffset() throws IOException {
    bytesPerResponse = 150;

    try (InputStream input = store.openObject("part")) {
      assertThat(input.readAllBytes()).isEqualTo(object);
    }
  }

  @Test
  void downloadWithoutProgressFailsWithTheObjectsName() {
    assertThatThrownBy(() -> store.openObject("part").readAllBytes())
        .isInstanceOf(IOException.class)
        .hasMessageContaining("s3://bucket/fleet/part");
  }

  @Test
  void interruptedListingIsRepeated() throws IOException {
    assertThat(store.listChildren("points")).containsExactly("1");
    assertThat(listingCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"aws.useDualstackEndpoint", "aws.useFipsEndpoint"})
  void settingOfAnotherProgramDoesNotConflictWithTheEndpoint(String property) throws IOException {
    stopServer();
    System.setProperty(property, "true");
    try {
      startServer();
      assertThat(store.putObjectIfAbsent("point", new byte[] {'a'})).isTrue();
    } finally {
      System.clearProperty(property);
    }
  }

  private void answerListing(HttpExchange exchange) throws IOException {
    byte[] body =
        "<ListBucketResult><Contents><Key>fleet/points/1</Key></Contents></ListBucketResult>"
            .getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange
        .getResponseBody()
        .write(body, 0, listingCount.incrementAndGet() == 1 ? 30 : body.length);
    exchange.getResponseBody().flush();
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestMethod().equals("PUT")) {
        exchange.getRequestBody().readAllBytes();
        uploadDigests.add(String.valueOf(exchange.getRequestHeaders().getFirst("Content-MD5")));
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      if (exchange.getRequestURI().getQuery() != null) {
        answerListing(exchange);
        return;
      }
      String range = exchange.getRequestHeaders().getFirst("Range");
      int offset = range == null ? 0 : Integer.parseInt(range.replaceAll("\\D", ""));
      exchange.sendResponseHeaders(range == null ? 200 : 206, object.length - offset);
      exchange
          .getResponseBody()
          .write(object, offset, Math.min(bytesPerResponse, object.length - offset));
      exchange.getResponseBody().flush();
    }
  }
}
