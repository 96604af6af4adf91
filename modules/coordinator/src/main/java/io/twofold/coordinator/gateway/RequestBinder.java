package io.twofold.coordinator.gateway;

import static io.twofold.model.Limits.DEFAULT_TIMEOUT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.api.Requests;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RowOperationView;
import io.twofold.coordinator.CommitStep;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.CoordinatorRequest.Action;
import io.twofold.coordinator.OwnerIds;
import io.twofold.coordinator.Work;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.SqlTraits;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.InternalArgument;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates a client request and encodes it for its coordinator shard. Thread-safe. */
final class RequestBinder {
  private static final int LEASE_RENEWAL_TIMEOUT_MS = 500;

  private static final int DEFAULT_LEASE_MS = 5_000;

  private final OperationCodec codec;
  private final ShardMap foundingMap;
  private final ShardRouter router;
  private final EventLoop loop;

  RequestBinder(OperationCodec codec, ShardMap foundingMap, ShardRouter router, EventLoop loop) {
    this.loop = loop;
    this.router = router;
    this.codec = codec;
    this.foundingMap = foundingMap;
  }

  /** Throws an INVALID {@link TwofoldException} if the request is malformed or over a limit. */
  CoordinatorRequest bind(RequestView request, Catalog catalog, ClientCall call) {
    return bind(request, catalog, call, _ -> {});
  }

  /** Binds a request for delivery. See {@link OperationCodec} for {@code memoryReserver}. */
  CoordinatorRequest bind(
      RequestView request, Catalog catalog, ClientCall call, LongConsumer memoryReserver) {
    return switch (request.kind()) {
      case TRANSACT -> bindOneShot(request, catalog, call, memoryReserver);
      case BEGIN -> bindBegin(request, call);
      case EXECUTE -> bindStep(Action.EXECUTE, request, catalog, call, memoryReserver);
      case COMMIT -> bindStep(Action.COMMIT, request, catalog, call, memoryReserver);
      case ROLLBACK -> bindStep(Action.ROLLBACK, request, catalog, call, memoryReserver);
      case ABANDON -> bindStep(Action.ABANDON, request, catalog, call, memoryReserver);
      case RESOLVE -> new CoordinatorRequest.Resolve(readId(request));
      case GET_OUTCOME -> new CoordinatorRequest.GetOutcome(readId(request));
      case OPEN_SNAPSHOT, CLOSE_SNAPSHOT, FEED ->
          throw new IllegalArgumentException("no coordinator shard serves " + request.kind());
    };
  }

  /**
   * Binds a request only to compare it with an outcome; the result must never run. It may do what
   * an earlier release allowed. An insert may omit any column, since a restore or an import removes
   * the defaults that PostgreSQL computed.
   */
  CoordinatorRequest bindForComparison(RequestView request, Catalog catalog, ClientCall call) {
    try {
      return bind(request, catalog, call);
    } catch (TwofoldException _) {
      Map<String, Catalog.Table> tables = new LinkedHashMap<>();
      for (int index = 0; index < request.getOperationCount(); index++) {
        if (request.readOperation(index) instanceof RowOperationView row) {
          tables.computeIfAbsent(
              row.table().toString(), name -> relaxTable(catalog.getTable(name)));
        }
      }
      return new RequestBinder(codec.createComparingCodec(), foundingMap, router, loop)
          .bind(
              request,
              new Catalog(catalog.version(), catalog.nextId(), tables, catalog.collections()),
              call);
    }
  }

  private static Catalog.Table relaxTable(Catalog.Table table) {
    TableSchema schema = table.schema();
    return table.withSchema(
        new TableSchema(
            schema.name(),
            schema.partitionKey(),
            schema.clusteringKey(),
            schema.columns().stream()
                .map(column -> schema.isKeyColumn(column.name()) ? column : relaxColumn(column))
                .toList()));
  }

  /** Of a column's traits, only the rounding of a {@code real} affects a fingerprint. */
  private static Column relaxColumn(Column column) {
    return column
        .withNullable()
        .withTraits(
            column.traits().isReal() ? SqlTraits.NONE.withType(SqlTraits.REAL) : SqlTraits.NONE);
  }

  /** Returns whether the handle of {@code request} names a shard that {@code catalog} lacks. */
  boolean hasUnknownShard(RequestView request, Catalog catalog) {
    return switch (request.kind()) {
      case EXECUTE, COMMIT, ROLLBACK, ABANDON ->
          Handle.parse(request.handle()).coordinatorShard()
              >= catalog.getShardMap(foundingMap).getShardCount(Role.COORDINATOR);
      default -> false;
    };
  }

  /** Returns whether {@link #bind} might not have thrown {@code error} under other schemas. */
  static boolean dependsOnSchemas(Request request, TransactionError error, Catalog catalog) {
    if (error.operationIndex() == TransactionError.NO_OPERATION) {
      // The feed lowers the limit of a request's size.
      return error.code() == ErrorCode.TOO_LARGE && catalog.hasFeed();
    }
    Operation operation = Requests.getOperations(request).get(error.operationIndex());
    // A cursor contains the id of its collection, and a lookup names an index. Release 0.6.0
    // accepted parameters that are out of range.
    return error.code() == ErrorCode.UNKNOWN_COLLECTION
        || operation instanceof Operation.RowOperation
        || operation instanceof Operation.DocumentExpressionSet
        || operation instanceof Operation.DocumentConditionalWrite
        || (operation instanceof Operation.DocumentScan scan
            && (scan.cursor() != null || scan.index() != null));
  }

  /** Returns the {@link CoordinatorRequest.CheckId} of a request whose id or handle is valid. */
  CoordinatorRequest createIdCheck(RequestView request, ClientCall call) {
    int timeoutMs = computeRemainingMs(request, call);
    return switch (request.kind()) {
      case TRANSACT ->
          new CoordinatorRequest.CheckId(
              request.id().toOptionalString(), null, 0, timeoutMs, null, OwnerIds.NONE);
      case EXECUTE -> createIdCheck(request, request.step(), timeoutMs, call);
      case COMMIT -> createIdCheck(request, 0, timeoutMs, call);
      default -> throw new IllegalArgumentException("request has no operations: " + request.kind());
    };
  }

  /** Returns a check that only renews a step's lease, or null without a step or a valid handle. */
  @Nullable CoordinatorRequest createLeaseRenewal(ClientCall call, int shardCount) {
    try {
      String handleText = RequestView.findStepHandle(call.getEncodedRequest());
      if (handleText == null) {
        return null;
      }
      Handle handle = Handle.parse(handleText);
      return handle.coordinatorShard() < shardCount
          ? new CoordinatorRequest.CheckId(
              handle.id(),
              toAttemptId(handle),
              0,
              LEASE_RENEWAL_TIMEOUT_MS,
              null,
              getGatedOwnerId(call))
          : null;
    } catch (TwofoldException _) {
      return null;
    }
  }

  private CoordinatorRequest createIdCheck(
      RequestView request, int step, int timeoutMs, ClientCall call) {
    Handle handle = Handle.parse(request.handle());
    return new CoordinatorRequest.CheckId(
        handle.id(),
        toAttemptId(handle),
        step,
        timeoutMs,
        readCommitStep(request, call),
        getGatedOwnerId(call));
  }

  /**
   * Before cluster version 7, a gateway of release 0.6.0 may have begun the transaction without an
   * owner.
   */
  private long getGatedOwnerId(ClientCall call) {
    return Feature.HANDLE_OWNERS.isEnabledAt(loop.getClusterVersion())
        ? call.getRequiredOwnerId()
        : OwnerIds.NONE;
  }

  private static @Nullable CommitStep readCommitStep(RequestView request, ClientCall call) {
    return request.kind() == RequestView.Kind.COMMIT && request.getOperationCount() > 0
        ? new CommitStep(request.step(), request.computeOperationsChecksum(), call.callId)
        : null;
  }

  private static AttemptId toAttemptId(Handle handle) {
    return new AttemptId(handle.coordinatorShard(), handle.term(), handle.sequence());
  }

  private CoordinatorRequest bindOneShot(
      RequestView request, Catalog catalog, ClientCall call, LongConsumer memoryReserver) {
    require(request.getOperationCount() > 0, "operations is empty");
    String id = request.id().isPresent() ? readId(request) : null;
    int timeoutMs = computeRemainingMs(request, call);
    Work work = bindWork(id, request, catalog, call, memoryReserver);
    if (call.isCatalogFetched) {
      // A fence may have refused it, and admits it next time if its stores are unchanged (R261).
      work =
          work.withStoreIds(
              IntStream.range(0, request.getOperationCount())
                  .mapToObj(index -> request.readOperation(index).getStoreId(catalog))
                  .distinct()
                  .toList());
    }
    return new CoordinatorRequest.OneShot(
        work.writes() ? id : null,
        timeoutMs,
        call.lockHolder == null ? work : work.omitFromFeed(),
        call.isBatched(),
        call.isPreemptible(),
        call.callId);
  }

  private CoordinatorRequest bindBegin(RequestView request, ClientCall call) {
    String id = request.id().isPresent() ? readId(request) : null;
    byte[] fingerprint = CoordinatorRequest.ANY_FINGERPRINT;
    if (request.fingerprint() != null) {
      // The prefix keeps a description from equalling the encoding of any list of operations.
      byte[] description = ("description:" + request.fingerprint()).getBytes(UTF_8);
      fingerprint = WorkBuilder.computeFingerprint(description, loop.getClusterVersion());
    }
    int leaseMs = Limits.resolveDuration(request.leaseMs(), DEFAULT_LEASE_MS, "lease_ms");
    return new CoordinatorRequest.Begin(
        id, leaseMs, fingerprint, call.isPreemptible(), call.getOwnerId());
  }

  private CoordinatorRequest bindStep(
      Action action,
      RequestView request,
      Catalog catalog,
      ClientCall call,
      LongConsumer memoryReserver) {
    Handle handle = Handle.parse(request.handle());
    String id = handle.id();
    ShardMap shardMap = catalog.getShardMap(foundingMap);
    boolean isOfThisCluster =
        id == null
            ? handle.coordinatorShard() < shardMap.getShardCount(Role.COORDINATOR)
            : handle.coordinatorShard() == shardMap.locateId(id).index();
    if (!isOfThisCluster
        && shardMap.listSplits().isEmpty()
        && router.getLeaderNodeId(Endpoint.METADATA, ShardId.METADATA) == ShardRouter.NO_LEADER) {
      // The shard count may be what is wrong, in a file that no peer has accepted. Splits come only
      // from the cluster, and leave the handles of their parents.
      throw new TwofoldException(
          Status.UNKNOWN,
          new TransactionError(ErrorCode.UNAVAILABLE, "this node has not heard from its cluster"));
    }
    // After a restore or an import to another shard count, the id may have the handle's outcome.
    require(isOfThisCluster || id != null, "handle is not one that begin returned");
    require(request.step() >= (action == Action.EXECUTE ? 1 : 0), "step counts from 1");
    int timeoutMs = computeRemainingMs(request, call);
    if (id != null) {
      validateIdLength(id.getBytes(UTF_8).length);
    }
    return new CoordinatorRequest.Step(
        id,
        toAttemptId(handle),
        action,
        request.step(),
        timeoutMs,
        bindWork(id, request, catalog, call, memoryReserver),
        readCommitStep(request, call),
        OwnerIds.hasScope(call.getOwnerId()) ? call.getRequiredOwnerId() : getGatedOwnerId(call));
  }

  private Work bindWork(
      @Nullable String id,
      RequestView request,
      Catalog catalog,
      ClientCall call,
      LongConsumer memoryReserver) {
    Work work =
        codec.bind(
            request,
            listArguments(request, catalog, call),
            catalog,
            loop.getClusterVersion(),
            memoryReserver);
    require(id != null || !work.writes(), "a transaction that writes needs an id");
    return work;
  }

  private Map<Integer, InternalArgument> listArguments(
      RequestView request, Catalog catalog, ClientCall call) {
    Map<Integer, List<String>> parents = call.listForbiddenParents(request, catalog);
    if (parents.isEmpty()
        || !Feature.SCOPED_TRIGGER_REFERENCES.isEnabledAt(loop.getClusterVersion())) {
      return call.internalArguments;
    }
    Map<Integer, InternalArgument> arguments = new HashMap<>();
    parents.forEach(
        (index, tables) -> arguments.put(index, new InternalArgument.ForbiddenParents(tables)));
    return arguments;
  }

  private static int computeRemainingMs(RequestView request, ClientCall call) {
    int timeoutMs = Limits.resolveDuration(request.timeoutMs(), DEFAULT_TIMEOUT_MS, "timeout_ms");
    return Math.max(1, timeoutMs - call.getQueuedMs());
  }

  private static String readId(RequestView request) {
    validateIdLength(request.id().length());
    return request.id().toString();
  }

  static void validateIdLength(int byteCount) {
    if (byteCount < 1 || byteCount > Limits.MAX_ID_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "id has " + byteCount + " bytes, expected 1 to " + Limits.MAX_ID_BYTES);
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, message);
    }
  }

  static int getTimeoutMs(RequestView request) {
    return request.timeoutMs() > 0 ? request.timeoutMs() : Limits.DEFAULT_TIMEOUT_MS;
  }
}
