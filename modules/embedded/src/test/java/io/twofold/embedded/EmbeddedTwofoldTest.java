package io.twofold.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.runtime.process.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EmbeddedTwofoldTest {
  @Test
  void twoClustersServeSideBySideAndShareNothing() throws IOException {
    int grpcPort;
    try (EmbeddedTwofold first = EmbeddedTwofold.start();
        EmbeddedTwofold second = EmbeddedTwofold.start();
        TwofoldClient own = TwofoldClient.connect(List.of(first.getGrpcAddress()))) {
      first.getClient().createCollection("trips");
      String json = '"' + "x".repeat(15 << 20) + '"';
      assertThat(
              first.getClient().transact("id", Operations.putDocument("trips", "1", json)).status())
          .isEqualTo(Status.COMMITTED);
      assertThat(own.read(Operations.getDocument("trips", "1", "")))
          .containsExactly(new Result.Document(json));

      try (InputStream collections =
          URI.create(second.getHttpUrl() + "/v1/collections").toURL().openStream()) {
        assertThat(collections).asString(UTF_8).contains("collections").doesNotContain("trips");
      }
      grpcPort = URI.create("//" + first.getGrpcAddress()).getPort();
    }
    assertThat(Ports.isListening(grpcPort)).isFalse();
  }
}
