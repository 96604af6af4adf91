package io.twofold.server.access;

import io.twofold.api.Requests;
import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.TemplateEncoder;
import io.twofold.coordinator.gateway.CallBatch;
import io.twofold.model.ArchiveService;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveVerification;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ColdStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep;
import io.twofold.model.Inspection;
import io.twofold.model.Limits;
import io.twofold.model.NodeState;
import io.twofold.model.Priority;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.Feature;
import io.twofold.runtime.RequestMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's services, restricted to one caller's {@link Permission}. */
public final class Session {
  private static final Logger logger = LoggerFactory.getLogger(Session.class);

  /** The memory of a reply with an error, which waits for the slowest one of its batch. */
  private static final int BYTES_PER_BATCH_REPLY = 256;

  private static final Pattern LOGGED_URL = Pattern.compile("(s3://|/)[^:@?#]*");

  /** A batch of this size shares its fixed costs without waiting for a tick. */
  private static final int MIN_UNTICKED_BATCH_SIZE = 128;

  /** The first transactions of a large batch run while the later ones are bound. */
  private static final int MAX_CALLS_PER_SUBMISSION = 256;

  /** Collects the calls that {@code thread} starts. A large member starts on another thread. */
  private record OpenBatch(CallBatch calls, Thread thread) {}

  private volatile @Nullable OpenBatch openBatch;
  private final GuardedServices services;
  private final Grant grant;
  final RequestMemory memory;

  /** For transactions that share one reply, the size of their results so far. */
  final @Nullable AtomicLong batchBytes;

  /** The sampled trace context of the exchange's headers, or null. */
  final @Nullable String traceParent;

  Session(
      GuardedServices services,
      Grant grant,
      @Nullable String traceParent,
      RequestMemory memory,
      @Nullable AtomicLong batchBytes) {
    this.services = services;
    this.grant = grant;
    this.traceParent = traceParent;
    this.memory = memory;
    this.batchBytes = batchBytes;
  }

  public LargeRequests getLargeRequests() {
    return services.largeRequests();
  }

  /** Decodes and submits a request. The future completes normally, with INVALID for bad input. */
  public CompletableFuture<Reply> submit(@Nullable String id, Supplier<Request> decoder) {
    try {
      Request request = decoder.get();
      TemplateEncoder.Encoding encoding =
          request instanceof Request.OneShot oneShot ? TemplateEncoder.tryEncode(oneShot) : null;
      if (encoding != null) {
        return submitEncoded(encoding.request(), encoding.template());
      }
      byte[] encoded = RequestWire.encode(request);
      // A large request is bound in a task of its own, when its JSON is no longer reachable.
      return getLargeRequests().start(encoded.length, () -> submitEncoded(encoded));
    } catch (RuntimeException e) {
      return CompletableFuture.completedFuture(createFailureReply(id, e));
    }
  }

  /** Like {@link #submit}, for a step. Even bad input restarts the lease of {@code handle}. */
  public CompletableFuture<Reply> submitStep(@Nullable String handle, Supplier<Request> decoder) {
    try {
      return submitEncoded(RequestWire.encode(decoder.get()));
    } catch (RuntimeException e) {
      Reply refusal = createFailureReply(null, e);
      // Steps count from 1, so the gateway refuses step 0, and renews the lease as for any refusal.
      return handle == null
          ? CompletableFuture.completedFuture(refusal)
          : submit(null, () -> new Request.Execute(handle, 0, List.of(), 0))
              .thenApply(_ -> refusal);
    }
  }

  /** Like {@link #submit}, for the wire bytes of a request. */
  public CompletableFuture<Reply> submitEncoded(byte[] encodedRequest) {
    return submitEncoded(encodedRequest, null);
  }

  private CompletableFuture<Reply> submitEncoded(
      byte[] encodedRequest, @Nullable RequestTemplate template) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    OpenBatch batch = openBatch;
    start(
        new SessionCall(this, encodedRequest, template) {
          @Override
          protected void sendReply(Reply reply) {
            future.complete(reply);
          }
        },
        batch != null && batch.thread.equals(Thread.currentThread()) ? batch.calls : null);
    return future;
  }

  /** See {@link io.twofold.coordinator.gateway.CallService#start} for {@code batch}. */
  void start(SessionCall call, @Nullable CallBatch batch) {
    String id = null;
    try {
      Caller caller = getCaller();
      boolean isReader = caller.permission() == Permission.READ;
      // Any other request needs at most the permission WRITE.
      if (isReader || RequestWire.mayBeFeedRequest(call.getEncodedRequest())) {
        Request request = call.decodeRequest();
        id = Requests.getId(request);
        Permission required = Permission.findRequired(request);
        // The reply is recorded in the audit log.
        if (caller.permission().compareTo(required) < 0) {
          throw createPermissionError(caller.permission(), required);
        }
        if (request instanceof Request.DisableFeed disable) {
          requireChangeToken(disable.token());
        }
        if (required == Permission.ADMIN) {
          startFeedChange(call, request, caller);
          return;
        }
      }
      call.setOwner(caller.ownerId(), caller.permission() == Permission.ADMIN);
      if (caller.scope() != null && !applyScope(call, caller.scope())) {
        return;
      }
      if (caller.priority() == Priority.BACKGROUND) {
        call.markBackground();
      }
      if (isReader) {
        call.markPreemptible();
      }
      if (batchBytes != null) {
        call.markBatched();
      }
      if (batch == null) {
        services.transactions().start(call);
      } else {
        services.transactions().start(call, batch);
      }
    } catch (RuntimeException e) {
      call.complete(createFailureReply(id, e));
    }
  }

  /** Returns false if it has refused {@code call}. */
  private boolean applyScope(SessionCall call, Scope scope) {
    RequestView request = call.openRequest();
    RequestView.Kind kind = request.kind();
    int operationCount = request.getOperationCount();
    call.setScope(scope);
    call.setReplyFilter(reply -> scope.filterReply(kind, operationCount, reply));
    try {
      scope.requireOperations(request);
      scope.idPrefixes().requireId(request, services.transactions().getClusterVersion());
    } catch (TwofoldException e) {
      call.complete(createFailureReply(request.id().toOptionalString(), e));
      return false;
    }
    return true;
  }

  void recordIfDenied(Reply reply) {
    if (reply.error() != null && reply.error().code() == ErrorCode.PERMISSION_DENIED) {
      var _ = recordRefusal(new TwofoldException(reply.status(), reply.error()));
    }
  }

  private TwofoldException recordRefusal(TwofoldException refusal) {
    return services.auditLog().recordRefusal(grant.getOrigin(), refusal);
  }

  private void startFeedChange(SessionCall call, Request request, Caller caller) {
    String callName = request instanceof Request.EnableFeed ? "enable_feed" : "disable_feed";
    AuditLog auditLog = services.auditLog();
    call.setOwner(caller.ownerId(), true);
    var _ =
        auditLog
            .recordCall(grant.getOrigin(), callName, "")
            .thenAccept(
                number -> {
                  call.setReplyFilter(
                      reply -> {
                        var _ = auditLog.recordResult(grant.getOrigin(), number, reply.error());
                        return reply;
                      });
                  services.transactions().start(call);
                })
            .exceptionally(
                failure -> {
                  call.complete(createFailureReply(null, toTwofoldException(failure)));
                  return null;
                });
  }

  private <T> CompletableFuture<T> runAdminCall(
      String callName, Object details, Supplier<CompletableFuture<T>> call) {
    requirePermission(Permission.ADMIN);
    return services.auditLog().runCall(grant.getOrigin(), callName, details.toString(), call);
  }

  private void admitRepeatedAdminCall(String callName) {
    requirePermission(Permission.ADMIN);
    services.auditLog().recordRepeatedCall(grant.getOrigin(), callName);
  }

  private Caller getCaller() {
    try {
      return grant.getCaller();
    } catch (TwofoldException e) {
      throw recordRefusal(e);
    }
  }

  RequestTimer getTimer() {
    return services.timer();
  }

  public static Reply createFailureReply(@Nullable String id, RuntimeException failure) {
    TwofoldException cause = toTwofoldException(failure);
    return Reply.ofError(id, cause.getStatus(), cause.getError());
  }

  /**
   * Submits independent transactions, and completes with their replies in order.
   *
   * @param submitter submits one of them through the session that it is given
   */
  public <T> CompletableFuture<List<Reply>> submitBatch(
      List<T> transactions, BiFunction<Session, T, CompletableFuture<Reply>> submitter) {
    Limits.requireBatchSize(transactions.size());
    long replyBytes = (long) BYTES_PER_BATCH_REPLY * transactions.size();
    if (!memory.reply().tryReserve(replyBytes, ByteBudget.Priority.ofSize(replyBytes))) {
      throw Refusals.createOverloadError(false, memory.reply().getBudget().describeShortage());
    }
    Session batchSession = new Session(services, grant, traceParent, memory, new AtomicLong());
    List<CompletableFuture<Reply>> replies = new ArrayList<>(transactions.size());
    CallBatch calls = new CallBatch();
    boolean skipsTick = transactions.size() >= MIN_UNTICKED_BATCH_SIZE;
    batchSession.openBatch = new OpenBatch(calls, Thread.currentThread());
    try {
      for (T transaction : transactions) {
        replies.add(submitter.apply(batchSession, transaction));
        if (calls.size() >= MAX_CALLS_PER_SUBMISSION) {
          services.transactions().submitBatch(calls, skipsTick);
        }
      }
    } finally {
      batchSession.openBatch = null;
      services.transactions().submitBatch(calls, skipsTick);
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> replies.stream().map(CompletableFuture::join).toList());
  }

  public CompletableFuture<ChangeToken> issueChangeToken() {
    return runAdminCall("issue_change_token", "", services.cluster()::issueChangeToken);
  }

  public CompletableFuture<Catalog> changeSchema(SchemaChange change, @Nullable ChangeToken token) {
    requirePermission(Permission.ADMIN);
    if (!change.isAdditive()) {
      requireChangeToken(token);
    }
    return runAdminCall(
        "change_schema", change, () -> services.cluster().changeSchema(change, token));
  }

  public CompletableFuture<AttachmentPlan> planAttachment(List<String> tableNames) {
    return runAdminCall(
        "plan_attachment", tableNames, () -> services.cluster().planAttachment(tableNames));
  }

  public CompletableFuture<List<Long>> fetchNextValues(String table, String column, int count) {
    requirePermission(Permission.WRITE);
    requireScope(new ClusterService.Target.Row(table, Map.of()));
    return filterByScope(
        services.cluster().fetchNextValues(table, column, count), (_, values) -> values);
  }

  public CompletableFuture<List<Long>> advanceSequence(
      String table, String column, List<Long> usedValues) {
    requirePermission(Permission.WRITE);
    requireScope(new ClusterService.Target.Row(table, Map.of()));
    return filterByScope(
        services.cluster().advanceSequence(table, column, usedValues), (_, range) -> range);
  }

  public CompletableFuture<byte[]> exchangeBackupMessage(byte[] message) {
    admitRepeatedAdminCall("backup");
    return services.cluster().exchangeBackupMessage(message);
  }

  public CompletableFuture<Void> forgetResults(String id) {
    return runAdminCall("forget_results", id, () -> services.cluster().forgetResults(id));
  }

  public CompletableFuture<ImportStep.Response> runImportStep(ImportStep step) {
    admitRepeatedAdminCall("import " + step.getClass().getSimpleName());
    return services.cluster().runImportStep(step);
  }

  public CompletableFuture<ClusterStatus> changeCluster(
      ClusterChange change, @Nullable ChangeToken token) {
    requirePermission(Permission.ADMIN);
    requireChangeToken(token);
    ClusterService cluster = services.cluster();
    boolean needsIdPrefixes =
        change instanceof ClusterChange.Finalize
            && !Feature.REQUIRED_ID_PREFIXES.isEnabledAt(
                services.transactions().getClusterVersion());
    return runAdminCall(
        "change_cluster",
        change,
        () ->
            needsIdPrefixes
                ? cluster
                    .getStatus()
                    .thenAccept(this::requireIdPrefixes)
                    .thenCompose(_ -> cluster.changeCluster(change, token))
                : cluster.changeCluster(change, token));
  }

  /**
   * A finalization must not take every id from an application that is running. Each node has its
   * own token file, and reports such tokens in its warnings.
   */
  private void requireIdPrefixes(ClusterStatus status) {
    List<String> tokenNames = services.authenticator().listTokensWithoutIdPrefix();
    if (!tokenNames.isEmpty()) {
      throw createPrefixRefusal(IdPrefixes.describeMissingPrefixes(tokenNames));
    }
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      for (String warning : node.warnings()) {
        if (IdPrefixes.describesMissingPrefixes(warning)) {
          throw createPrefixRefusal("on " + node.name() + ", " + warning);
        }
      }
    }
    if (!services.authenticator().equals(Authenticator.TRUST_ALL)) {
      requireTokenReports(status);
    }
  }

  /** A node that is starting or runs an earlier release has not reported its tokens. */
  private static void requireTokenReports(ClusterStatus status) {
    int version = Feature.REQUIRED_ID_PREFIXES.getVersion();
    List<String> names =
        status.nodes().stream()
            .filter(node -> node.state() != NodeState.REMOVED)
            .filter(node -> !node.reachable() || node.maxClusterVersion() < version)
            .map(ClusterStatus.NodeStatus::name)
            .toList();
    if (!names.isEmpty()) {
      throw TwofoldException.invalid(
          ErrorCode.UNAVAILABLE,
          "cannot check the tokens for cluster version %d, because its release is not running on %s. Start it there, or use `twofold cluster remove`"
              .formatted(version, String.join(", ", names)));
    }
  }

  private static TwofoldException createPrefixRefusal(String problem) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, problem + ", and finalize again");
  }

  public CompletableFuture<ArchiveStatus> startArchive(
      String url, @Nullable String retention, @Nullable ChangeToken token) {
    // A URL that the archive will refuse may have a password or a signed query.
    String details =
        (LOGGED_URL.matcher(url).matches() ? url : "an omitted URL")
            + (retention == null ? "" : " with retention " + retention);
    return runAdminCall(
        "start_archive",
        details,
        () -> services.cluster().getArchive().startArchive(url, retention, token));
  }

  public CompletableFuture<ArchiveStatus> stopArchive(@Nullable ChangeToken token) {
    requirePermission(Permission.ADMIN);
    requireChangeToken(token);
    return runAdminCall(
        "stop_archive", "", () -> services.cluster().getArchive().stopArchive(token));
  }

  public CompletableFuture<ArchiveStatus> getArchiveStatus() {
    return filterByScope(
        services.cluster().getArchive().getArchiveStatus(),
        (_, status) -> StatusFilter.filterArchive(status));
  }

  /**
   * Polls the verification with {@code verificationId}, or without one runs a whole verification.
   */
  public CompletableFuture<ArchiveVerification> verifyArchive(
      @Nullable String verificationId, boolean isDeep) {
    admitRepeatedAdminCall("verify_archive");
    ArchiveService archive = services.cluster().getArchive();
    return verificationId == null
        ? archive.verifyArchive(isDeep)
        : archive.pollVerification(verificationId, isDeep);
  }

  public CompletableFuture<ColdStatus> startColdTier(String url) {
    return runAdminCall(
        "start_cold_tier",
        LOGGED_URL.matcher(url).matches() ? url : "an omitted URL",
        () -> services.cluster().getColdTier().startColdTier(url));
  }

  public CompletableFuture<ColdStatus> setTiering(
      String collection, String after, @Nullable ChangeToken token) {
    return runAdminCall(
        "set_tiering",
        collection + " after " + after,
        () -> services.cluster().getColdTier().setTiering(collection, after, token));
  }

  public CompletableFuture<ColdStatus> getColdStatus() {
    return filterByScope(
        services.cluster().getColdTier().getColdStatus(), StatusFilter::filterCold);
  }

  public CompletableFuture<ColdStatus> deleteColdPin(String name) {
    return runAdminCall(
        "delete_cold_pin", name, () -> services.cluster().getColdTier().deletePin(name));
  }

  public CompletableFuture<Catalog> getCatalog() {
    return filterByScope(services.cluster().getCatalog(), Scope::filterCatalog);
  }

  /** Applies {@code filter} to a result, and filters a failure, if the caller has a scope. */
  private <T> CompletableFuture<T> filterByScope(
      CompletableFuture<T> result, BiFunction<Scope, T, T> filter) {
    Scope scope = getCaller().scope();
    return scope == null
        ? result
        : result.handle(
            (value, failure) -> {
              if (failure != null) {
                throw Scope.filterFailure(toTwofoldException(failure));
              }
              return filter.apply(scope, value);
            });
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    return filterByScope(services.cluster().getStatus(), StatusFilter::filterStatus);
  }

  public CompletableFuture<ClusterStatus.ShardStatus> locate(ClusterService.Target target) {
    requireScope(target);
    return filterByScope(
        services.cluster().locate(target), (_, shard) -> StatusFilter.filterShard(shard));
  }

  private void requireScope(ClusterService.Target target) {
    Scope scope = getCaller().scope();
    if (scope != null) {
      try {
        scope.requireTarget(target);
      } catch (TwofoldException e) {
        throw recordRefusal(e);
      }
    }
  }

  public CompletableFuture<Inspection> inspect() {
    if (getCaller().scope() != null) {
      throw recordRefusal(
          TwofoldException.invalid(
              ErrorCode.PERMISSION_DENIED,
              "an inspection shows the keys of all stores, so it needs a token without a scope"));
    }
    return services.cluster().inspect();
  }

  /** Throws an INVALID {@link TwofoldException} unless the caller has {@code required}. */
  public void requirePermission(Permission required) {
    Permission permission = getCaller().permission();
    if (permission.compareTo(required) < 0) {
      throw recordRefusal(createPermissionError(permission, required));
    }
  }

  private static TwofoldException createPermissionError(
      Permission permission, Permission required) {
    return TwofoldException.invalid(
        ErrorCode.PERMISSION_DENIED,
        "the call needs the right " + required + ", and the token has " + permission);
  }

  /** Returns what to tell a caller about a failure. A bug is logged, and its effect is UNKNOWN. */
  public static TwofoldException toTwofoldException(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof TwofoldException expected) {
      return expected;
    }
    logger.error("A call failed unexpectedly", failure);
    return new TwofoldException(
        Status.UNKNOWN,
        new TransactionError(ErrorCode.UNAVAILABLE, "internal error; see the node's log"));
  }

  /**
   * Only a token shows which state the sender meant to change, after any delay on the way (R24).
   */
  private static void requireChangeToken(@Nullable ChangeToken token) {
    if (token == null) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "this change needs a change_token, so that a delayed copy cannot undo later changes;"
              + " get one from POST /v1/change-tokens or IssueChangeToken");
    }
  }
}
