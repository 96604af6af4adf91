package io.twofold.coordinator.gateway;

import static io.twofold.model.Limits.DEFAULT_TIMEOUT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.CoordinatorRequest.Action;
import io.twofold.coordinator.Work;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.transaction.AttemptId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates a client request and encodes it for its coordinator shard. Thread-safe. */
final class RequestBinder {
  private static final int DEFAULT_LEASE_MS = 5_000;

  /**
   * A request that is ready to send.
   *
   * @param id the id to echo, which a read-only {@code request} does not carry
   */
  record BoundRequest(
      @Nullable String id, List<Operation> operations, CoordinatorRequest request) {}

  private final OperationCodec codec;
  private final ShardCounts shardCounts;
  private final ShardRouter router;

  RequestBinder(OperationCodec codec, ShardCounts shardCounts, ShardRouter router) {
    this.router = router;
    this.codec = codec;
    this.shardCounts = shardCounts;
  }

  /** Throws an INVALID {@link TwofoldException} if the request is malformed or over a limit. */
  BoundRequest bind(Request request, Catalog catalog, boolean isBatched) {
    return switch (request) {
      case Request.OneShot oneShot -> bindOneShot(oneShot, catalog, isBatched);
      case Request.Begin begin -> bindBegin(begin);
      case Request.Execute(String handle, int step, List<Operation> operations, int timeoutMs) ->
          bindStep(Action.EXECUTE, handle, step, operations, timeoutMs, catalog);
      case Request.Commit(String handle, int step, List<Operation> operations, int timeoutMs) ->
          bindStep(Action.COMMIT, handle, step, operations, timeoutMs, catalog);
      case Request.Rollback(String handle) ->
          bindStep(Action.ROLLBACK, handle, 0, List.of(), 0, catalog);
      case Request.Abandon(String handle) ->
          bindStep(Action.ABANDON, handle, 0, List.of(), 0, catalog);
      case Request.Resolve(String id) -> bindQuery(new CoordinatorRequest.Resolve(id));
      case Request.GetOutcome(String id) -> bindQuery(new CoordinatorRequest.GetOutcome(id));
      case Request.SnapshotRequest _, Request.FeedRequest _ ->
          throw new IllegalArgumentException("no coordinator shard serves " + request);
    };
  }

  /** Returns whether {@link #bind} might not have thrown {@code error} under other schemas. */
  static boolean dependsOnSchemas(Request request, TransactionError error) {
    if (error.operationIndex() == TransactionError.NO_OPERATION) {
      return false;
    }
    List<Operation> operations =
        switch (request) {
          case Request.OneShot oneShot -> oneShot.operations();
          case Request.Execute execute -> execute.operations();
          case Request.Commit commit -> commit.operations();
          default -> throw new IllegalArgumentException("request has no operations: " + request);
        };
    return error.code() == ErrorCode.UNKNOWN_COLLECTION
        || operations.get(error.operationIndex()) instanceof Operation.RowOperation;
  }

  /** Returns the {@link CoordinatorRequest.CheckId} of a request whose id or handle is valid. */
  static CoordinatorRequest createIdCheck(Request request) {
    return switch (request) {
      case Request.OneShot oneShot -> new CoordinatorRequest.CheckId(oneShot.id(), null, 0);
      case Request.Execute execute -> createIdCheck(Handle.parse(execute.handle()), execute.step());
      case Request.Commit commit -> createIdCheck(Handle.parse(commit.handle()), 0);
      default -> throw new IllegalArgumentException("request has no operations: " + request);
    };
  }

  private static CoordinatorRequest createIdCheck(Handle handle, int step) {
    return new CoordinatorRequest.CheckId(handle.id(), toAttemptId(handle), step);
  }

  private static AttemptId toAttemptId(Handle handle) {
    return new AttemptId(handle.coordinatorShard(), handle.term(), handle.sequence());
  }

  private BoundRequest bindOneShot(Request.OneShot request, Catalog catalog, boolean isBatched) {
    require(!request.operations().isEmpty(), "operations is empty");
    Work work = bindWork(request.id(), request.operations(), catalog);
    int timeoutMs = Limits.resolveDuration(request.timeoutMs(), DEFAULT_TIMEOUT_MS, "timeout_ms");
    String loggedId = work.writes() ? request.id() : null;
    return new BoundRequest(
        request.id(),
        request.operations(),
        new CoordinatorRequest.OneShot(loggedId, timeoutMs, work, isBatched));
  }

  private static BoundRequest bindBegin(Request.Begin request) {
    validateId(request.id());
    byte[] fingerprint = CoordinatorRequest.ANY_FINGERPRINT;
    if (request.fingerprint() != null) {
      // The prefix keeps a description from equalling the encoding of any list of operations.
      byte[] description = ("description:" + request.fingerprint()).getBytes(UTF_8);
      fingerprint = OperationCodec.computeFingerprint(description, description.length);
    }
    int leaseMs = Limits.resolveDuration(request.leaseMs(), DEFAULT_LEASE_MS, "lease_ms");
    return new BoundRequest(
        request.id(),
        List.of(),
        new CoordinatorRequest.Begin(request.id(), leaseMs, fingerprint, request.isPreemptible()));
  }

  private BoundRequest bindStep(
      Action action,
      String handleText,
      int step,
      List<Operation> operations,
      int timeoutMs,
      Catalog catalog) {
    Handle handle = Handle.parse(handleText);
    String id = handle.id();
    boolean isOfThisCluster =
        id == null
            ? handle.coordinatorShard() < shardCounts.coordinator()
            : handle.coordinatorShard() == shardCounts.locateId(id).index();
    if (!isOfThisCluster
        && router.getLeaderNodeId(Endpoint.METADATA, ShardId.METADATA) == ShardRouter.NO_LEADER) {
      // The shard count may be what is wrong, in a file that no peer has accepted.
      throw new TwofoldException(
          Status.UNKNOWN,
          new TransactionError(ErrorCode.UNAVAILABLE, "this node has not heard from its cluster"));
    }
    require(isOfThisCluster, "handle is not one that begin returned");
    require(step >= (action == Action.EXECUTE ? 1 : 0), "step counts from 1");
    return new BoundRequest(
        id,
        operations,
        new CoordinatorRequest.Step(
            id,
            toAttemptId(handle),
            action,
            step,
            Limits.resolveDuration(timeoutMs, DEFAULT_TIMEOUT_MS, "timeout_ms"),
            bindWork(id, operations, catalog).withStoreIds(listStoreIds(operations, catalog))));
  }

  private static List<Integer> listStoreIds(List<Operation> operations, Catalog catalog) {
    return operations.stream().map(catalog::getStoreId).distinct().toList();
  }

  private static BoundRequest bindQuery(CoordinatorRequest query) {
    validateId(query.id());
    return new BoundRequest(query.id(), List.of(), query);
  }

  private Work bindWork(@Nullable String id, List<Operation> operations, Catalog catalog) {
    validateId(id);
    Work work = codec.bind(operations, catalog);
    require(id != null || !work.writes(), "a transaction that writes needs an id");
    return work;
  }

  private static void validateId(@Nullable String id) {
    if (id != null) {
      int byteCount = Limits.requireWellFormed(id, "id").getBytes(UTF_8).length;
      if (byteCount < 1 || byteCount > Limits.MAX_ID_BYTES) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED,
            "id has " + byteCount + " bytes, expected 1 to " + Limits.MAX_ID_BYTES);
      }
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, message);
    }
  }
}
