package io.twofold.topology.restart;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.raft.EpochCut;
import io.twofold.raft.ReplicaStatus;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.MetadataService;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits restart epochs for one term of the metadata shard's leader (R301). Runs on that replica's
 * loop.
 *
 * <p>The stored history is a register: a child is committed only while this node has adopted every
 * stored epoch, so a cluster within its bound never has two children of one parent.
 */
final class EpochCommitter {
  /** Beside the keys of {@link MetadataService}. */
  private static final byte[] KEY = {2};

  private static final int IDLE_POLL_INTERVAL_MS = 20;
  private static final int OFFER_INTERVAL_MS = 10;

  /** Each epoch reconnects all nodes, so it waits this long for shards that are still probing. */
  private static final int MAX_BATCHING_DELAY_MS = 200;

  /** A survey only refuses early what an adoption would revoke, so it need not be the latest. */
  private static final int ANSWER_VALIDITY_MS = 1_000;

  private static final long NO_REQUEST = Long.MIN_VALUE;

  private final ReplicatedStore store;
  private final EventLoop loop;
  private final RestartEpochs epochs;
  private final RestartMember member;
  private final Supplier<ClusterMetadata> metadata;
  private @Nullable Runnable onConfirmed;
  private RestartHistory stored;
  private volatile boolean isCommitting;
  private volatile @Nullable String refusal;
  private boolean hasOfferedToPeers;
  private long firstRequestMs = NO_REQUEST;
  private long surveyStartMs;

  /** {@code onConfirmed} runs once the shard may commit anything else. */
  EpochCommitter(
      ReplicatedStore store,
      RestartEpochs epochs,
      Supplier<ClusterMetadata> metadata,
      Runnable onConfirmed) {
    this.store = store;
    this.loop = store.loop();
    this.epochs = epochs;
    this.member = epochs.getMember();
    this.metadata = metadata;
    this.onConfirmed = onConfirmed;
    this.stored = member.getHistory();
  }

  void start() {
    store.get(
        KEY,
        value -> {
          if (value != null) {
            stored = RestartHistory.decode(new ByteReader(value));
          }
          poll();
        });
  }

  /** Returns whether a new metadata version could reach a node before an epoch with a lower one. */
  boolean blocksMetadataChanges() {
    return isCommitting || isAdoptionPending();
  }

  /** Returns why a requested epoch is not committed, or null. Thread-safe. */
  @Nullable String findRefusal() {
    return refusal;
  }

  private boolean isAdoptionPending() {
    RestartHistory adopted = member.getHistory();
    return stored.rootId() == adopted.rootId() && !adopted.listSuccessorsIn(stored).isEmpty();
  }

  private void poll() {
    if (isAdoptionPending()) {
      offerStoredHistory();
      loop.schedule(OFFER_INTERVAL_MS, this::poll);
      return;
    }
    hasOfferedToPeers = false;
    RestartHistory adopted = member.getHistory();
    Map<ShardId, EpochCut> cuts = epochs.getRequests().listRequestedCuts(adopted);
    if (epochs.findStatus(ShardId.METADATA) instanceof ReplicaStatus.CommittingEpoch committing) {
      if (!adopted.namesStart(ShardId.METADATA, committing.cut())) {
        cuts.put(ShardId.METADATA, committing.cut());
      }
    } else if (onConfirmed != null) {
      onConfirmed.run();
      onConfirmed = null;
    }
    if (trySelectCuts(cuts)) {
      isCommitting = true;
      store.get(new byte[] {MetadataService.KEY}, value -> commitEpoch(adopted, cuts, value));
    } else {
      loop.schedule(IDLE_POLL_INTERVAL_MS, this::poll);
    }
  }

  /** This node disconnects when it adopts, so the peers get the history first. */
  private void offerStoredHistory() {
    for (int nodeId : metadata.get().listCurrentMemberIds()) {
      if (nodeId != loop.nodeId()) {
        loop.send(nodeId, RestartMember.OFFER_ADDRESS, stored);
      }
    }
    if (hasOfferedToPeers) {
      loop.send(loop.nodeId(), RestartMember.OFFER_ADDRESS, stored);
    }
    hasOfferedToPeers = true;
  }

  /** Removes the cuts that a reachable member refutes, and returns whether the rest is due. */
  private boolean trySelectCuts(Map<ShardId, EpochCut> cuts) {
    cuts.keySet().retainAll(metadata.get().placement().keySet());
    refusal = null;
    if (cuts.isEmpty()) {
      firstRequestMs = NO_REQUEST;
      return false;
    }
    PositionSurvey survey = epochs.getSurvey();
    if (firstRequestMs == NO_REQUEST) {
      firstRequestMs = loop.nowMs();
      surveyStartMs = survey.getUptimeMs() - ANSWER_VALIDITY_MS;
    }
    boolean isSurveyed = survey.listAwaitedNodeIds(surveyStartMs, false).isEmpty();
    for (ShardId shard : List.copyOf(cuts.keySet())) {
      String loss =
          shard.equals(ShardId.METADATA)
              ? null
              : survey.findLoss(shard, requireNonNull(cuts.get(shard)).last());
      if (loss != null) {
        refusal = shard + " cannot resume, because " + loss;
        cuts.remove(shard);
      }
    }
    return isSurveyed
        && !cuts.isEmpty()
        && (!epochs.getRequests().areReplicasProbing()
            || loop.nowMs() - firstRequestMs >= MAX_BATCHING_DELAY_MS);
  }

  private void commitEpoch(
      RestartHistory parent, Map<ShardId, EpochCut> cuts, byte @Nullable [] storedMetadata) {
    ClusterMetadata logged =
        storedMetadata == null ? null : ClusterMetadata.decode(new ByteReader(storedMetadata));
    long knownVersion =
        Math.max(metadata.get().version(), epochs.getSurvey().findMetadataVersion());
    firstRequestMs = NO_REQUEST;
    if (logged == null || logged.version() < knownVersion || !parent.equals(member.getHistory())) {
      // This leader is deposed, or its shard is an older copy.
      isCommitting = false;
      loop.schedule(IDLE_POLL_INTERVAL_MS, this::poll);
      return;
    }
    RestartHistory.Head head = parent.getHead();
    RestartEpoch child =
        new RestartEpoch(
            head.number() + 1,
            loop.random().nextLong(),
            head.id(),
            logged.version(),
            logged.catalog().version(),
            cuts);
    RestartHistory next =
        parent.withChild(child, epochs.getSurvey().haveAllMembersAnswered(surveyStartMs));
    store.put(KEY, next.toBytes());
    store.whenDurable(
        () -> {
          stored = next;
          isCommitting = false;
          poll();
        });
  }
}
