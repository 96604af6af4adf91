package io.twofold.cli;

import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterChange;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.placement.LeaderZones;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Divides a temporary cluster into three emulated sites, each of which the clients reach without
 * delay.
 */
final class SitesOption {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "MS",
      description =
          "Emulate the zones a, b and c with these round trips for a-b, a-c and b-c, such as 2,60,60.")
  private @Nullable List<Integer> roundTripsMs;

  @Option(
      names = "--leader-zones",
      paramLabel = "ZONES",
      description = "For --sites: leader_zones.")
  private String leaderZones = "a+b";

  boolean isGiven() {
    return roundTripsMs != null;
  }

  void configureLayout(LayoutOptions layout) {
    if (roundTripsMs == null) {
      return;
    }
    if (roundTripsMs.size() != ZONES.size()) {
      throw new IllegalArgumentException("--sites needs three round trips, got " + roundTripsMs);
    }
    layout.setDefaultZones(ZONES);
    layout.setDefaultSetting(
        TopologySettings.EMULATED_ROUND_TRIPS,
        "a:b=%sms,a:c=%sms,b:c=%sms".formatted(roundTripsMs.toArray()));
  }

  /** Returns once every leader is in its preferred zone. */
  void moveLeaders(TwofoldClient client) {
    if (roundTripsMs == null) {
      return;
    }
    client.await(client.changeCluster(new ClusterChange.SetSetting(LeaderZones.KEY, leaderZones)));
    ClusterWaiter.awaitSettled(
        () -> client.await(client.getStatus()),
        ClusterWaiter.requireServingShards(),
        new PrintWriter(Writer.nullWriter()),
        SETTLE_TIMEOUT);
  }
}
