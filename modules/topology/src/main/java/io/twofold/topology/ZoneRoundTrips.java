package io.twofold.topology;

import io.twofold.runtime.Setting;
import io.twofold.runtime.process.Hosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The round trips that a cluster on one machine emulates between pairs of zones. */
public record ZoneRoundTrips(Map<Set<String>, Long> roundTripsMs) {
  static final String NONE_TEXT = "none";

  private static final Pattern ENTRY = Pattern.compile("([^:=]+):([^:=]+)=(.*)");
  private static final long MAX_ROUND_TRIP_MS = 1_000;

  static ZoneRoundTrips parse(String text) {
    Map<Set<String>, Long> roundTripsMs = new HashMap<>();
    for (String entry : text.equals(NONE_TEXT) ? new String[0] : text.split(",", -1)) {
      Matcher matcher = ENTRY.matcher(entry.strip());
      if (!matcher.matches() || matcher.group(1).equals(matcher.group(2))) {
        throw new IllegalArgumentException(
            "expected none, or pairs of different zones such as a:b=2ms,a:c=60ms");
      }
      long roundTripMs = Setting.parseDurationMs(matcher.group(3));
      if (roundTripMs > MAX_ROUND_TRIP_MS
          || roundTripsMs.put(Set.of(matcher.group(1), matcher.group(2)), roundTripMs) != null) {
        throw new IllegalArgumentException(
            "expected one round trip of at most " + MAX_ROUND_TRIP_MS + "ms for each pair");
      }
    }
    return new ZoneRoundTrips(Map.copyOf(roundTripsMs));
  }

  /** Describes why a cluster of {@code nodes} cannot emulate these round trips. */
  public Optional<String> findValidationError(List<NodeConfig> nodes) {
    if (!roundTripsMs.isEmpty()
        && !nodes.stream().allMatch(node -> Hosts.isLoopback(node.host()))) {
      return Optional.of("emulated_round_trips needs a loopback address as every node's host");
    }
    List<String> zones = nodes.stream().map(NodeConfig::zone).distinct().toList();
    return roundTripsMs.keySet().stream().allMatch(zones::containsAll)
        ? Optional.empty()
        : Optional.of("emulated_round_trips may name only the zones " + zones);
  }

  /**
   * Returns the round trips that {@code self} must add, by peer id. The node with the higher id
   * delays both directions, because an older node may have started before the newer one was added.
   */
  public Map<Integer, Long> computePeerRoundTripsMs(NodeConfig self, List<NodeConfig> nodes) {
    Map<Integer, Long> result = new HashMap<>();
    for (NodeConfig peer : nodes) {
      Long roundTripMs = roundTripsMs.get(Set.copyOf(List.of(self.zone(), peer.zone())));
      if (roundTripMs != null && peer.id() < self.id()) {
        result.put(peer.id(), roundTripMs);
      }
    }
    return result;
  }
}
