package io.twofold.topology.identity;

import static java.util.Objects.requireNonNullElseGet;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import io.twofold.runtime.VersionRange;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ClusterState;
import io.twofold.topology.metadata.RequiredVersion;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.migration.LegacyUpgrade;
import io.twofold.topology.recovery.Epoch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node its cluster identity and presents it to the peers (R20, R21). Runs on the first
 * loop; its getters are thread-safe.
 *
 * <p>The first node founds the cluster if it holds a {@link BootstrapRequest} and every founder is
 * as empty as itself, or restored from the same backup. Every other directory takes its cluster
 * identity from the peers. A cluster identity is presented only once it is durable.
 */
public final class NodeIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);

  private static final Logger logger = LoggerFactory.getLogger(NodeIdentity.class);
  private static final String RELEASE_KEY = "release";

  /** A handshake is all that reaches a removed node whose certificate is revoked. */
  private static final String REMOVED_NODES_KEY = "removed_nodes";

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ClusterConfig config;
  private final SharedSettings sharedSettings;
  private final PeerDirectory peers;
  private final ClusterIdentityFile file;
  private final Executor worker;
  private final Map<String, String> attributes;
  private final LegacyUpgrade legacyUpgrade;
  private final RestoreIds restoreIds;

  /** Used if this process founds the cluster, or gives a legacy cluster its id. */
  private final String drawnFoundingId;

  private final boolean isOriginalDirectory;

  private boolean isWorkerBusy;
  private boolean isPresenting;
  private RestartIdentity restartIdentity = new RestartIdentity(0, null, Map.of());

  private volatile boolean isRemoved;
  private volatile ClusterIdentity clusterIdentity;
  private volatile boolean hasBootstrapRequest;
  private volatile @Nullable String diskFailure;

  private interface DiskTask {
    void run() throws IOException;
  }

  public NodeIdentity(
      NodeRuntime runtime,
      ClusterConfig config,
      SharedSettings sharedSettings,
      PeerDirectory peers,
      @Nullable ClusterMetadata storedMetadata)
      throws IOException {
    this.runtime = runtime;
    this.config = config;
    this.sharedSettings = sharedSettings;
    this.peers = peers;
    loop = runtime.loops().getFirst();
    file =
        new ClusterIdentityFile(
            runtime.disk(),
            config,
            sharedSettings,
            runtime.nodeId(),
            runtime.getSupportedVersions());
    worker = runtime.createWorker("lineage", 1);
    attributes = new ConcurrentSkipListMap<>(sharedSettings.getFileValues(config.settings()));
    attributes.put(RELEASE_KEY, ProductVersions.RELEASE);
    attributes.put(
        PeerIdentity.MAX_VERSION_KEY, Integer.toString(runtime.getSupportedVersions().max()));
    drawnFoundingId = new UUID(loop.random().nextLong(), loop.random().nextLong()).toString();
    clusterIdentity = file.open(storedMetadata);
    isOriginalDirectory = new BootstrapRequest(runtime.disk()).isOriginalAt(loop.wallClockMs());
    legacyUpgrade = new LegacyUpgrade(runtime, config, storedMetadata);
    attributes.putAll(legacyUpgrade.readAttributes(clusterIdentity));
    restoreIds = new RestoreIds(runtime.disk());
    attributes.putAll(restoreIds.readAttributes());
  }

  /** Called once all stored attributes are set, since a peer sees only those of its handshake. */
  public void startPresenting() {
    isPresenting = true;
    presentIdentity();
  }

  /**
   * Adds to the handshake, for as long as the recovery epoch has the id {@code rootId}.
   *
   * @param requirement null before the first restart epoch
   */
  public void presentRestartEpoch(
      long rootId, @Nullable String requirement, Map<String, String> epochAttributes) {
    RestartIdentity next = new RestartIdentity(rootId, requirement, epochAttributes);
    if (!next.equals(restartIdentity)) {
      restartIdentity = next;
      presentIdentity();
    }
  }

  private void presentIdentity() {
    if (isPresenting) {
      PeerIdentity own = clusterIdentity.toIdentity(attributes);
      runtime.setIdentity(
          restartIdentity.rootId() == getEpoch().id() ? restartIdentity.addTo(own) : own);
    }
  }

  /** Restart epochs separate the nodes of one cluster, so the cluster identity ignores them. */
  private Map<Integer, PeerIdentity> getPeerIdentities() {
    Map<Integer, PeerIdentity> identities = new TreeMap<>(runtime.getPeerIdentities());
    identities.replaceAll((_, peer) -> RestartIdentity.removeFrom(peer));
    return identities;
  }

  public ClusterIdentity getClusterIdentity() {
    return clusterIdentity;
  }

  /**
   * Returns whether this process started on a directory that has just been prepared, and is no
   * copy.
   */
  public boolean isOriginalDirectory() {
    return isOriginalDirectory;
  }

  public Epoch getEpoch() {
    return clusterIdentity.epoch();
  }

  /**
   * Returns the earliest epoch after this node's that a trusted peer presents, unless one expels
   * this node.
   */
  public Optional<Epoch> findLaterEpoch(IntPredicate isTrusted) {
    return streamLaterEpochs(isTrusted)
        .min(Comparator.comparingLong(Epoch::number))
        .filter(_ -> clusterIdentity.hasFoundingId() && !isExpelled());
  }

  /** Starts to store {@code epoch}. The caller repeats this until {@link #getEpoch} returns it. */
  public void storeEpoch(Epoch epoch) {
    ClusterIdentity next = clusterIdentity.withEpoch(epoch);
    runOnWorker(() -> store(next));
  }

  public boolean isStoring() {
    return isWorkerBusy;
  }

  /** Returns whether a node has last presented this node's cluster identity. */
  public boolean matchesPeer(int nodeId) {
    return findMatchingPeer(nodeId).isPresent();
  }

  /** Returns what a node has last presented, if that has this node's cluster identity. */
  Optional<PeerIdentity> findMatchingPeer(int nodeId) {
    return findIdentity(nodeId).filter(clusterIdentity.toIdentity(Map.of())::matches);
  }

  private boolean isExpelled() {
    return streamLaterEpochs(nodeId -> !getEpoch().expelledIds().contains(nodeId))
            .anyMatch(epoch -> epoch.expelledIds().contains(runtime.nodeId()))
        || isEpochSuperseded(clusterIdentity, runtime.nodeId());
  }

  /** A driver that fails may be the only holder of its epoch, and be expelled by another one. */
  private boolean isEpochSuperseded(ClusterIdentity identity, int nodeId) {
    return identity.epoch().number() > 0
        && getPeerIdentities().entrySet().stream()
            .anyMatch(
                peer ->
                    !identity.epoch().expelledIds().contains(peer.getKey())
                        && identity.isEpochSupersededBy(peer.getValue(), nodeId));
  }

  private Stream<Epoch> streamLaterEpochs(IntPredicate isTrusted) {
    ClusterIdentity own = clusterIdentity;
    return getPeerIdentities().entrySet().stream()
        .flatMap(
            peer ->
                own
                    .findLaterEpoch(peer.getValue())
                    .filter(_ -> isTrusted.test(peer.getKey()))
                    .filter(
                        _ ->
                            !isEpochSuperseded(
                                own.parsePeerClusterIdentity(peer.getValue()), peer.getKey()))
                    .stream());
  }

  /** Presents the nodes that {@code metadata} shows as removed, and learns whether this one is. */
  public void exchangeRemovedNodes(ClusterMetadata metadata) {
    if (isExpelled()) {
      isRemoved = true;
    }
    List<Integer> removedIds = metadata.listRemovedNodeIds();
    if (!removedIds.isEmpty()) {
      presentAttribute(
          REMOVED_NODES_KEY,
          removedIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
    getPeerIdentities()
        .forEach(
            (peerId, peer) -> {
              if (isRemovedBy(peer)
                  && !removedIds.contains(peerId)
                  && (clusterIdentity.toIdentity(Map.of()).matches(peer)
                      || (!clusterIdentity.hasFoundingId()
                          && clusterIdentity.findAdoptable(peer).isPresent()))) {
                if (!isRemoved) {
                  LOG.warn("This node was removed from the cluster, and cannot rejoin; stop it");
                }
                isRemoved = true;
              }
            });
  }

  /**
   * Returns whether a peer of the same or an adoptable cluster identity has presented this node as
   * removed.
   */
  public boolean isRemoved() {
    return isRemoved;
  }

  private boolean isRemovedBy(PeerIdentity peer) {
    return listsAsRemoved(peer, runtime.nodeId());
  }

  private static boolean listsAsRemoved(PeerIdentity peer, int nodeId) {
    String listedIds = peer.attributes().get(REMOVED_NODES_KEY);
    return listedIds != null && List.of(listedIds.split(",")).contains(Integer.toString(nodeId));
  }

  void presentAttribute(String key, String value) {
    if (!value.equals(attributes.put(key, value))) {
      presentIdentity();
    }
  }

  /** Takes the next step toward the cluster identity of the cluster, if there is one to take. */
  public void advanceClusterIdentity(ClusterState state) {
    if (clusterIdentity.isUnconfirmed()) {
      legacyUpgrade
          .tryConfirm(clusterIdentity, attributes)
          .ifPresent(confirmed -> runOnWorker(() -> store(confirmed)));
    } else if (state.hasFoundingId()) {
      ClusterIdentity recorded =
          clusterIdentity
              .withFounding(state.foundingId(), state.clusterVersion())
              .withRequiredVersion(
                  Math.max(RequiredVersion.getValue(state), findPeerRequiredVersion()));
      Invariants.check(
          !clusterIdentity.hasFoundingId()
              || clusterIdentity.foundingId().equals(state.foundingId()),
          "the metadata has this node's founding id");
      if (!recorded.equals(clusterIdentity)) {
        runOnWorker(() -> store(recorded));
      }
    } else if (!clusterIdentity.hasFoundingId()) {
      List<ClusterIdentity> offers = listOffers();
      if (!offers.isEmpty()) {
        // A removed node neither rejoins nor bootstraps a second cluster.
        if (!isExpelled()
            && getPeerIdentities().values().stream()
                .noneMatch(
                    peer -> isRemovedBy(peer) && clusterIdentity.findAdoptable(peer).isPresent())) {
          chooseClusterIdentity(offers)
              .filter(chosen -> getVersionRange().contains(chosen.requiredVersion()))
              .ifPresent(this::adoptClusterIdentity);
        }
      } else if (!clusterIdentity.isFounded()
          && runtime.nodeId() == config.nodes().getFirst().id()) {
        foundIfRequested();
      }
    }
  }

  private List<ClusterIdentity> listOffers() {
    return getPeerIdentities().entrySet().stream()
        .flatMap(
            peer ->
                clusterIdentity
                    .findAdoptable(peer.getValue())
                    .filter(offer -> !isEpochSuperseded(offer, peer.getKey()))
                    .stream())
        .filter(offer -> !isFromAnotherRestore(offer))
        .toList();
  }

  /** A founding awaits all founders, so one that it has not seen was restored separately. */
  private boolean isFromAnotherRestore(ClusterIdentity offer) {
    return config.getFoundingNodes().stream().anyMatch(node -> node.id() == runtime.nodeId())
        && listMembers(offer).stream()
            .anyMatch(member -> RestoreIds.isFoundedWithout(member, attributes));
  }

  private List<PeerIdentity> listMembers(ClusterIdentity offer) {
    return getPeerIdentities().values().stream()
        .filter(
            peer ->
                clusterIdentity
                    .findAdoptable(peer)
                    .filter(other -> other.foundingId().equals(offer.foundingId()))
                    .isPresent())
        .toList();
  }

  private void adoptClusterIdentity(ClusterIdentity offer) {
    List<PeerIdentity> members = listMembers(offer);
    runOnWorker(
        () -> {
          attributes.putAll(restoreIds.copyFounders(members));
          store(offer);
        });
  }

  private VersionRange getVersionRange() {
    return new VersionRange(
        clusterIdentity.requiredVersion(), runtime.getSupportedVersions().max());
  }

  /** An old disk learns of a finalization from its peers, even while the metadata has no leader. */
  private int findPeerRequiredVersion() {
    return getPeerIdentities().values().stream()
        .filter(
            peer ->
                peer.getVersionRange().min() > clusterIdentity.requiredVersion()
                    && peer.matches(clusterIdentity.toIdentity(attributes)))
        .mapToInt(peer -> peer.getVersionRange().min())
        .max()
        .orElse(clusterIdentity.requiredVersion());
  }

  /** Stops a node that was rolled back while a finalization began, and returns whether it did. */
  public boolean haltIfUnsupported(ClusterState state) {
    int requiredVersion = RequiredVersion.getValue(state);
    boolean isUnsupported = requiredVersion > getVersionRange().max();
    if (isUnsupported) {
      String message =
          VersionRefusals.describeRefusal(
              requiredVersion, ProductVersions.RELEASE, getVersionRange());
      loop.execute(
          () -> {
            throw new UncheckedIOException(message, new ClusterIdentityException(message));
          });
    }
    return isUnsupported;
  }

  /**
   * Returns what the metadata shard's leader should record next, which may equal the present state.
   */
  public ClusterState computeNextState(ClusterMetadata metadata) {
    ClusterState state = metadata.state();
    if (clusterIdentity.isUnconfirmed()) {
      return state;
    }
    if (!state.hasFoundingId()) {
      state =
          clusterIdentity.hasFoundingId()
              ? state.withFounding(clusterIdentity.foundingId(), clusterIdentity.requiredVersion())
              : state.withFounding(drawnFoundingId, ProductVersions.LEGACY_CLUSTER);
    }
    PeerIdentity own = clusterIdentity.toIdentity(attributes);
    List<Integer> memberIds = metadata.listCurrentMemberIds();
    List<Map<String, String>> memberAttributes =
        memberIds.stream()
            .flatMap(nodeId -> findIdentity(nodeId).stream())
            .filter(own::matches)
            .map(PeerIdentity::attributes)
            .toList();
    if (clusterIdentity.hasFoundingId() && memberAttributes.size() == memberIds.size()) {
      // Every member has this peer protocol. Later versions need a finalization.
      state =
          state.withFounding(
              state.foundingId(), Math.max(state.clusterVersion(), ProductVersions.BASE_CLUSTER));
    }
    return sharedSettings.recordMajorityValues(
        state, memberAttributes.stream().map(Settings::new).toList(), memberIds.size());
  }

  /** Returns the release that a node ran when it last connected, or null if it never has. */
  public @Nullable String findRelease(int nodeId) {
    return findIdentity(nodeId).map(peer -> peer.attributes().get(RELEASE_KEY)).orElse(null);
  }

  /** Returns the highest cluster version of a node's release when it last connected, or 0. */
  public int getMaxClusterVersion(int nodeId) {
    return findIdentity(nodeId)
        .filter(peer -> peer.attributes().containsKey(PeerIdentity.MAX_VERSION_KEY))
        .map(peer -> peer.getVersionRange().max())
        .orElse(0);
  }

  /** Returns why this node has no cluster identity, or why it refuses the peer {@code nodeId}. */
  public Optional<String> findProblem(int nodeId) {
    boolean isSelf = nodeId == runtime.nodeId();
    if (isExpelled()) {
      return Optional.of(
              "stopped: this node was expelled by `cluster recover`. To use its machine again, add it as a new node with an empty data directory")
          .filter(_ -> isSelf);
    }
    if (isSelf && (diskFailure != null || !clusterIdentity.isFounded())) {
      return Optional.of(requireNonNullElseGet(diskFailure, this::describeWait));
    }
    return isSelf && clusterIdentity.isUnconfirmed()
        ? legacyUpgrade.findWaitReason(clusterIdentity, attributes)
        : findIdentity(nodeId).map(this::describeRefusal);
  }

  private @Nullable String describeRefusal(PeerIdentity peer) {
    if (LegacyUpgrade.awaitsConfirmation(clusterIdentity, peer)) {
      return LegacyUpgrade.describePeerWait(clusterIdentity);
    }
    PeerIdentity own = clusterIdentity.toIdentity(attributes);
    VersionRange peerVersions = peer.getVersionRange();
    boolean isSameCluster = peer.requirements().equals(own.requirements());
    if (isSameCluster && peerVersions.min() > getVersionRange().max()) {
      return "refuses this node: "
          + VersionRefusals.describeRefusal(
              peerVersions.min(), ProductVersions.RELEASE, getVersionRange());
    }
    boolean isUnsupported =
        isSameCluster
            ? !peer.matches(own)
            : clusterIdentity.isFounded()
                && clusterIdentity.isJoining(peer)
                && !peerVersions.contains(clusterIdentity.requiredVersion());
    if (isUnsupported) {
      return "refused: "
          + VersionRefusals.describeRefusal(
              clusterIdentity.requiredVersion(),
              peer.attributes().getOrDefault(RELEASE_KEY, "unknown"),
              peerVersions);
    }
    return peer.matches(own) || clusterIdentity.isJoining(peer)
        ? null
        : "refused (release %s): %s"
            .formatted(
                peer.attributes().get(RELEASE_KEY),
                ClusterIdentity.describeDifferences(
                    peer.requirements(),
                    "there",
                    own.requirements(),
                    "on nodes " + List.of(runtime.nodeId())));
  }

  private String describeWait() {
    if (isRemoved) {
      return "stopped: this node was removed from the cluster. Its data directory belongs to none, and cannot rejoin";
    }
    Optional<Integer> unsupportedVersion =
        chooseClusterIdentity(listOffers())
            .map(ClusterIdentity::requiredVersion)
            .filter(version -> !getVersionRange().contains(version));
    if (unsupportedVersion.isPresent()) {
      return "cannot join: "
          + VersionRefusals.describeRefusal(
              unsupportedVersion.get(), ProductVersions.RELEASE, getVersionRange());
    }
    List<Integer> foreignIds = listOfferingNodeIds(this::isFromAnotherRestore);
    if (!foreignIds.isEmpty()) {
      return ("waiting, because the data directories of nodes %s are from another restore of this backup."
              + " If they are left from an earlier one, restore those nodes again. To join their cluster, start this node with an empty directory")
          .formatted(foreignIds);
    }
    if (isEarlierRestore(listOffers())) {
      return ("waiting, because only the data directory of nodes %s has served since a restore of this backup."
              + " If it is left from an earlier restore, restore that node again; otherwise start the other nodes")
          .formatted(listOfferingNodeIds(_ -> true));
    }
    return hasBootstrapRequest
        ? "waiting for nodes %s to found the cluster".formatted(listMissingFounderIds())
        : ("waiting to hear from the cluster, because the data directory belongs to none. If it should hold data,"
            + " check that its volume is mounted. If the disk was replaced and other nodes are lost, see `twofold cluster recover`."
            + " If the cluster is new, run `twofold cluster found` on "
            + config.nodes().getFirst().name());
  }

  private List<Integer> listOfferingNodeIds(Predicate<ClusterIdentity> filter) {
    return getPeerIdentities().entrySet().stream()
        .filter(peer -> clusterIdentity.findAdoptable(peer.getValue()).filter(filter).isPresent())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Optional<PeerIdentity> findIdentity(int nodeId) {
    return nodeId == runtime.nodeId()
        ? Optional.of(clusterIdentity.toIdentity(attributes))
        : Optional.ofNullable(runtime.getPeerIdentities().get(nodeId))
            .map(RestartIdentity::removeFrom);
  }

  /**
   * Chooses the cluster identity of most peers. One peer may run on a foreign directory, so an
   * empty directory follows a single peer only once it has heard every founder that is not expelled
   * or removed.
   */
  private Optional<ClusterIdentity> chooseClusterIdentity(List<ClusterIdentity> offers) {
    boolean hasHeardAll =
        config.getFoundingNodes().stream()
            .map(NodeConfig::id)
            .allMatch(
                nodeId ->
                    findIdentity(nodeId).isPresent()
                        || offers.stream()
                            .allMatch(offer -> offer.epoch().expelledIds().contains(nodeId))
                        || getPeerIdentities().values().stream()
                            .filter(peer -> clusterIdentity.findAdoptable(peer).isPresent())
                            .allMatch(peer -> listsAsRemoved(peer, nodeId)));
    boolean trustsOnePeer =
        (hasHeardAll && !isEarlierRestore(offers)) || clusterIdentity.isFounded();
    int minCount =
        Math.max(
            offers.size() / 2 + 1, trustsOnePeer ? 1 : Math.min(2, config.replicationFactor()));
    return offers.stream()
        .filter(
            offer ->
                offers.stream()
                        .filter(other -> other.foundingId().equals(offer.foundingId()))
                        .count()
                    >= minCount)
        .max(
            Comparator.comparingLong((ClusterIdentity offer) -> offer.epoch().number())
                .thenComparingInt(ClusterIdentity::clusterVersion)
                .thenComparingInt(ClusterIdentity::requiredVersion));
  }

  /**
   * Returns whether a single peer offers this restored directory a cluster that has served, which
   * takes a second node. That peer has missed a repetition of the restore. This needs no {@link
   * RestoreIds}.
   */
  private boolean isEarlierRestore(List<ClusterIdentity> offers) {
    return clusterIdentity.isRestored()
        && config.replicationFactor() > 1
        && offers.size() == 1
        && offers.getFirst().clusterVersion() != ProductVersions.NO_CLUSTER;
  }

  private void foundIfRequested() {
    boolean areFoundersReady = listMissingFounderIds().isEmpty();
    long wallClockMs = loop.wallClockMs();
    int foundingVersion =
        config.getFoundingNodes().stream()
            .mapToInt(node -> getMaxClusterVersion(node.id()))
            .min()
            .orElseThrow();
    List<PeerIdentity> founders =
        config.getFoundingNodes().stream()
            .flatMap(node -> findIdentity(node.id()).stream())
            .toList();
    runOnWorker(
        () -> {
          hasBootstrapRequest = new BootstrapRequest(runtime.disk()).isValidAt(wallClockMs);
          if (hasBootstrapRequest && areFoundersReady) {
            attributes.putAll(restoreIds.recordFounders(founders));
            store(
                clusterIdentity
                    .withFounding(drawnFoundingId, ProductVersions.NO_CLUSTER)
                    .withRequiredVersion(foundingVersion));
          }
        });
  }

  /** Only a peer with the same cluster identity is reachable. */
  private List<Integer> listMissingFounderIds() {
    return config.getFoundingNodes().stream()
        .map(NodeConfig::id)
        .filter(nodeId -> !peers.isReachable(nodeId))
        .toList();
  }

  /** Drops {@code task} while another runs, and reports its failure. The next step repeats it. */
  private void runOnWorker(DiskTask task) {
    if (isWorkerBusy) {
      return;
    }
    isWorkerBusy = true;
    worker.execute(
        () -> {
          try {
            task.run();
            diskFailure = null;
          } catch (IOException e) {
            diskFailure = "cannot store the lineage: " + e.getMessage();
          }
          loop.execute(() -> isWorkerBusy = false);
        });
  }

  private void store(ClusterIdentity next) throws IOException {
    file.write(next);
    loop.execute(
        () -> {
          logger.info(
              "the data directory has founding id {} and cluster version {}",
              next.foundingId(),
              next.clusterVersion());
          clusterIdentity = next;
          presentIdentity();
        });
  }
}
