package io.twofold.topology;

import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ErrorCode;
import io.twofold.model.NodeState;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.health.PeerDirectory;
import io.twofold.topology.identity.ClusterIdentity;
import io.twofold.topology.metadata.ChangeLog;
import io.twofold.topology.metadata.ChangeSubject;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.ColdSettings;
import io.twofold.topology.metadata.SharedSettings;
import io.twofold.topology.metadata.TokenInvalidator;
import io.twofold.topology.metadata.UnusedIdTimes;
import io.twofold.topology.placement.LeaderZones;
import io.twofold.topology.placement.MemberChanges;
import io.twofold.topology.placement.ReplicaCount;
import io.twofold.topology.recovery.RecoveryDriver;
import io.twofold.topology.split.SplitRequests;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies each administrative change at most once, and never after a later change to the same
 * subject, however long a copy of it was delayed (R24). Public methods are thread-safe.
 */
public final class Administration {
  /** One subject for all nodes, because whether one may leave depends on the others. */
  private static final String NODES = "the set of nodes";

  private static final int TOKEN_FETCH_TIMEOUT_MS = 1_000;

  private final EventLoop loop;
  private final Topology topology;
  private final PeerDirectory peers;
  private final RecoveryDriver recoveryDriver;
  private final SharedSettings sharedSettings;
  private final SplitRequests splitRequests;
  private final TokenInvalidator tokenInvalidator;

  Administration(
      EventLoop loop,
      Topology topology,
      PeerDirectory peers,
      RecoveryDriver recoveryDriver,
      SharedSettings sharedSettings,
      SplitRequests splitRequests) {
    this.splitRequests = splitRequests;
    this.loop = loop;
    this.topology = topology;
    this.peers = peers;
    this.recoveryDriver = recoveryDriver;
    this.sharedSettings = sharedSettings;
    this.tokenInvalidator = new TokenInvalidator(loop, topology);
  }

  /**
   * Returns a token that follows every acknowledged change. A recovery must work without a metadata
   * leader, so after a timeout the local version serves, which only makes the token stricter.
   */
  public CompletableFuture<ChangeToken> issueToken() {
    CompletableFuture<ClusterMetadata> newest = new CompletableFuture<>();
    var _ = topology.fetchMetadata().thenAccept(newest::complete);
    loop.execute(
        () -> loop.schedule(TOKEN_FETCH_TIMEOUT_MS, () -> newest.complete(topology.getMetadata())));
    return newest.thenApplyAsync(
        metadata -> {
          if (topology.getFoundingId().equals(ClusterIdentity.NONE)) {
            throw TwofoldException.unavailable("this node has not heard from its cluster");
          }
          return createToken(metadata);
        },
        loop);
  }

  /** A received request, which may need other work before it is applied. */
  public interface Change {
    /**
     * Applies {@code update}, and completes with the newest metadata, also for a repeated request.
     */
    CompletableFuture<ClusterMetadata> applyOnce(UnaryOperator<ClusterMetadata> update);

    /**
     * Completes with false if the request was already applied, and fails if its token is expired or
     * stale. Work with effects outside the metadata checks this first.
     */
    CompletableFuture<Boolean> checkApplicable();

    /** Completes with whether {@code metadata} has recorded a copy of the request. */
    CompletableFuture<Boolean> isRecordedIn(ClusterMetadata metadata);
  }

  /**
   * Notes the arrival of a request.
   *
   * @param token null to issue one now, which covers no delay before this call
   * @param request tells apart the changes that were sent with one token; see {@link RequestHash}
   */
  public Change receive(@Nullable ChangeToken token, Object request, ChangeSubject subject) {
    long requestHash = RequestHash.computeHash(request);
    CompletableFuture<Condition> arrival =
        resolveToken(token)
            .thenApply(
                known ->
                    new Condition(
                        known.requestId() + requestHash, known.metadataVersion(), subject, token));
    return new Change() {
      @Override
      public CompletableFuture<ClusterMetadata> applyOnce(UnaryOperator<ClusterMetadata> update) {
        return arrival.thenCompose(
            condition ->
                applyOrFence(
                    condition,
                    condition.guard(update, this::isTokenForeign),
                    request instanceof SchemaChange));
      }

      private boolean isTokenForeign() {
        return token != null && isForeign(token);
      }

      @Override
      public CompletableFuture<Boolean> checkApplicable() {
        return arrival.thenCompose(
            condition ->
                topology
                    .fetchMetadata()
                    .thenApply(current -> condition.checkApplicable(current, isTokenForeign())));
      }

      @Override
      public CompletableFuture<Boolean> isRecordedIn(ClusterMetadata metadata) {
        return arrival.thenApply(
            condition -> metadata.changeLog().find(condition.requestId).isPresent());
      }
    };
  }

  /** Receives a request and applies it at once. */
  public CompletableFuture<ClusterMetadata> applyOnce(
      @Nullable ChangeToken token,
      Object request,
      String subject,
      UnaryOperator<ClusterMetadata> update) {
    return receive(token, request, new ChangeSubject(subject, List.of()))
        .applyOnce(current -> update.apply(removeExpelledNodes(current)));
  }

  /** The first metadata after a recovery still lists the expelled nodes as active. */
  private ClusterMetadata removeExpelledNodes(ClusterMetadata metadata) {
    return MemberChanges.removeExpelledNodes(metadata, topology.getEpoch().expelledIds());
  }

  /**
   * A request that alters nothing fences earlier tokens too (R34). The guard then runs again, and
   * throws if a conflicting change preceded the fence.
   */
  private CompletableFuture<ClusterMetadata> applyOrFence(
      Condition condition, UnaryOperator<ClusterMetadata> guarded, boolean isBatchable) {
    return (isBatchable
            ? topology.updateMetadataInBatch(guarded)
            : topology.updateMetadata(guarded))
        .thenComposeAsync(
            metadata ->
                metadata.changeLog().containsRequest(condition.requestId)
                    ? CompletableFuture.completedFuture(metadata)
                    : tokenInvalidator
                        .writeFence(condition.requestId, condition.subject)
                        .thenApply(guarded),
            loop);
  }

  private record Condition(
      long requestId, long knownVersion, ChangeSubject subject, @Nullable ChangeToken token) {
    UnaryOperator<ClusterMetadata> guard(
        UnaryOperator<ClusterMetadata> update, BooleanSupplier isTokenForeign) {
      return current -> {
        ChangeLog log = current.changeLog();
        if (log.find(requestId).isPresent()) {
          return current;
        }
        requireUnexpired(current, isTokenForeign.getAsBoolean());
        ClusterMetadata changed = update.apply(current);
        if (changed.equals(current)) {
          return current;
        }
        requireUnchangedSubject(log);
        return changed.withChangeLog(
            log.append(
                new ChangeLog.Entry(requestId, current.version() + 1, subject.getLogSubject())));
      };
    }

    boolean checkApplicable(ClusterMetadata current, boolean isTokenForeign) {
      if (current.changeLog().find(requestId).isPresent()) {
        return false;
      }
      requireUnexpired(current, isTokenForeign);
      requireUnchangedSubject(current.changeLog());
      return true;
    }

    private void requireUnexpired(ClusterMetadata current, boolean isTokenForeign) {
      if (isTokenForeign
          || knownVersion < current.changeLog().forgottenVersion()
          || knownVersion > current.version()) {
        String message =
            "the change's token is too old, or from another cluster; check whether "
                + subject.name()
                + " has the change";
        throw new TwofoldException(
            Status.UNKNOWN, new TransactionError(ErrorCode.EXPIRED, message));
      }
    }

    private void requireUnchangedSubject(ChangeLog log) {
      if (log.hasChangedSince(knownVersion, subject)) {
        throw createStaleError(token, subject.name());
      }
    }
  }

  /** Completes once the change is recorded. Replicas move afterwards. */
  public CompletableFuture<?> changeCluster(ClusterChange change, @Nullable ChangeToken token) {
    return change instanceof ClusterChange.Recover
        ? applyChange(change, token)
        : runUnlessSalvaged(() -> applyChange(change, token));
  }

  /** Starts {@code change}, or fails with INVALID if the cluster serves only backups. */
  public <T> CompletableFuture<T> runUnlessSalvaged(Supplier<CompletableFuture<T>> change) {
    return topology
        .findSalvageError()
        .map(
            error -> CompletableFuture.<T>failedFuture(new TwofoldException(Status.INVALID, error)))
        .orElseGet(change);
  }

  private CompletableFuture<?> applyChange(ClusterChange change, @Nullable ChangeToken token) {
    return switch (change) {
      case ClusterChange.AddNodes(List<ClusterChange.NewNode> nodes) ->
          applyOnce(
              token,
              change,
              NODES,
              current ->
                  MemberChanges.addNodes(current, nodes.stream().map(NodeConfig::of).toList()));
      case ClusterChange.Finalize _ ->
          topology
              .getFinalizer()
              .finalizeUpgrade(update -> applyOnce(token, change, "the cluster version", update));
      case ClusterChange.DrainNodes(List<String> names) ->
          applyOnce(
              token,
              change,
              NODES,
              current -> MemberChanges.evacuateNodes(current, names, NodeState.DRAINED));
      case ClusterChange.RemoveNodes(List<String> names) ->
          applyOnce(
              token,
              change,
              NODES,
              current -> MemberChanges.evacuateNodes(current, names, NodeState.LEAVING));
      case ClusterChange.SetSetting(String key, String value) ->
          applyOnce(token, change, "setting " + key, current -> changeSetting(current, key, value));
      case ClusterChange.SplitShard(ShardId shard) ->
          applyOnce(
              token,
              change,
              "the slot range of shard " + shard,
              current -> splitRequests.requestSplit(current, shard));
      case ClusterChange.SplitRole(Role role, int shardCount) ->
          applyOnce(
              token,
              change,
              "the number of " + role.getLabel() + " shards",
              current -> splitRequests.requestShardCount(current, role, shardCount));
      case ClusterChange.Recover recover ->
          CompletableFuture.completedFuture(recover)
              .thenComposeAsync(
                  _ -> recoveryDriver.recoverCluster(recover, () -> requireSameRunningNodes(token)),
                  loop);
    };
  }

  /** A delayed recovery must not act on a failure that its sender has not seen. */
  private void requireSameRunningNodes(@Nullable ChangeToken token) {
    if (token != null && token.startsDigest() != computeStartsDigest()) {
      throw createStaleError(token, "the set of running nodes");
    }
  }

  private ClusterMetadata changeSetting(ClusterMetadata metadata, String key, String value) {
    return switch (key) {
      case ReplicaCount.KEY -> ReplicaCount.applyChange(metadata, value);
      case LeaderZones.KEY -> LeaderZones.applyChange(metadata, value);
      case ColdSettings.REWRITE_INTERVAL_KEY, ColdSettings.DELETION_DELAY_KEY ->
          ColdSettings.applyChange(metadata, key, value);
      case UnusedIdTimes.KEY ->
          UnusedIdTimes.applyChange(metadata, value, topology.getLatestClusterTimeMs());
      default -> metadata.withState(sharedSettings.changeSetting(metadata.state(), key, value));
    };
  }

  private CompletableFuture<ChangeToken> resolveToken(@Nullable ChangeToken token) {
    return token != null
        ? CompletableFuture.completedFuture(token)
        : CompletableFuture.supplyAsync(() -> createToken(topology.getMetadata()), loop);
  }

  private ChangeToken createToken(ClusterMetadata metadata) {
    return new ChangeToken(loop.random().nextLong(), metadata.version(), computeStartsDigest());
  }

  /**
   * Releases before 0.5.0 used the hash without the complement, and recorded other request hashes.
   * Their tokens are thus foreign, so a resend gets UNKNOWN and never "not applied".
   */
  private int computeIssuerHash() {
    return ~topology.getFoundingId().hashCode();
  }

  /** See {@link ChangeToken#startsDigest}. */
  private long computeStartsDigest() {
    return ((long) computeIssuerHash() << Integer.SIZE)
        | Integer.toUnsignedLong(Long.hashCode(peers.computeStartsDigest()));
  }

  /**
   * Returns whether another cluster issued {@code token}, so that its version means nothing here.
   */
  private boolean isForeign(ChangeToken token) {
    return (int) (token.startsDigest() >> Integer.SIZE) != computeIssuerHash();
  }

  private static TwofoldException createStaleError(@Nullable ChangeToken token, String subject) {
    return new TwofoldException(
        token == null ? Status.RETRY : Status.INVALID,
        new TransactionError(
            ErrorCode.STALE_CHANGE,
            subject
                + " changed while the request was under way, or a later request confirmed its state, so the request was not applied"));
  }
}
