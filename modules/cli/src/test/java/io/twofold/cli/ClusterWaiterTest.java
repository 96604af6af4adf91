package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.client.TwofoldClient;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ClusterWaiterTest {
  private final TwofoldException unavailable = TwofoldException.unavailable("Connection refused");
  private final StringWriter progress = new StringWriter();
  private final AtomicInteger connectCount = new AtomicInteger();

  @Test
  void waitContinuesUntilANodeListens(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = ImportFixtures.startCluster(directory)) {
      Supplier<TwofoldClient> connector =
          () -> {
            if (connectCount.incrementAndGet() < 3) {
              throw unavailable;
            }
            return TwofoldClient.connect(List.of(cluster.getGrpcAddress()));
          };

      ClusterWaiter.awaitServing(connector, new PrintWriter(progress), Duration.ofHours(1));
    }

    assertThat(progress.toString()).containsSubsequence("Connection refused", "Every replica");
  }

  @Test
  void waitForANodeEndsAfterTheTimeout() {
    assertWaitFails(unavailable, Duration.ofMillis(300));
  }

  @Test
  void wrongTokenEndsTheWaitAtOnce() {
    assertWaitFails(
        TwofoldException.invalid(ErrorCode.UNAUTHENTICATED, "unknown token"),
        Duration.ofMinutes(1));

    assertThat(connectCount).hasValue(1);
  }

  private void assertWaitFails(TwofoldException failure, Duration timeout) {
    Supplier<TwofoldClient> connector =
        () -> {
          connectCount.incrementAndGet();
          throw failure;
        };
    assertThatThrownBy(
            () -> ClusterWaiter.awaitServing(connector, new PrintWriter(progress), timeout))
        .isSameAs(failure);
  }
}
