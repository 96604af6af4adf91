package io.twofold.topology.placement;

import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.TwofoldException;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The zones in which the leaders should be (Z1).
 *
 * @param tiers in order of preference, or empty to spread the leaders over all nodes. The zones of
 *     one tier share the leaders, so each has compiled a leader's code before the other fails.
 */
public record LeaderZones(List<List<String>> tiers) {
  public static final String KEY = "leader_zones";
  public static final LeaderZones NONE = new LeaderZones(List.of());

  private static final String NONE_TEXT = "none";

  public static LeaderZones parse(String text) {
    return text.isBlank() || text.equals(NONE_TEXT)
        ? NONE
        : new LeaderZones(Stream.of(text.split(",", -1)).map(LeaderZones::parseTier).toList());
  }

  private static List<String> parseTier(String text) {
    return Stream.of(text.split("\\+", -1)).map(String::strip).toList();
  }

  /** Plans the leaders for {@code value}, or throws an INVALID {@link TwofoldException}. */
  public static ClusterMetadata applyChange(ClusterMetadata metadata, String value) {
    LeaderZones leaderZones = parse(value);
    List<String> zones = leaderZones.listZones();
    List<String> knownZones =
        metadata.members().stream()
            .filter(member -> member.state() != NodeState.REMOVED)
            .map(member -> member.node().zone())
            .distinct()
            .toList();
    if (!knownZones.containsAll(zones) || Set.copyOf(zones).size() < zones.size()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "%s must be '%s' or distinct zones of %s, separated by ',' or '+'; got '%.200s'"
              .formatted(KEY, NONE_TEXT, knownZones, value));
    }
    return metadata.withPlacementSetting(
        KEY, zones.isEmpty() ? NONE_TEXT : leaderZones.formatTiers());
  }

  List<String> listZones() {
    return tiers.stream().flatMap(List::stream).toList();
  }

  /** Returns 0 for the most preferred zone. All unlisted zones share the last rank. */
  public int getRank(String zone) {
    int rank = 0;
    while (rank < tiers.size() && !tiers.get(rank).contains(zone)) {
      rank++;
    }
    return rank;
  }

  private String formatTiers() {
    return tiers.stream().map(tier -> String.join("+", tier)).collect(Collectors.joining(","));
  }
}
