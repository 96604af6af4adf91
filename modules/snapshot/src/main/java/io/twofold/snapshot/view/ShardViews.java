package io.twofold.snapshot.view;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.coordinator.Coordinator;
import io.twofold.coordinator.commit.DecisionGate;
import io.twofold.coordinator.outcome.OutcomeView;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.snapshot.cut.BackupSettings;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.topology.metadata.CatalogCodec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The views that one replica keeps open for cuts. Only a leader opens one, but it stays readable
 * after that leadership, since it holds committed data alone.
 */
public final class ShardViews implements LeaderService {
  private static final Message NO_BODY = _ -> {};

  /** How long a view waits for its cut to finish, beyond the hold. */
  private static final long SETTLE_TIMEOUT_MS = 10_000;

  /** The views that backups may open beyond the limit. */
  private static final int BACKUP_VIEW_COUNT = 2;

  private final EventLoop loop;
  private final ShardId shard;
  private final ClusterContext context;
  private final ViewResources resources;
  private final Function<ShardId, @Nullable Coordinator> coordinators;
  private final int maxViewCount;
  private final LongSupplier holdTimeoutMs;
  private final long maxWrittenBytes;
  private final Counter lapsedHoldCounter;
  private final Map<Long, CutSession> sessions = new TreeMap<>();

  /** Null unless this replica leads. */
  private @Nullable ReplicatedStore leaderStore;

  /** What a session is opened for. */
  private enum Purpose {
    VIEW,
    WARM_UP,
    POSITION
  }

  /**
   * Creates the service of one replica, on its {@code loop}.
   *
   * @param coordinators gives a coordinator shard's leader, or null while that is still recovering
   */
  public ShardViews(
      EventLoop loop,
      ShardId shard,
      ClusterContext context,
      ViewResources resources,
      int maxViewCount,
      Function<ShardId, @Nullable Coordinator> coordinators) {
    this.loop = loop;
    this.shard = shard;
    this.context = context;
    this.resources = resources;
    this.maxViewCount = maxViewCount;
    this.coordinators = coordinators;
    this.holdTimeoutMs = () -> BackupSettings.getHoldTimeoutMs(context);
    this.maxWrittenBytes = context.settings().get(BackupSettings.SNAPSHOT_WRITE_LIMIT);
    this.lapsedHoldCounter = context.meters().counter("twofold.backup.lapsed.holds");
    RpcServer.register(loop, Endpoint.BACKUP.getAddress(shard), this::onRequest);
  }

  @Override
  public void start(ReplicatedStore store) {
    leaderStore = store;
    store.onClose(this::onLeadershipLost);
  }

  /** Voids the cuts that are under way. Their delayed decisions end with the coordinator. */
  private void onLeadershipLost() {
    leaderStore = null;
    for (CutSession session : List.copyOf(sessions.values())) {
      if (session.heldGate != null || !session.isOpen || !session.confirmed.isDone()) {
        session.heldGate = null;
        closeSession(session);
      }
    }
  }

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    var _ =
        CompletableFuture.completedFuture(ShardRequest.decode(request))
            .thenCompose(this::handleRequest)
            .thenApply(ShardResponse::ofSuccess)
            .exceptionally(ShardResponse::ofFailure)
            .thenAcceptAsync(responder, loop);
  }

  private CompletableFuture<Message> handleRequest(ShardRequest request) {
    ByteReader body = new ByteReader(request.body());
    return switch (request.kind()) {
      case PROBE -> {
        ReplicatedStore store =
            body.hasRemaining() ? requireRoom(body.readBoolean()) : requireLeader();
        yield request.body().length == 0 || resources.isWarm().getAndSet(true)
            ? confirmLeadership(store)
            : warmUp();
      }
      case OPEN -> openSession(request.cutId(), Purpose.VIEW);
      case MARK -> openSession(request.cutId(), Purpose.POSITION);
      case RELEASE -> {
        CutSession session = getOpenedSession(request);
        requireNonNull(session.feed).raiseWatermark(body.readLong());
        // A task, because a future would swallow the failure of a delayed decision.
        CompletableFuture<Message> released = new CompletableFuture<>();
        loop.execute(
            () -> {
              releaseGate(session);
              session.store.confirmLeadership(() -> released.complete(NO_BODY));
            });
        ViewReader reader = session.reader;
        yield reader == null ? released : released.thenCompose(_ -> reader.readCommitRecords());
      }
      case SETTLE ->
          settleView(getOpenedSession(request), ShardRequest.InDoubtResolution.decode(body));
      case CANCEL -> {
        CutSession session = sessions.get(request.cutId());
        if (session != null) {
          loop.execute(() -> closeSession(session));
        }
        yield CompletableFuture.completedFuture(NO_BODY);
      }
      case GET_CATALOG -> {
        Catalog catalog = getLeasedSession(request).catalog;
        yield CompletableFuture.completedFuture(writer -> CatalogCodec.encode(catalog, writer));
      }
      case READ ->
          requireNonNull(getLeasedSession(request).reader)
              .readPage(body.readBytes(), body.readBytes(), body.readLong());
      case EXECUTE -> executeReads(getLeasedSession(request), ShardRequest.Reads.decode(body));
      case RENEW, CLOSE -> {
        CutSession session = getLeasedSession(request);
        if (request.kind() == ShardRequest.Kind.CLOSE) {
          session.leases.remove(request.token());
          closeIfEnded(session);
        }
        yield CompletableFuture.completedFuture(NO_BODY);
      }
    };
  }

  private ReplicatedStore requireLeader() {
    ReplicatedStore store = leaderStore;
    if (store == null || (shard.role() == Role.COORDINATOR && coordinators.apply(shard) == null)) {
      throw ShardResponse.createError(ErrorCode.UNAVAILABLE, shard, "its leader is changing");
    }
    return store;
  }

  /** Returns the leader's store, or throws why no view of it can be opened. */
  private ReplicatedStore requireRoom(boolean isForBackup) {
    ReplicatedStore store = requireLeader();
    long viewCount =
        sessions.values().stream()
            .filter(session -> session.reader != null || !session.isOpen)
            .count();
    String violation = null;
    if (viewCount >= maxViewCount + (isForBackup ? BACKUP_VIEW_COUNT : 0)) {
      violation = viewCount + " snapshots and backups are already open";
    } else if (!isForBackup
        && resources.pinnedBytes().get() > context.settings().get(BackupSettings.SNAPSHOT_MEMORY)) {
      violation = "open snapshots fill its node's snapshot_memory";
    } else if (!isForBackup && resources.isShortOfSpace().getAsBoolean()) {
      violation = "its node is short of disk space";
    }
    if (violation != null) {
      throw ShardResponse.createError(ErrorCode.OVERLOADED, shard, violation);
    }
    return store;
  }

  private static CompletableFuture<Message> confirmLeadership(ReplicatedStore store) {
    CompletableFuture<Message> confirmed = new CompletableFuture<>();
    store.confirmLeadership(() -> confirmed.complete(NO_BODY));
    return confirmed;
  }

  /** Opens and closes a view, so that no cut holds decisions back while that code is linked. */
  private CompletableFuture<Message> warmUp() {
    long cutId = loop.random().nextLong();
    return openSession(cutId, Purpose.WARM_UP)
        .thenApply(
            body -> {
              CutSession session = requireNonNull(sessions.get(cutId));
              loop.execute(() -> closeSession(session));
              return body;
            });
  }

  /** A duplicate request gets no response. */
  private CompletableFuture<Message> openSession(long cutId, Purpose purpose) {
    CompletableFuture<Message> opened = new CompletableFuture<>();
    if (sessions.containsKey(cutId)) {
      return opened;
    }
    CutSession session =
        new CutSession(
            cutId,
            purpose == Purpose.POSITION ? requireLeader() : requireRoom(true),
            context.catalog().get(),
            loop,
            this::closeIfEnded);
    sessions.put(cutId, session);
    Runnable open =
        () -> {
          if (session.equals(sessions.get(cutId))) {
            Message state =
                purpose == Purpose.POSITION
                    ? NO_BODY
                    : openView(session, purpose == Purpose.WARM_UP);
            session.isOpen = true;
            opened.complete(
                writer ->
                    state.encode(
                        writer
                            .writeLong(session.viewToken)
                            .writeVarint(session.catalog.version())));
          }
        };
    if (shard.role() == Role.COORDINATOR) {
      holdGate(session);
      // RELEASE confirms the leadership, so the view need only include the decisions made so far.
      if (purpose != Purpose.POSITION) {
        session.store.whenDurable(open);
      } else {
        // The position's entry is complete before the response leaves, so the hold need not await
        // it.
        session.store.whenDurable(session::recordPosition);
        open.run();
      }
    } else {
      // The view has all that this leader has acknowledged. SETTLE awaits the proof that no
      // successor has acknowledged more, which keeps that round out of the hold.
      open.run();
      session.recordPosition();
      session.confirmed = confirmLeadership(session.store);
    }
    return opened;
  }

  private Message openView(CutSession session, boolean isWarmUp) {
    session.reader =
        new ViewReader(
            loop,
            shard,
            openStoreView(session),
            session.catalog,
            resources,
            context.budgets().participants());
    // A warm-up must not count against the probes of the same snapshot on other shards.
    session.pinnedBytes = isWarmUp ? 0 : session.reader.getCost().pinnedBytes();
    resources.pinnedBytes().addAndGet(session.pinnedBytes);
    resources.viewCounts().merge(shard, 1, Integer::sum);
    return session.feed == null ? NO_BODY : session.feed.getState();
  }

  private ShardView openStoreView(CutSession session) {
    ShardView view = session.store.openView();
    if (shard.role() != Role.COORDINATOR) {
      return view;
    }
    ShardMap shardMap = context.catalog().get().getShardMap(context.foundingMap());
    return new OutcomeView(view, id -> shardMap.locateId(id).equals(shard));
  }

  private void holdGate(CutSession session) {
    Coordinator coordinator = requireNonNull(coordinators.apply(shard));
    session.feed = coordinator.getFeed();
    session.heldGate = coordinator.getDecisionGate();
    session.heldGate.hold();
    loop.schedule(
        holdTimeoutMs.getAsLong(),
        () -> {
          if (session.heldGate != null) {
            lapsedHoldCounter.increment();
            closeSession(session);
          }
        });
  }

  private CompletableFuture<Message> settleView(
      CutSession session, ShardRequest.InDoubtResolution inDoubtResolution) {
    if (session.settled == null && session.reader == null) {
      session.settled = session.confirmed.thenApply(_ -> requireNonNull(session.position)::encode);
    } else if (session.settled == null) {
      session.settled =
          session
              .confirmed
              .thenCompose(_ -> requireNonNull(session.reader).settle(inDoubtResolution.votes()))
              .thenCompose(_ -> requireNonNull(session.reader).confirmCatalog())
              .thenApplyAsync(
                  _ -> {
                    inDoubtResolution
                        .leases()
                        .forEach(lease -> session.leases.add(lease, loop.nowMs()));
                    return NO_BODY;
                  },
                  loop);
    }
    return session.settled;
  }

  private CompletableFuture<Message> executeReads(CutSession session, ShardRequest.Reads reads) {
    if (reads.catalogVersion() != session.catalog.version()) {
      throw ShardResponse.createError(ErrorCode.SNAPSHOT_LOST, shard, "its view has other schemas");
    }
    return requireNonNull(session.reader).executeReads(reads);
  }

  private CutSession getOpenedSession(ShardRequest request) {
    CutSession session = sessions.get(request.cutId());
    if (session == null || !session.isOpen || session.viewToken != request.token()) {
      throw ShardResponse.createError(
          ErrorCode.UNAVAILABLE, shard, "its view has ended, after a restart or a lapsed hold");
    }
    return session;
  }

  /** Returns the session of the request's lease, which it renews. */
  private CutSession getLeasedSession(ShardRequest request) {
    CutSession session = sessions.get(request.cutId());
    if (session == null || !session.leases.renew(request.token(), loop.nowMs())) {
      throw ShardResponse.createError(
          ErrorCode.SNAPSHOT_LOST,
          shard,
          "its view was closed, or has ended after an expired lease, a restart, a full disk or snapshot_write_limit");
    }
    return session;
  }

  private void closeIfEnded(CutSession session) {
    boolean isOverLimit =
        resources.isShortOfSpace().getAsBoolean()
            || (session.reader != null
                && session.reader.getCost().writtenBytes() > maxWrittenBytes);
    session.leases.removeEnded(loop.nowMs(), isOverLimit);
    boolean awaitsLeases =
        (session.settled == null || !session.settled.isDone())
            && loop.nowMs() < session.startMs + holdTimeoutMs.getAsLong() + SETTLE_TIMEOUT_MS;
    if (session.leases.isEmpty() && !awaitsLeases) {
      closeSession(session);
    }
  }

  private void closeSession(CutSession session) {
    if (!sessions.remove(session.cutId, session)) {
      return;
    }
    session.timer.cancel();
    if (session.reader != null) {
      session.reader.close();
      resources.pinnedBytes().addAndGet(-session.pinnedBytes);
      resources.viewCounts().merge(shard, -1, Integer::sum);
    }
    releaseGate(session);
  }

  private static void releaseGate(CutSession session) {
    DecisionGate gate = session.heldGate;
    session.heldGate = null;
    if (gate != null) {
      gate.release();
    }
  }
}
