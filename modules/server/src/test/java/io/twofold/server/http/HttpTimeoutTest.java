package io.twofold.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twofold.model.ServedHistory;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.server.access.Authenticator;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.IdentityCheck;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpTimeoutTest {
  @ParameterizedTest
  @CsvSource({
    "'POST /none HTTP/1.1|Content-Le', false",
    "'POST /none HTTP/1.1|Content-Length: 2||{', false",
    "'POST /none HTTP/1.1|Content-Length: 2||{}', true"
  })
  void silentConnectionStaysOpenOnlyAfterACompleteRequest(String lines, boolean staysOpen) {
    PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    MemoryPlan budgets = MemoryPlan.createSimulated(Settings.DEFAULTS);
    Routes routes =
        new Routes(
            new OriginGuard("localhost", true),
            new IdentityCheck(() -> new ServedHistory("cluster", "history", null, 1, false, false)),
            new GuardedServices(Authenticator.TRUST_ALL, null, null, null, budgets, null, null),
            meters);
    EmbeddedChannel channel = new EmbeddedChannel(HttpServer.createHandlers(routes, budgets));

    channel.writeInbound(Unpooled.copiedBuffer(lines.replace("|", "\r\n"), UTF_8));
    for (int second = 0; second < 60; second++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(channel.isOpen()).isEqualTo(staysOpen);
    assertThat(budgets.requests().getUsedBytes()).isZero();
    channel.finishAndReleaseAll();
  }
}
