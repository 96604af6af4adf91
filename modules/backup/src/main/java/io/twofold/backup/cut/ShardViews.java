package io.twofold.backup.cut;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.twofold.coordinator.DecisionGate;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.storage.KeyValue;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The views that one replica keeps open for backups. Only a leader opens one, but it stays readable
 * after that leadership, since it holds committed data alone.
 */
public final class ShardViews implements LeaderService {
  /** A view pins memory and files, so that of a vanished client must end by itself. */
  private static final long LEASE_MS = 60_000;

  private static final int MAX_VIEW_COUNT = 4;
  private static final int PAGE_BYTES = 512 << 10;

  private final EventLoop loop;
  private final Function<ShardId, @Nullable DecisionGate> gates;
  private final long holdTimeoutMs;
  private final Counter lapsedHoldCounter;
  private final Map<Long, Session> sessions = new TreeMap<>();

  /** Null unless this replica leads. */
  private @Nullable ReplicatedStore leaderStore;

  private static final class Session {
    /** The store of the term in which the session began. */
    final ReplicatedStore store;

    final long viewToken;
    Cancellable leaseTimer = () -> {};
    @Nullable ShardView view;
    @Nullable DecisionGate heldGate;

    Session(ReplicatedStore store, long viewToken) {
      this.store = store;
      this.viewToken = viewToken;
    }
  }

  /**
   * Creates the service of one replica.
   *
   * @param gates gives a coordinator shard's gate, or null while its leader is still recovering
   */
  public ShardViews(
      EventLoop loop, ClusterContext context, Function<ShardId, @Nullable DecisionGate> gates) {
    this.loop = loop;
    this.gates = gates;
    this.holdTimeoutMs = context.settings().get(BackupSettings.HOLD_TIMEOUT);
    this.lapsedHoldCounter = context.meters().counter("twofold.backup.lapsed.holds");
  }

  @Override
  public void start(ReplicatedStore store) {
    leaderStore = store;
    RpcServer.register(
        loop,
        Endpoint.BACKUP.getAddress(store.shard()),
        (reader, responder) -> onRequest(ShardRequest.decode(reader), responder));
    store.onClose(this::onLeadershipLost);
  }

  /** Voids the cuts that are under way. Their delayed decisions end with the coordinator. */
  private void onLeadershipLost() {
    leaderStore = null;
    new TreeMap<>(sessions)
        .forEach(
            (backupId, session) -> {
              if (session.heldGate != null || session.view == null) {
                session.heldGate = null;
                closeSession(backupId, session);
              }
            });
  }

  private void onRequest(ShardRequest request, Consumer<Message> responder) {
    long backupId = request.backupId();
    Session session = sessions.get(backupId);
    switch (request.kind()) {
      case PROBE, OPEN -> {
        String obstacle = findObstacle();
        if (obstacle != null) {
          responder.accept(ShardResponse.ofFailure(obstacle));
        } else if (request.kind() == ShardRequest.Kind.PROBE) {
          requireNonNull(leaderStore)
              .confirmLeadership(() -> responder.accept(ShardResponse.ofSuccess(0)));
        } else if (session == null) {
          openSession(requireNonNull(leaderStore), backupId, responder);
        }
      }
      case RELEASE, READ -> {
        if (session == null || session.view == null || session.viewToken != request.viewToken()) {
          responder.accept(
              ShardResponse.ofFailure(
                  "its view has ended, after a restart, a lapsed hold or an expired lease"));
        } else if (request.kind() == ShardRequest.Kind.RELEASE) {
          releaseGate(session);
          session.store.confirmLeadership(() -> responder.accept(ShardResponse.ofSuccess(0)));
        } else {
          renewLease(backupId, session);
          session.view.scan(
              request.range().from(),
              request.range().to(),
              PAGE_BYTES,
              page -> responder.accept(toResponse(page)),
              failure -> responder.accept(ShardResponse.ofFailure(failure)));
        }
      }
      case RENEW -> {
        if (session != null) {
          renewLease(backupId, session);
        }
        responder.accept(ShardResponse.ofSuccess(0));
      }
      case CLOSE -> {
        if (session != null) {
          closeSession(backupId, session);
        }
        responder.accept(ShardResponse.ofSuccess(0));
      }
    }
  }

  /** Returns why no view can be opened, or null. */
  private @Nullable String findObstacle() {
    if (leaderStore == null) {
      return "its leader is changing";
    }
    if (isCoordinator(leaderStore) && gates.apply(leaderStore.shard()) == null) {
      return "its leader is still recovering";
    }
    return sessions.size() < MAX_VIEW_COUNT
        ? null
        : MAX_VIEW_COUNT + " backups are already running";
  }

  private void openSession(ReplicatedStore store, long backupId, Consumer<Message> responder) {
    Session session = new Session(store, loop.random().nextLong());
    sessions.put(backupId, session);
    renewLease(backupId, session);
    Runnable openView =
        () -> {
          if (session.equals(sessions.get(backupId))) {
            session.view = store.openView();
            responder.accept(ShardResponse.ofSuccess(session.viewToken));
          }
        };
    if (isCoordinator(store)) {
      holdGate(backupId, session);
      // RELEASE confirms the leadership, so the view need only include the decisions made so far.
      store.whenDurable(openView);
    } else {
      store.confirmLeadership(openView);
    }
  }

  private void holdGate(long backupId, Session session) {
    session.heldGate = requireNonNull(gates.apply(session.store.shard()));
    session.heldGate.hold();
    loop.schedule(
        holdTimeoutMs,
        () -> {
          if (session.heldGate != null) {
            lapsedHoldCounter.increment();
            closeSession(backupId, session);
          }
        });
  }

  private void renewLease(long backupId, Session session) {
    session.leaseTimer.cancel();
    session.leaseTimer = loop.schedule(LEASE_MS, () -> closeSession(backupId, session));
  }

  private void closeSession(long backupId, Session session) {
    sessions.remove(backupId);
    session.leaseTimer.cancel();
    if (session.view != null) {
      session.view.close();
    }
    releaseGate(session);
  }

  private static boolean isCoordinator(ReplicatedStore store) {
    return store.shard().role() == Role.COORDINATOR;
  }

  private static void releaseGate(Session session) {
    DecisionGate gate = session.heldGate;
    session.heldGate = null;
    if (gate != null) {
      gate.release();
    }
  }

  private static ShardResponse toResponse(ShardView.Page page) {
    List<KeyValue> entries =
        page.entries().stream().map(entry -> new KeyValue(entry.key(), entry.value())).toList();
    return new ShardResponse(null, 0, entries, page.hasMore());
  }
}
