package io.twofold.topology.restart;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.model.ShardId;
import io.twofold.raft.EpochCut;
import io.twofold.raft.LogPosition;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.topology.health.LeaderDirectory;
import io.twofold.topology.identity.NodeIdentity;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.recovery.RecoverableReplicas;
import io.twofold.topology.recovery.ReplicaReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in restart epochs. It adopts those whose cuts cover all that it knows (R303), and
 * revokes the others (R304). Runs on the first loop; its queries are thread-safe.
 *
 * <p>The last epoch is a requirement of the handshake. A node in a revoked epoch has its replicas
 * suspended, and presents the epoch of the other nodes, so that an operator's recovery reaches all.
 */
public final class RestartMember {
  static final int OFFER_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 14;

  private static final Logger logger = LoggerFactory.getLogger(RestartMember.class);
  private static final String HISTORY_KEY = "restart_epochs";

  /** Present only in a revoked epoch. Its value is that of the requirement. */
  private static final String REVOKED_KEY = "revoked_beside";

  private record ParsedHistory(String text, RestartHistory history) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final NodeIdentity identity;
  private final LeaderDirectory leaders;
  private final Supplier<ClusterMetadata> metadata;
  private final RestartHistoryFile file;
  private final Executor worker;
  private final Counter adoptionCounter;
  private final Counter revocationCounter;
  private final Map<Integer, ParsedHistory> parsedByNodeId = new HashMap<>();
  private volatile RestartHistory history;
  private RestartHistory storedHistory;
  private @Nullable RecoverableReplicas replicas;
  private IntPredicate isTrusted = _ -> false;
  private Runnable onRevoked = () -> {};
  private boolean isAdopting;
  private boolean isStoring;
  private boolean hasLoggedDiskFailure;

  public RestartMember(
      NodeRuntime runtime,
      NodeIdentity identity,
      LeaderDirectory leaders,
      Supplier<ClusterMetadata> metadata)
      throws IOException {
    this.runtime = runtime;
    this.loop = runtime.loops().getFirst();
    this.identity = identity;
    this.leaders = leaders;
    this.metadata = metadata;
    file = new RestartHistoryFile(runtime.disk());
    worker = runtime.createWorker("restart-epochs", 1);
    adoptionCounter = Counter.builder("twofold.restart.epochs.adopted").register(runtime.meters());
    revocationCounter =
        Counter.builder("twofold.restart.epochs.revoked").register(runtime.meters());
    history = file.read(identity.getEpoch().id());
    storedHistory = history;
    presentHistory();
  }

  /** {@code revocationHandler} must suspend the replicas. */
  public void start(
      RecoverableReplicas localReplicas, IntPredicate isTrustedNode, Runnable revocationHandler) {
    replicas = localReplicas;
    isTrusted = isTrustedNode;
    onRevoked = revocationHandler;
    loop.register(
        OFFER_ADDRESS,
        (nodeId, reader) -> {
          if (isTrusted.test(nodeId)) {
            adoptSuccessors(RestartHistory.decode(reader));
          }
        });
  }

  /** Returns the proof that this node's epoch lacks a commit. */
  public Optional<Revocation> findRevocation() {
    return getHistory().findOwnRevocation();
  }

  /** Returns why this node serves nothing, for its status. */
  public Optional<String> findWarning() {
    return findRevocation()
        .map(
            revocation ->
                "stopped: "
                    + revocation.reason()
                    + ". Keep that data directory. Restart the stopped nodes on their current disks, restore a backup, or run `twofold cluster recover --salvage`");
  }

  /** Returns whether a peer has presented a revoked epoch, and so may have another history. */
  public boolean isPeerRevoked(int nodeId) {
    PeerIdentity peer = runtime.getPeerIdentities().get(nodeId);
    return peer != null && peer.attributes().containsKey(REVOKED_KEY);
  }

  public @Nullable EpochCut findLatestCut(ShardId shard) {
    return getHistory().findLatestCut(shard);
  }

  /**
   * Revokes an epoch if most of {@code logEnds}, which are those of all voters, have entries that
   * it gave up. No single replica knows those to be committed, but only a minority of old disks can
   * hide an entry from a cut (R304).
   */
  public void compareLogsWithCuts(ShardId shard, List<LogPosition> logEnds) {
    for (RestartEpoch epoch : getHistory().epochs()) {
      List<LogPosition> lostEnds =
          logEnds.stream().filter(last -> epoch.hasGivenUp(shard, last)).toList();
      if (2 * lostEnds.size() > logEnds.size()) {
        String reason =
            KnownPositions.describeLoss(
                shard,
                requireNonNull(epoch.cuts().get(shard)).last(),
                loop.nodeId(),
                Collections.min(lostEnds));
        loop.execute(
            () -> {
              if (findRevocation().isEmpty()) {
                addRevocation(new Revocation(epoch.id(), loop.nodeId(), reason));
              }
            });
      }
    }
  }

  /** An operator's recovery has compared all logs, so it begins an empty history. */
  RestartHistory getHistory() {
    RestartHistory current = history;
    long rootId = identity.getEpoch().id();
    return current.rootId() == rootId ? current : RestartHistory.createEmpty(rootId);
  }

  KnownPositions collectPositions(List<ReplicaReport> reports) {
    return KnownPositions.collect(reports, metadata.get(), leaders, getHistory());
  }

  public void onHeartbeatInterval() {
    if (isAdopting) {
      return;
    }
    Map<Integer, RestartHistory> peerHistories = listPeerHistories();
    peerHistories.forEach(
        (nodeId, other) -> {
          if (findRevocation().isEmpty()) {
            getHistory().findRefutationIn(other, nodeId).ifPresent(this::addRevocation);
          }
        });
    if (findRevocation().isPresent()) {
      presentHistory();
    }
    if (!history.equals(storedHistory) && !isStoring) {
      storeHistory(history, _ -> {});
    }
    peerHistories.values().forEach(this::adoptSuccessors);
  }

  private Map<Integer, RestartHistory> listPeerHistories() {
    Map<Integer, RestartHistory> histories = new TreeMap<>();
    runtime
        .getPeerIdentities()
        .forEach(
            (nodeId, peer) -> {
              String text = peer.attributes().get(HISTORY_KEY);
              if (text != null && isTrusted.test(nodeId) && identity.matchesPeer(nodeId)) {
                ParsedHistory parsed = parsedByNodeId.get(nodeId);
                if (parsed == null || !parsed.text.equals(text)) {
                  parsed = new ParsedHistory(text, RestartHistory.parseText(text));
                  parsedByNodeId.put(nodeId, parsed);
                }
                histories.put(nodeId, parsed.history);
              }
            });
    return histories;
  }

  /**
   * Disconnects all peers first, since a message of the old epoch could carry a position that the
   * check has missed. The second pass over the loops covers what they have sent to each other.
   */
  private void adoptSuccessors(RestartHistory offered) {
    if (isAdopting
        || isStoring
        || offered.rootId() != getHistory().rootId()
        || findRevocation().isPresent()
        || listUnrevokedSuccessors(offered).isEmpty()) {
      return;
    }
    isAdopting = true;
    logger.info("disconnecting until the replicas have been compared with a new restart epoch");
    identity.presentRestartEpoch(
        offered.rootId(),
        "being adopted by node " + loop.nodeId(),
        Map.of(HISTORY_KEY, getHistory().toText()));
    var _ =
        drainLoops()
            .thenCompose(_ -> drainLoops())
            .thenComposeAsync(_ -> requireNonNull(replicas).describeReplicas(), loop)
            // Outside the future, which would swallow an exception.
            .thenAccept(reports -> loop.execute(() -> checkSuccessors(offered, reports)));
  }

  private List<RestartEpoch> listUnrevokedSuccessors(RestartHistory offered) {
    List<RestartEpoch> successors = getHistory().listSuccessorsIn(offered);
    Collection<RestartHistory> others =
        successors.isEmpty() ? List.of() : listPeerHistories().values();
    return successors.stream()
        .takeWhile(
            epoch -> others.stream().allMatch(other -> other.findRevocation(epoch).isEmpty()))
        .toList();
  }

  private CompletableFuture<?> drainLoops() {
    return CompletableFuture.allOf(
        Stream.concat(runtime.loops().stream(), runtime.followerLoops().stream())
            .map(drained -> CompletableFuture.runAsync(() -> {}, drained))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void checkSuccessors(RestartHistory offered, List<ReplicaReport> reports) {
    KnownPositions known = collectPositions(reports);
    RestartEpoch accepted = null;
    for (RestartEpoch epoch : listUnrevokedSuccessors(offered)) {
      Optional<String> loss =
          known.findLoss(epoch, loop.nodeId()).or(() -> findLostElection(epoch, reports));
      if (loss.isPresent()) {
        addRevocation(new Revocation(epoch.id(), loop.nodeId(), loss.get()));
        break;
      }
      accepted = epoch;
    }
    if (accepted == null || offered.rootId() != getHistory().rootId()) {
      finishAdoption();
      return;
    }
    RestartHistory next = getHistory().withEpochsOf(offered, accepted);
    storeHistory(
        next,
        isStored -> {
          if (isStored) {
            // A revocation may have arrived during the write.
            history = getHistory().withEpochsOf(offered, next.epochs().getLast());
            logger.info(
                "adopted restart epoch {}, in which {} resume",
                next.getHead().number(),
                next.epochs().getLast().cuts().keySet());
            adoptionCounter.increment();
            requireNonNull(replicas).onRestartEpochAdopted();
          }
          finishAdoption();
        });
  }

  /**
   * An entry may be uncommitted, but its term shows an election that most voters have forgotten.
   */
  private Optional<String> findLostElection(RestartEpoch epoch, List<ReplicaReport> reports) {
    for (ReplicaReport report : reports) {
      EpochCut cut = epoch.cuts().get(report.shard());
      long term = report.log().last().term();
      if (cut != null && term > cut.term() && !report.shard().equals(ShardId.METADATA)) {
        return Optional.of(
            KnownPositions.describeLoss(
                report.shard(), "term " + cut.term(), loop.nodeId(), "term " + term));
      }
    }
    return Optional.empty();
  }

  private void finishAdoption() {
    isAdopting = false;
    presentHistory();
  }

  private void addRevocation(Revocation revocation) {
    logger.warn("a restart epoch is revoked, because {}", revocation.reason());
    history = getHistory().withRevocation(revocation);
    revocationCounter.increment();
    if (findRevocation().isPresent()) {
      onRevoked.run();
    }
  }

  private void storeHistory(RestartHistory next, Consumer<Boolean> onEnded) {
    isStoring = true;
    worker.execute(
        () -> {
          boolean isStored = tryWriteFile(next);
          loop.execute(
              () -> {
                isStoring = false;
                if (isStored) {
                  storedHistory = next;
                }
                onEnded.accept(isStored);
              });
        });
  }

  private boolean tryWriteFile(RestartHistory next) {
    try {
      file.write(next);
      hasLoggedDiskFailure = false;
      return true;
    } catch (IOException e) {
      if (!hasLoggedDiskFailure) {
        logger.warn("cannot store the restart epoch, and retries: {}", e.getMessage());
      }
      hasLoggedDiskFailure = true;
      return false;
    }
  }

  private void presentHistory() {
    RestartHistory current = getHistory();
    boolean isRevoked = current.findOwnRevocation().isPresent();
    RestartHistory.Head head = isRevoked ? findHeadOfOtherNodes(current) : current.getHead();
    Map<String, String> attributes = new TreeMap<>();
    if (!current.epochs().isEmpty() || !current.revocations().isEmpty()) {
      attributes.put(HISTORY_KEY, current.toText());
    }
    if (isRevoked) {
      attributes.put(REVOKED_KEY, head.toText());
    }
    identity.presentRestartEpoch(
        current.rootId(), head.number() == 0 ? null : head.toText(), attributes);
  }

  /** Revoked nodes agree on the result, because each considers what the others present. */
  private RestartHistory.Head findHeadOfOtherNodes(RestartHistory revoked) {
    List<RestartHistory.Head> heads = new ArrayList<>(List.of(revoked.findUnrevokedHead()));
    listPeerHistories()
        .forEach(
            (nodeId, other) -> {
              String presented =
                  requireNonNull(runtime.getPeerIdentities().get(nodeId))
                      .attributes()
                      .get(REVOKED_KEY);
              if (presented != null) {
                heads.add(RestartHistory.Head.parseText(presented));
              } else if (other.findRefutationIn(revoked, nodeId).isEmpty()) {
                heads.add(other.getHead());
              }
            });
    return Collections.max(
        heads,
        Comparator.comparingLong(RestartHistory.Head::number)
            .thenComparingLong(RestartHistory.Head::id));
  }
}
