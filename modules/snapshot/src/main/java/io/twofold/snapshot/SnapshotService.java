package io.twofold.snapshot;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.coordinator.ShardResult;
import io.twofold.coordinator.feed.FeedCursor;
import io.twofold.coordinator.gateway.OperationCodec;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportLog;
import io.twofold.model.ImportRecord;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.ShardMap;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ClusterContext;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.CutScheduler;
import io.twofold.snapshot.cut.Lease;
import io.twofold.snapshot.cut.ShardRequest.Kind;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.snapshot.cut.ViewAddress;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.topology.metadata.CatalogCodec;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests about snapshots. A snapshot's name is its encoded {@link Cut}, so any node
 * can serve it.
 */
public final class SnapshotService {
  private static final String NAME_PREFIX = "s";
  private static final int MAX_NAME_CHARS = 64 << 10;
  private static final int DEFAULT_LEASE_MS = 60_000;
  private static final long OPEN_RETRY_MS = 1_000;
  private static final long OPEN_RETRY_DELAY_MS = 100;
  private static final InternalLimit MAX_TRACKED_LEASES =
      new InternalLimit("tracked_lease_count", 1_024, 0);

  /** How long reads wait for another read's fetch of the catalog, whose view may be lost. */
  private static final long SHARED_FETCH_TIMEOUT_MS = 1_000;

  private final EventLoop loop;
  private final ClusterContext context;
  private final ViewClient client;
  private final CutScheduler scheduler;
  private final OperationCodec codec;
  private final Executor worker;

  /** The leases that this node need not renew yet. */
  private final Set<Lease> renewedLeases = new HashSet<>();

  /** The catalog that was last fetched from a view. */
  private Catalog fetchedCatalog = Catalog.EMPTY;

  /** By catalog version, the fetch that reads wait for. It is empty if it fails or times out. */
  private final Map<Long, CompletableFuture<Optional<Catalog>>> sharedFetches = new HashMap<>();

  /** The one lease beyond the limit of snapshots that this node's own scans hold, or null. */
  private @Nullable Lease reservedLease;

  private long reservedLeaseEndMs;

  /** Who sends a request. */
  private enum Sender {
    CLIENT,
    NODE,
    IMPORT
  }

  /** Creates the service on the {@code loop} of {@code client} and {@code scheduler}. */
  public SnapshotService(
      EventLoop loop,
      ClusterContext context,
      ViewClient client,
      CutScheduler scheduler,
      OperationCodec codec,
      Executor worker) {
    this.loop = loop;
    this.context = context;
    this.client = client;
    this.scheduler = scheduler;
    this.codec = codec;
    this.worker = worker;
  }

  /** {@code encodedRequest} is {@code request} as wire bytes. The future completes normally. */
  public CompletableFuture<Reply> submit(Request.SnapshotRequest request, byte[] encodedRequest) {
    return submit(request, encodedRequest, Sender.CLIENT);
  }

  /** Serves the node's own request, for which clients cannot use up the snapshots. */
  public CompletableFuture<Reply> submitForNode(Request.SnapshotRequest request) {
    return submit(request, RequestWire.encode(request), Sender.NODE);
  }

  /** Like {@link #submitForNode}, but may read the stores of an unfinished import. */
  public CompletableFuture<Reply> submitForImport(Request.SnapshotRequest request) {
    return submit(request, RequestWire.encode(request), Sender.IMPORT);
  }

  private CompletableFuture<Reply> submit(
      Request.SnapshotRequest request, byte[] encodedRequest, Sender sender) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> dispatch(request, encodedRequest, sender), loop)
        .exceptionally(ShardResponse::toFailureReply);
  }

  private CompletableFuture<Reply> dispatch(
      Request.SnapshotRequest request, byte[] encodedRequest, Sender sender) {
    return switch (request) {
      case Request.OpenSnapshot(int leaseMs) ->
          openCut(Limits.resolveDuration(leaseMs, DEFAULT_LEASE_MS, "lease_ms"), sender)
              .thenApply(cut -> createReply(Status.ACTIVE, listFeedPage(cut), formatName(cut)));
      case Request.ReadSnapshot read ->
          readSnapshot(read, encodedRequest, sender == Sender.IMPORT)
              .thenApply(results -> createReply(Status.COMMITTED, results, null));
      case Request.CloseSnapshot(String name) -> {
        Cut cut = parseName(name);
        if (cut.lease().equals(reservedLease)) {
          reservedLease = null;
        }
        yield client
            .broadcastRequest(cut.views(), cut.createRequest(Kind.CLOSE))
            .thenApply(_ -> createReply(Status.COMMITTED, List.of(), null));
      }
    };
  }

  /** A node takes one of the views that are kept for backups if it gets no other. */
  private CompletableFuture<Cut> openCut(int leaseMs, Sender sender) {
    CompletableFuture<Cut> cut = takeCut(leaseMs, false, loop.nowMs() + OPEN_RETRY_MS);
    return sender == Sender.CLIENT
        ? cut
        : cut.exceptionallyComposeAsync(
            failure ->
                hasErrorCode(failure, ErrorCode.OVERLOADED)
                        && (reservedLease == null || loop.nowMs() >= reservedLeaseEndMs)
                    ? takeCut(leaseMs, true, loop.nowMs() + OPEN_RETRY_MS)
                    : cut,
            loop);
  }

  /** Tries again until {@code deadlineMs}, since a node may just lag behind a schema change. */
  private CompletableFuture<Cut> takeCut(int leaseMs, boolean isReserved, long deadlineMs) {
    Lease lease = new Lease(loop.random().nextLong(), leaseMs, isReserved);
    if (isReserved) {
      reservedLease = lease;
      reservedLeaseEndMs = loop.nowMs() + leaseMs;
    }
    return scheduler
        .requestSharedCut(lease)
        .exceptionallyComposeAsync(
            failure -> {
              if (lease.equals(reservedLease)) {
                reservedLease = null;
              }
              return loop.nowMs() < deadlineMs && hasErrorCode(failure, ErrorCode.UNAVAILABLE)
                  ? takeCut(leaseMs, isReserved, deadlineMs)
                  : CompletableFuture.failedFuture(failure);
            },
            task -> loop.schedule(OPEN_RETRY_DELAY_MS, task));
  }

  private static boolean hasErrorCode(Throwable failure, ErrorCode code) {
    return failure.getCause() instanceof TwofoldException cause && cause.getError().code() == code;
  }

  private CompletableFuture<List<Result>> readSnapshot(
      Request.ReadSnapshot read, byte[] encodedRequest, boolean isForImport) {
    Cut cut = parseName(read.snapshot());
    int timeoutMs =
        Limits.resolveDuration(read.timeoutMs(), Limits.DEFAULT_TIMEOUT_MS, "timeout_ms");
    requireReadOnly(read.operations());
    renewLease(cut);
    ShardReads reads =
        new ShardReads(loop, client, cut, loop.nowMs() + timeoutMs, context.budgets().replies());
    return getCatalog(cut, reads)
        .thenApply(
            catalog -> isForImport ? catalog : requireFinishedImports(catalog, read.operations()))
        .thenCompose(
            catalog ->
                CompletableFuture.supplyAsync(
                        () ->
                            codec
                                .bind(RequestView.open(encodedRequest), catalog)
                                .decodeCommandsByShard(),
                        worker)
                    .thenComposeAsync(reads::run, loop)
                    .thenApplyAsync(
                        results -> decodeResults(encodedRequest, catalog, results), worker))
        .whenCompleteAsync(
            (_, _) -> {
              reads.releaseMemory();
              renewLease(cut);
            },
            loop);
  }

  private List<Result> decodeResults(
      byte[] encodedRequest, Catalog catalog, List<ShardResult> shardResults) {
    List<Result> results =
        codec.decodeResults(RequestView.open(encodedRequest), catalog, shardResults);
    if (results == null) {
      throw new TwofoldException(Status.ABORTED, OperationCodec.OVERSIZE_RESULTS);
    }
    return results;
  }

  /**
   * Returns {@code catalog}, unless the cut has only some of an import's batches in a store of
   * {@code operations} (R55).
   */
  private static Catalog requireFinishedImports(Catalog catalog, List<Operation> operations) {
    for (Operation operation : operations) {
      StoreName store = StoreName.of(operation);
      if (catalog.imports().findLockHolder(store).filter(ImportRecord::hidesStores).isPresent()) {
        throw new TwofoldException(
            Status.RETRY,
            new TransactionError(
                ErrorCode.SNAPSHOT_LOST, "in this snapshot, " + ImportLog.describeLock(store)));
      }
    }
    return catalog;
  }

  private static void requireReadOnly(List<Operation> operations) {
    if (operations.isEmpty()) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "operations is empty");
    }
    for (int index = 0; index < operations.size(); index++) {
      if (operations.get(index).needsWriteLock()) {
        throw new TwofoldException(
            Status.INVALID,
            new TransactionError(
                ErrorCode.MALFORMED, "a snapshot allows no write and no read for update", index));
      }
    }
  }

  /** Renews the lease on all views, since a read reaches only some. */
  private void renewLease(Cut cut) {
    Lease lease = cut.lease();
    if (lease.equals(reservedLease)) {
      reservedLeaseEndMs = loop.nowMs() + lease.durationMs();
    }
    if (renewedLeases.contains(lease)) {
      return;
    }
    var _ = client.broadcastRequest(cut.views(), cut.createRequest(Kind.RENEW));
    if (renewedLeases.size() < loop.getLimit(MAX_TRACKED_LEASES)) {
      renewedLeases.add(lease);
      loop.schedule(lease.getRenewalIntervalMs(), () -> renewedLeases.remove(lease));
    }
  }

  /**
   * Takes the catalog from a view, which only a node of the cut's cluster identity can reach. This
   * node's own catalog may be another cluster's, with the same version.
   */
  private CompletableFuture<Catalog> getCatalog(Cut cut, ShardReads reads) {
    if (fetchedCatalog.version() == cut.catalogVersion()) {
      return CompletableFuture.completedFuture(fetchedCatalog);
    }
    CompletableFuture<Optional<Catalog>> sharedFetch = sharedFetches.get(cut.catalogVersion());
    if (sharedFetch == null) {
      return fetchCatalog(cut, reads);
    }
    // The renewal fails as a fetch would if this read's own view is lost.
    ViewAddress view = cut.views().getFirst();
    return reads
        .callView(view, cut.createRequest(Kind.RENEW))
        .thenCompose(_ -> reads.awaitUntilDeadline(view, sharedFetch))
        .thenCompose(
            catalog ->
                catalog
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> getCatalog(cut, reads)));
  }

  private CompletableFuture<Catalog> fetchCatalog(Cut cut, ShardReads reads) {
    CompletableFuture<Optional<Catalog>> result = new CompletableFuture<>();
    Cancellable timer =
        loop.schedule(SHARED_FETCH_TIMEOUT_MS, () -> result.complete(Optional.empty()));
    sharedFetches.put(
        cut.catalogVersion(),
        result.whenComplete(
            (_, _) -> {
              timer.cancel();
              sharedFetches.keySet().remove(cut.catalogVersion());
            }));
    return reads
        .callView(cut.views().getFirst(), cut.createRequest(Kind.GET_CATALOG))
        .thenApply(
            body -> {
              fetchedCatalog = CatalogCodec.decode(body);
              return fetchedCatalog;
            })
        // The version is from a client's snapshot name, so it may differ from that of the view.
        .whenComplete(
            (catalog, _) ->
                result.complete(
                    Optional.ofNullable(catalog)
                        .filter(fetched -> fetched.version() == cut.catalogVersion())));
  }

  private static List<Result> listFeedPage(Cut cut) {
    FeedCursor cursor = cut.feedCursor();
    return cursor == null ? List.of() : List.of(new Result.Feed(List.of(), cursor.format()));
  }

  /** Returns the name under which clients read {@code cut}. */
  public static String formatName(Cut cut) {
    return NAME_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(cut.toBytes());
  }

  private Cut parseName(String name) {
    try {
      if (name.startsWith(NAME_PREFIX) && name.length() <= MAX_NAME_CHARS) {
        Cut cut =
            Cut.decode(
                new ByteReader(
                    Base64.getUrlDecoder().decode(name.substring(NAME_PREFIX.length()))));
        if (cut.lease().durationMs() <= Limits.MAX_TIMEOUT_MS) {
          requireSameShards(cut);
          return cut;
        }
      }
    } catch (DecodingException | IllegalArgumentException _) {
      // Reported below.
    }
    throw TwofoldException.invalid(
        ErrorCode.MALFORMED, "snapshot is not one that this cluster opened");
  }

  /** A mismatch is not INVALID, because this node's shard counts may be the wrong ones (R23). */
  private void requireSameShards(Cut cut) {
    // Either the cut or this node may lack the shards of a split.
    ShardMap foundingMap = context.foundingMap();
    if (!cut.views().stream()
        .map(ViewAddress::shard)
        .filter(shard -> !foundingMap.isChild(shard))
        .toList()
        .equals(Cut.listShards(foundingMap))) {
      throw new TwofoldException(
          Status.RETRY,
          new TransactionError(
              ErrorCode.SNAPSHOT_LOST, "the snapshot's shards differ from this node's shards"));
    }
  }

  private static Reply createReply(Status status, List<Result> results, @Nullable String name) {
    return new Reply(null, status, results, null, false, false, name, null);
  }
}
