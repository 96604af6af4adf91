package io.twofold.localcluster;

import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterStatus;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Finds what keeps a starting cluster from serving until an operator acts. */
final class StartDiagnosis {
  /** An empty directory is refused too, but only until it has taken the cluster's founding id. */
  private static final Pattern PERMANENT_WARNING =
      Pattern.compile(
          "shard is lost|checkpoint is lost|has another history|`twofold cluster found`"
              + "|'upgrade-id'|: refused (?!.*founding id is none there)");

  private List<String> previousWarnings = List.of();

  /** Returns such a warning if the previous call saw it too. */
  Optional<String> findPermanentWarning(List<String> grpcAddresses) {
    List<String> warnings = fetchWarnings(grpcAddresses);
    Optional<String> found =
        warnings.stream()
            .filter(PERMANENT_WARNING.asPredicate())
            .filter(previousWarnings::contains)
            .findFirst();
    previousWarnings = warnings;
    return found;
  }

  /**
   * Returns the view of the first node of a founded cluster. Without one it is the first node's,
   * which alone knows whether a founding is requested.
   */
  private static ClusterStatus fetchStatus(List<String> grpcAddresses) {
    List<ClusterStatus> statuses = new ArrayList<>();
    for (String address : grpcAddresses) {
      try (TwofoldClient client = TwofoldClient.connect(List.of(address))) {
        statuses.add(client.await(client.getStatus()));
      }
      if (statuses.getLast().clusterVersion() > 0) {
        return statuses.getLast();
      }
    }
    return statuses.getFirst();
  }

  private static List<String> fetchWarnings(List<String> grpcAddresses) {
    ClusterStatus status;
    try {
      status = fetchStatus(grpcAddresses);
    } catch (TwofoldException _) {
      return List.of();
    }
    List<String> warnings = new ArrayList<>();
    // A node that is still starting may resolve any warning.
    if (status.nodes().stream().allMatch(node -> node.version() != null)) {
      status
          .nodes()
          .forEach(
              node -> node.warnings().forEach(text -> warnings.add(node.name() + ": " + text)));
      status
          .shards()
          .forEach(
              shard -> shard.warnings().forEach(text -> warnings.add(shard.shard() + ": " + text)));
    }
    return warnings;
  }
}
