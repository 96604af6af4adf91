package io.twofold.topology.identity;

import io.twofold.model.ShardId;
import io.twofold.raft.RollbackCheck;
import io.twofold.raft.RollbackCheck.StoredReplica;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.health.Heartbeat;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects outdated replicas that no other voter can contradict: all former voters of a shard that
 * has moved, and a shard's only replica. See {@link RollbackCheck}. Thread-safe.
 */
public final class RollbackDetector {
  /** Exceeds the time that a running member needs to dial this node again, which is 1.6 s. */
  private static final int CONTACT_TIMEOUT_MS = 2_000;

  private final int nodeId;
  private final MetadataSurvey survey;

  private final Supplier<ClusterMetadata> newestMetadata;

  /** Counted in heartbeat intervals, so that a pause does not use up the timeout. */
  private final AtomicLong uptimeMs = new AtomicLong();

  private final AtomicBoolean needsAnswers = new AtomicBoolean();

  public RollbackDetector(
      int nodeId, MetadataSurvey survey, Supplier<ClusterMetadata> newestMetadata) {

    this.nodeId = nodeId;
    this.survey = survey;

    this.newestMetadata = newestMetadata;
  }

  /** Called on the first loop. */
  public void onHeartbeatInterval() {
    uptimeMs.addAndGet(Heartbeat.INTERVAL_MS);
    if (needsAnswers.getAndSet(false)) {
      survey.askSilentNodes(newestMetadata.get());
    }
  }

  /** Returns why the replica of {@code shard} must wait, or null. */
  public @Nullable String findWaitReason(
      ShardId shard, StoredReplica replica, boolean isMetadataCurrent) {
    // An answer is recorded after its contents, so it must be read before them.
    boolean hasAwaitedContact = survey.hasPeerAwaitedContact() || !isAwaitingContact();
    Set<Integer> answeredIds = survey.listAnsweredNodeIds();
    ClusterMetadata metadata = newestMetadata.get();
    List<NodeConfig> silentNodes =
        survey.listKnownNodes(metadata).stream()
            .filter(node -> node.id() != nodeId && !answeredIds.contains(node.id()))
            .toList();
    String reason = null;
    if (!replica.isProvenIntact()) {
      reason = findMoveReason(shard, metadata, isMetadataCurrent, silentNodes);
      if (reason == null && !isMetadataCurrent && !hasAwaitedContact) {
        reason = "listening for members that this data directory does not know";
      }
    }
    if (reason == null && replica.isOnlyVoter()) {
      reason = findSilenceReason(replica, metadata, isMetadataCurrent, silentNodes);
    }
    if (reason != null) {
      needsAnswers.set(true);
    }
    return reason;
  }

  /** Excludes that a quorum of the shard is on nodes that this one has not heard from. */
  private @Nullable String findMoveReason(
      ShardId shard,
      ClusterMetadata metadata,
      boolean isMetadataCurrent,
      List<NodeConfig> silentNodes) {
    if (metadata.hasMovedFrom(shard, nodeId)) {
      return "the shard has moved to nodes " + metadata.getReplicas(shard);
    }
    if (isMetadataCurrent) {
      return null;
    }
    List<Integer> candidateIds =
        silentNodes.stream()
            .filter(node -> node.canHold(shard.role()))
            .map(NodeConfig::id)
            .toList();
    return candidateIds.size() > metadata.getMinReplicaCount() / 2
        ? MetadataSurvey.describeSilence(candidateIds)
        : null;
  }

  /**
   * Awaits the nodes that may have recorded later positions. Metadata that is not current may be as
   * old as the disk, and so excludes none. With a sync marker only a run on another host can be
   * newer, so silent nodes merely delay.
   */
  private @Nullable String findSilenceReason(
      StoredReplica replica,
      ClusterMetadata metadata,
      boolean isMetadataCurrent,
      List<NodeConfig> silentNodes) {
    List<Integer> awaitedIds =
        silentNodes.stream()
            .map(NodeConfig::id)
            .filter(id -> !isMetadataCurrent || metadata.holdsReplica(id))
            .toList();
    return awaitedIds.isEmpty() || (replica.isProvenIntact() && !isAwaitingContact())
        ? null
        : "waiting for nodes %s to confirm that this disk has lost nothing".formatted(awaitedIds);
  }

  public boolean isAwaitingContact() {
    return uptimeMs.get() < CONTACT_TIMEOUT_MS;
  }
}
