package io.twofold.topology.upgrade;

import io.twofold.model.ConstraintRepairs;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ClusterState;
import io.twofold.topology.metadata.MetadataClient;
import io.twofold.topology.metadata.RequiredVersion;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Raises the cluster version in two steps (R76). The operator's request records the required
 * version, with which every node marks its data directory. Once all members have confirmed that,
 * the metadata shard's leader commits the version, whether or not the request still runs.
 */
public final class Finalizer {
  private final EventLoop loop;
  private final MetadataClient client;
  private final VersionSurvey survey;
  private boolean isCommitting;

  public Finalizer(NodeRuntime runtime, NodeIdentity identity, MetadataClient client) {
    this.loop = runtime.loops().getFirst();
    this.client = client;
    this.survey =
        new VersionSurvey(
            loop,
            () ->
                new VersionReport(
                    runtime.getSupportedVersions().max(),
                    identity.getClusterIdentity().requiredVersion(),
                    identity.getClusterIdentity().clusterVersion()));
  }

  /**
   * Completes once every member uses the version of its release. Fails with INVALID, and changes
   * nothing, if a member does not answer or runs an earlier release. Thread-safe.
   *
   * @param applyChange applies an update of the metadata on behalf of the request
   */
  public CompletableFuture<?> finalizeUpgrade(
      Function<UnaryOperator<ClusterMetadata>, CompletableFuture<ClusterMetadata>> applyChange) {
    return client
        .fetchMetadata()
        .thenComposeAsync(this::chooseVersion, loop)
        .thenCompose(
            version -> applyChange.apply(current -> RequiredVersion.raiseValue(current, version)))
        .thenComposeAsync(this::awaitActivation, loop);
  }

  private CompletableFuture<Integer> chooseVersion(ClusterMetadata metadata) {
    int requiredVersion = RequiredVersion.getValue(metadata.state());
    return survey
        .collectReports(metadata.listCurrentMemberIds(), _ -> true)
        .thenApply(
            reports -> {
              int version =
                  reports.values().stream()
                      .mapToInt(VersionReport::maxVersion)
                      .max()
                      .orElse(requiredVersion);
              if (version > requiredVersion) {
                requireSupport(metadata, reports, version);
              }
              return version;
            });
  }

  private static void requireSupport(
      ClusterMetadata metadata, Map<Integer, VersionReport> reports, int version) {
    FeatureGate.requireEnabled(Feature.ROLLING_UPGRADE, metadata.state().clusterVersion());
    String names =
        formatMembers(
            metadata,
            nodeId -> {
              VersionReport report = reports.get(nodeId);
              return report == null || report.maxVersion() < version;
            });
    if (!names.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.UNAVAILABLE,
          "cannot finalize cluster version %d, because its release is not running on %s. Start it there, or use `twofold cluster remove`"
              .formatted(version, names));
    }
  }

  private CompletableFuture<?> awaitActivation(ClusterMetadata metadata) {
    int version = RequiredVersion.getValue(metadata.state());
    return survey
        .collectReports(
            metadata.listCurrentMemberIds(), report -> report.clusterVersion() >= version)
        .thenAccept(
            reports -> {
              String names = formatMembers(metadata, nodeId -> !reports.containsKey(nodeId));
              if (!names.isEmpty()) {
                throw TwofoldException.unavailable(
                    "cluster version %d is required, but not yet confirmed by %s. See `twofold status`"
                        .formatted(version, names));
              }
            });
  }

  /** Takes the second step if one is due. The metadata shard's leader calls this periodically. */
  public void commitIfConfirmed(ClusterMetadata known) {
    int version = RequiredVersion.getValue(known.state());
    if (isCommitting || version == known.state().clusterVersion()) {
      return;
    }
    isCommitting = true;
    var _ =
        survey
            .collectReports(
                known.listCurrentMemberIds(), report -> report.requiredVersion() >= version)
            .thenCompose(
                reports ->
                    client.update(current -> commitVersion(current, version, reports.keySet())))
            .whenCompleteAsync((_, _) -> isCommitting = false, loop);
  }

  /** A member that was added during the survey has not confirmed, and needs another survey. */
  private static ClusterMetadata commitVersion(
      ClusterMetadata metadata, int version, Set<Integer> confirmedIds) {
    ClusterState state = metadata.state();
    if (version <= state.clusterVersion()
        || !confirmedIds.containsAll(metadata.listCurrentMemberIds())) {
      return metadata;
    }
    ClusterMetadata raised = metadata.withState(state.withFounding(state.foundingId(), version));
    return Feature.CONSTRAINT_REVALIDATION.isEnabledAt(version)
            && !Feature.CONSTRAINT_REVALIDATION.isEnabledAt(state.clusterVersion())
        ? raised.withCatalog(ConstraintRepairs.markEarlierAcceptances(metadata.catalog()))
        // The indexes take the sort types of the new version.
        : raised.withCatalog(metadata.catalog());
  }

  private static String formatMembers(ClusterMetadata metadata, IntPredicate isSelected) {
    return metadata.members().stream()
        .filter(member -> member.state() != NodeState.REMOVED && isSelected.test(member.id()))
        .map(member -> member.node().name())
        .collect(Collectors.joining(", "));
  }
}
