package io.twofold.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twofold.model.ServedHistory;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import io.twofold.server.access.Authenticator;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.IdentityCheck;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a connection holds outside bodies counts toward the pool of connections. */
final class HeaderMemoryTest {
  private static final String REQUEST_LINE = "POST /none HTTP/1.1\r\n";
  private static final String MANY_HEADERS = "a:b\r\n".repeat(1_500);

  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MemoryPlan budgets = MemoryPlan.createSimulated(Settings.DEFAULTS);
  private final ByteBudget.Account otherConnections =
      budgets.getBudget(MemoryPool.CONNECTIONS).openAccount();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          HttpServer.createHandlers(
              new Routes(
                  new OriginGuard("localhost", true),
                  new IdentityCheck(
                      () -> new ServedHistory("cluster", "history", null, 1, false, false)),
                  new GuardedServices(
                      Authenticator.TRUST_ALL, null, null, null, budgets, null, null),
                  meters),
              budgets));

  @AfterEach
  void closeAndAssertNothingIsReserved() {
    channel.finishAndReleaseAll();
    otherConnections.close();
    assertThat(budgets.getBudget(MemoryPool.CONNECTIONS).getUsedBytes()).isZero();
  }

  static Stream<String> listIncompleteRequests() {
    return Stream.of(
        REQUEST_LINE + MANY_HEADERS,
        REQUEST_LINE + "\r\n" + REQUEST_LINE + MANY_HEADERS,
        REQUEST_LINE + "Transfer-Encoding: chunked\r\n\r\n0\r\n" + MANY_HEADERS,
        "GET /" + "a".repeat(16_000));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listIncompleteRequests")
  void incompleteRequestIsReservedUntilOthersAreRefused(String input) {
    sendText(input);
    assertThat(budgets.getBudget(MemoryPool.CONNECTIONS).getUsedBytes())
        .isGreaterThan(input.length());

    assertThat(otherConnections.tryReserve(Long.MAX_VALUE / 2, ByteBudget.Priority.HIGH)).isFalse();
    channel.advanceTimeBy(4, TimeUnit.SECONDS);
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"/v1/transactions, RETRY", "/v1/transactions/handle/commit, UNKNOWN"})
  void headersThatDoNotFitAreOverloaded(String path, String status) {
    otherConnections.forceReserve(budgets.getBudget(MemoryPool.CONNECTIONS).getCapacityBytes());

    assertThat(sendText("POST " + path + " HTTP/1.1\r\n" + MANY_HEADERS))
        .contains("OVERLOADED", status);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void pipelinedRequestsAreAnsweredUpToTheFirstThatDoesNotFit() {
    otherConnections.forceReserve(budgets.getBudget(MemoryPool.CONNECTIONS).getCapacityBytes());

    assertThat(sendText((REQUEST_LINE + "\r\n").repeat(100)))
        .startsWith("HTTP/1.1 404")
        .containsOnlyOnce("OVERLOADED");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void ordinaryHeadersNeedNoBudget() {
    otherConnections.forceReserve(budgets.getBudget(MemoryPool.CONNECTIONS).getCapacityBytes());

    for (int index = 0; index < 50; index++) {
      assertThat(sendText(REQUEST_LINE + "accept-encoding: gzip, deflate\r\n".repeat(20) + "\r\n"))
          .startsWith("HTTP/1.1 404");
    }
  }

  @Test
  void idleConnectionWithLargeHeadersHoldsNoRequestMemoryAndIsClosed() {
    assertThat(
            sendText(
                REQUEST_LINE + "host: localhost\r\ncookie: " + "a".repeat(15_000) + "\r\n\r\n"))
        .startsWith("HTTP/1.1 404");
    assertThat(budgets.requests().getUsedBytes()).isZero();

    for (int round = 0; round < 2; round++) {
      channel.advanceTimeBy(16, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void invalidHeaderNameIsMalformed() {
    assertThat(sendText(REQUEST_LINE + "a(:b\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  /** Returns the responses to {@code input}. */
  private String sendText(String input) {
    channel.writeInbound(Unpooled.copiedBuffer(input, UTF_8));
    StringBuilder output = new StringBuilder();
    while (channel.readOutbound() instanceof ByteBuf bytes) {
      output.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return output.toString();
  }
}
