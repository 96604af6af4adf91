package io.twofold.topology;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of where replicas and their data are placed. */
public final class TopologySettings {
  public static final Setting<Long> DEAD_NODE_TIMEOUT =
      Setting.addMinimum(
          "500ms",
          Setting.ofDuration(
              "dead_node_timeout",
              "5m",
              "Silence after which a node's replicas are rebuilt on the other nodes of its role."));
  public static final Setting<Integer> MOVES_PER_NODE =
      Setting.ofCount(
          "moves_per_node",
          2,
          "Replica moves that a node takes part in at once. 0 suspends rebalancing.");
  public static final Setting<Integer> ROW_STORE_SERVERS =
      Setting.ofCount(
          "row_store_servers",
          0,
          "PostgreSQL URLs in database-urls, or 0 for the built-in store. Fixed by --row-store.");
  public static final Setting<Integer> DOCUMENT_STORE_SERVERS =
      Setting.ofCount(
          "document_store_servers",
          0,
          "MongoDB URLs in database-urls, or 0 for the built-in store. Fixed by --document-store.");
  public static final Setting<ZoneRoundTrips> EMULATED_ROUND_TRIPS =
      new Setting<>(
          "emulated_round_trips",
          ZoneRoundTrips.NONE_TEXT,
          "Round trips that a cluster on loopback adds between its zones, such as a:b=2ms,a:c=60ms,b:c=60ms.",
          ZoneRoundTrips::parse);

  public static final List<Setting<?>> ALL =
      List.of(
          DEAD_NODE_TIMEOUT,
          MOVES_PER_NODE,
          ROW_STORE_SERVERS,
          DOCUMENT_STORE_SERVERS,
          EMULATED_ROUND_TRIPS);

  private TopologySettings() {}
}
