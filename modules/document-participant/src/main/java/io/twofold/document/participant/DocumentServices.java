package io.twofold.document.participant;

import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.document.external.ExternalDocumentStore;
import io.twofold.document.external.FlushLimiter;
import io.twofold.document.participant.DocumentSettings.ParticipantHost;
import io.twofold.document.store.BodyWindows;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.ColdViewReader;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.DocumentStoreServer;
import io.twofold.document.store.DocumentView;
import io.twofold.document.store.RemoteDocumentStore;
import io.twofold.document.store.ReplicatedDocumentStore;
import io.twofold.document.store.TieredStore;
import io.twofold.document.store.WritePacer;
import io.twofold.document.store.WriteTimeStore;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardExpiry;
import io.twofold.replication.ShardView;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.ForwardingStore;
import io.twofold.runtime.EventLoop;
import io.twofold.transaction.ParticipantStamp;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Assembles document stores and participants according to {@link DocumentSettings#PLACEMENT}. */
public final class DocumentServices {
  private final ClusterContext context;
  private final Executor executor;
  private final ParticipantHost placement;
  private final WritePacer pacer;
  private final BodyWindows windows;
  private final ColdTier coldTier;

  /** By the name of their database. */
  private final Map<String, FlushLimiter> flushLimiters = new ConcurrentHashMap<>();

  /** Creates the services of a node, which parse large bodies on {@code executor}. */
  public DocumentServices(ClusterContext context, Executor executor, ColdTier coldTier) {
    this.coldTier = coldTier;
    this.executor = executor;
    this.context = context;
    this.windows = new BodyWindows(context.budgets());
    this.pacer = new WritePacer(context.settings().get(DocumentSettings.LARGE_WRITE_RATE));
    this.placement = context.settings().get(DocumentSettings.PLACEMENT);
  }

  /**
   * Returns the coordinator shard that hosts a participant under {@link
   * ParticipantHost#COORDINATOR}.
   */
  public static ShardId getHostShard(ShardId documentShard, ShardMap shardMap) {
    return new ShardId(
        Role.COORDINATOR, documentShard.index() % shardMap.getFoundingCounts().coordinator());
  }

  /**
   * Returns the service of a document shard: its store, with its participant or its server.
   *
   * @param views is started on the shard, with a {@link DocumentView} in place of each view
   */
  public LeaderService forDocumentShard(EventLoop replicaLoop, LeaderService views) {
    return host -> {
      ShardExpiry expiry = context.expiryFactory().apply(host);
      expiry.loadState(
          () ->
              ReplicatedDocumentStore.open(
                  host,
                  createWorker(host),
                  pacer,
                  windows,
                  context.catalog(),
                  store -> {
                    ((WriteTimeStore) store).setWriteClock(expiry::getWriteTimeMs);
                    ((TieredStore) store).getColdHeads().setSource(coldTier.getSource());
                    serveStore(host, store, placement, expiry);
                  }));
      views.start(
          new ForwardingStore(host) {
            @Override
            public ShardView openView() {
              return new DocumentView(
                  host.openView(), new ColdViewReader(coldTier.getSource(), executor, replicaLoop));
            }
          });
    };
  }

  /**
   * Returns the service of a document shard whose documents are in an external database.
   *
   * @param views is started on a store whose views show those documents
   */
  public LeaderService forExternalShard(
      EventLoop replicaLoop,
      DocumentDatabases databases,
      DatabaseMonitor monitor,
      long replayWindowMs,
      LeaderService views) {
    return host -> {
      DocumentDatabase database = databases.getDatabase(host.shard());
      ExternalDocumentStore store =
          new ExternalDocumentStore(
              host,
              database,
              flushLimiters.computeIfAbsent(database.getName(), _ -> new FlushLimiter()),
              context.catalog(),
              createWorker(host),
              windows,
              context.budgets(),
              replayWindowMs,
              attachment -> Intent.decode(attachment).patch().decodeEdits());
      ShardExpiry expiry = context.expiryFactory().apply(host);
      store.setWriteClock(expiry::getWriteTimeMs);
      ReplicatedStore viewSource =
          new ForwardingStore(host) {
            @Override
            public ShardView openView() {
              return store.openView(replicaLoop);
            }
          };
      expiry.loadState(
          () -> {
            store.start(monitor, () -> serveStore(host, store, ParticipantHost.STORE, expiry));
            // An earlier view would be unreadable. During an outage, row snapshots still open.
            store.whenConnectedOrFailed(() -> views.start(viewSource));
          });
    };
  }

  /** Returns the service that runs beside a coordinator: the participants that it hosts, if any. */
  public LeaderService forCoordinatorShard() {
    return host -> {
      if (placement != ParticipantHost.COORDINATOR) {
        return;
      }
      ShardMap shardMap = context.getShardMap();
      for (ShardId shard : shardMap.listShards(Role.DOCUMENT)) {
        if (getHostShard(shard, shardMap).equals(host.shard())) {
          startParticipant(
              host,
              shard,
              new RemoteDocumentStore(host.loop(), context.router(), shard, host.getDependencies()),
              true);
        }
      }
    };
  }

  private void serveStore(
      ReplicatedStore host,
      DocumentStore store,
      ParticipantHost participantHost,
      ShardExpiry expiry) {
    Predicate<byte[]> isLocked =
        switch (participantHost) {
          case STORE -> startParticipant(host, host.shard(), store, false).lockTable()::isLocked;
          case COORDINATOR -> {
            DocumentStoreServer.register(host.loop(), host.shard(), host.getDependencies(), store);
            yield _ -> false;
          }
        };
    if (participantHost == ParticipantHost.STORE && store instanceof TieredStore tiered) {
      coldTier.startMover(host, tiered.getColdHeads(), isLocked);
    }
    expiry.startSweeps(new DocumentExpirySource(host.shard(), (WriteTimeStore) store, isLocked));
  }

  private BodyWorker createWorker(ReplicatedStore host) {
    return new BodyWorker(
        host.loop(), executor, context.settings().get(DocumentSettings.INLINE_SIZE));
  }

  private DocumentParticipant startParticipant(
      ReplicatedStore host, ShardId shard, DocumentStore store, boolean bypassesHostLog) {
    ParticipantStamp stamp = new ParticipantStamp(host, shard, bypassesHostLog);
    DocumentParticipant participant =
        DocumentParticipant.start(
            host.loop(), shard, host.term(), context, stamp, store, createWorker(host));
    host.onClose(participant::close);
    return participant;
  }
}
