package io.twofold.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.twofold.api.TraceParents;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.AuditLog;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.IdentityCheck;
import io.twofold.server.access.Permission;
import io.twofold.server.access.Session;
import io.twofold.server.json.CollectionJson;
import io.twofold.server.json.FeedJson;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.JsonOutput;
import io.twofold.server.json.RecordJson;
import io.twofold.server.json.ReplyJson;
import io.twofold.server.json.RequestJson;
import io.twofold.server.json.SchemaJson;
import io.twofold.server.json.SettingJson;
import io.twofold.server.json.StatusJson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Every HTTP call, by method and path. */
final class Routes {
  private static final Pattern NAMED_PATH =
      Pattern.compile("(/v1/(?:tables|collections)/)([^/]+)(/(?:columns|indexes)/(?=.)|.*)([^/]*)");

  private static final Pattern STEP_PATH = Pattern.compile("/v1/transactions/(?!batch|begin)");

  private static final Pattern ABSOLUTE_TARGET =
      Pattern.compile("(?is)https?://([\\w.:\\[\\]-]++)(?:/|(?=\\?)|$)(.*)");

  private interface Handler {
    CompletableFuture<Response> handle(HttpCall call);
  }

  private final OriginGuard guard;
  private final IdentityCheck identityCheck;
  private final GuardedServices services;
  private final Map<String, Map<String, Handler>> handlersByPath = new HashMap<>();

  Routes(
      OriginGuard guard,
      IdentityCheck identityCheck,
      GuardedServices services,
      PrometheusMeterRegistry meters) {
    this.guard = guard;
    this.identityCheck = identityCheck;
    this.services = services;
    add("POST", "/v1/transactions", call -> submit(call, RequestJson::readOneShot));
    add("POST", "/v1/transactions/batch", Routes::submitBatch);
    add("POST", "/v1/transactions/begin", call -> submit(call, RequestJson::readBegin));
    add("POST", "/v1/transactions/execute", call -> submitStep(call, RequestJson::readExecute));
    add("POST", "/v1/transactions/commit", call -> submitStep(call, RequestJson::readCommit));
    add("POST", "/v1/transactions/rollback", call -> submit(call, RequestJson::readRollback));
    add("POST", "/v1/transactions/abandon", call -> submit(call, RequestJson::readAbandon));
    add("POST", "/v1/snapshots", Routes::openSnapshot);
    add("POST", "/v1/snapshots/close", call -> submit(call, RequestJson::readCloseSnapshot));
    add("POST", "/v1/feed/enable", call -> changeFeed(call, true));
    add("POST", "/v1/feed/disable", call -> changeFeed(call, false));
    add(
        "POST",
        "/v1/feed/read",
        call -> callFeed(call, FeedJson::readRequest, FeedJson::encodePage));
    add("POST", "/v1/outcomes/resolve", Routes::resolve);
    add("POST", "/v1/outcomes/forget-results", Routes::forgetResults);
    add("GET", "/v1/outcomes", Routes::getOutcome);

    add(
        "GET",
        "/v1/tables",
        call -> respond(call.openSession().getCatalog(), SchemaJson::encodeTables));
    add(
        "POST",
        "/v1/change-tokens",
        call -> respond(call.openSession().issueChangeToken(), SchemaJson::encodeChangeToken));
    add("POST", "/v1/tables", Routes::createTable);
    add(
        "GET",
        "/v1/tables/*",
        call -> respondWithTable(call.openSession().getCatalog(), call.name()));
    add(
        "DELETE",
        "/v1/tables/*",
        call -> changeByName(call, call.name(), SchemaChange.DropTable::new));
    add(
        "POST",
        "/v1/tables/*/attach",
        call ->
            respondWithTable(
                call.changeSchema(new SchemaChange.AttachTable(call.name())), call.name()));
    add(
        "POST",
        "/v1/tables/*/detach",
        call -> changeByName(call, call.name(), SchemaChange.DetachTable::new));
    add(
        "POST",
        "/v1/attachments/tables",
        call ->
            respond(
                call.changeSchema(new SchemaChange.AttachAllTables(false)),
                SchemaJson::encodeTables));
    add(
        "POST",
        "/v1/attachments/managed-tables",
        call ->
            respond(
                call.changeSchema(new SchemaChange.AttachAllTables(true)),
                SchemaJson::encodeTables));
    add(
        "POST",
        "/v1/tables/*/columns",
        call ->
            changeColumn(
                call,
                new SchemaChange.AddColumn(call.name(), SchemaJson.readColumn(call.parseBody()))));
    add(
        "PATCH",
        "/v1/tables/*/columns/*",
        call ->
            changeColumn(
                call,
                SchemaJson.readColumnChange(call.name(), call.getLastSegment(), call.parseBody())));
    add(
        "DELETE",
        "/v1/tables/*/columns/*",
        call ->
            changeColumn(call, new SchemaChange.DropColumn(call.name(), call.getLastSegment())));
    add(
        "GET",
        "/v1/collections",
        call -> respond(call.openSession().getCatalog(), CollectionJson::encodeCollections));
    add(
        "POST",
        "/v1/collections",
        call -> {
          SchemaChange.CreateCollection creation = CollectionJson.readCreation(call.parseBody());
          return changeByName(call, creation.name(), _ -> creation);
        });
    add(
        "DELETE",
        "/v1/collections/*",
        call -> changeByName(call, call.name(), SchemaChange.DropCollection::new));
    add(
        "POST",
        "/v1/collections/*/detach",
        call -> changeByName(call, call.name(), SchemaChange.DetachCollection::new));
    add(
        "POST",
        "/v1/collections/*/attach",
        call ->
            changeByName(
                call,
                call.name(),
                name ->
                    call.hasBody()
                        ? CollectionJson.readAttachment(name, call.parseBody())
                        : new SchemaChange.AttachCollection(name)));

    add(
        "GET",
        "/v1/status",
        call -> respond(call.openSession().getStatus(), StatusJson::encodeCluster));
    add("PATCH", "/v1/cluster/settings", Routes::changeSetting);
    add("POST", "/v1/cluster/recover", Routes::recoverCluster);
    add("POST", "/v1/cluster/finalize", Routes::finalizeUpgrade);
    add("POST", "/v1/shards/split", Routes::splitShards);
    add("GET", "/v1/locate", call -> respond(locate(call), StatusJson::encodeShard));
    add("GET", "/v1/inspection", call -> respond(call.openSession().inspect(), RecordJson::encode));
    add("GET", "/v1/expiry", ExpiryRoutes::getStatus);
    add("POST", "/v1/expiry/pause", ExpiryRoutes::pausePolicies);
    add("POST", "/v1/expiry/resume", ExpiryRoutes::resumePolicies);
    addIndexRoutes("/v1/tables/*/indexes", new IndexRoutes(true));
    addIndexRoutes("/v1/collections/*/indexes", new IndexRoutes(false));
    add("POST", "/v1/attachments/plan", AttachmentRoutes::planAttachment);
    add("POST", "/v1/attachments/altered-tables", AttachmentRoutes::alterAndAttachTables);
    add("POST", "/v1/detachments/tables", AttachmentRoutes::detachTables);
    add("POST", "/v1/tables/*/next-values", AttachmentRoutes::fetchNextValues);
    add("POST", "/v1/tables/*/expiry", ExpiryRoutes::setTablePolicy);
    add("POST", "/v1/collections/*/expiry", ExpiryRoutes::setCollectionPolicy);
    add("GET", "/v1/archive", ArchiveRoutes::getStatus);
    add("POST", "/v1/archive/start", ArchiveRoutes::startArchive);
    add("POST", "/v1/archive/stop", ArchiveRoutes::stopArchive);
    add("POST", "/v1/archive/verify", ArchiveRoutes::verifyArchive);
    add("GET", "/v1/cold", ColdRoutes::getStatus);
    add("POST", "/v1/cold/start", ColdRoutes::startColdTier);
    add("POST", "/v1/cold/unpin", ColdRoutes::deletePin);
    add("POST", "/v1/collections/*/tiering", ColdRoutes::setTiering);
    add("GET", "/health", HealthRoutes::getHealth);
    add("GET", "/ready", call -> HealthRoutes.getReadiness(call, identityCheck.history().get()));
    add("GET", "/metrics", call -> scrapeMetrics(call, meters));
    Dashboard.loadResponsesByPath()
        .forEach((path, file) -> add("GET", path, _ -> CompletableFuture.completedFuture(file)));
  }

  /** Throws {@link TwofoldException} unless the headers show a caller with some permission. */
  void authenticate(HttpRequest request) {
    guard.check(request.headers());
    services.authenticator().authenticate(request.headers().get(HttpHeaderNames.AUTHORIZATION));
  }

  /** Returns the response to a request that {@link #authenticate} has refused. */
  Response refuseRequest(String address, TwofoldException cause) {
    ErrorCode code = cause.getError().code();
    return Response.ofFailure(
        code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.PERMISSION_DENIED
            ? services.auditLog().recordRefusal(new AuditLog.Origin(null, address), cause)
            : cause);
  }

  /** Rewrites a target in absolute form, whose authority overrides the header (RFC 9112, 3.2.2). */
  static void normalizeTarget(HttpRequest request) {
    Matcher absolute = ABSOLUTE_TARGET.matcher(request.uri());
    if (absolute.matches()) {
      request.headers().set(HttpHeaderNames.HOST, absolute.group(1));
      request.setUri("/" + absolute.group(2));
    }
  }

  /** Returns whether a request is a step of an interactive transaction. */
  static boolean hasHandle(HttpRequest request) {
    return STEP_PATH.matcher(request.uri()).lookingAt();
  }

  /** Returns a future that always completes normally. */
  CompletableFuture<Response> handle(
      HttpRequest request, String address, byte[] body, RequestMemory memory) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> dispatch(request, address, body, memory))
        .exceptionally(Response::ofFailure)
        .thenApply(response -> response.withHeaders(identityCheck.getResponseHeaders()));
  }

  /** Returns each method and path, such as {@code GET /v1/tables/*}. */
  List<String> listRoutes() {
    return handlersByPath.entrySet().stream()
        .flatMap(
            path -> path.getValue().keySet().stream().map(method -> method + " " + path.getKey()))
        .toList();
  }

  private void addIndexRoutes(String path, IndexRoutes routes) {
    add("GET", path, routes::listIndexes);
    add("POST", path, routes::addIndex);
    add("DELETE", path + "/*", routes::dropIndex);
  }

  private void add(String method, String path, Handler handler) {
    handlersByPath.computeIfAbsent(path, _ -> new TreeMap<>()).put(method, handler);
  }

  private CompletableFuture<Response> dispatch(
      HttpRequest request, String address, byte[] body, RequestMemory memory) {
    try {
      guard.check(request.headers());
    } catch (TwofoldException e) {
      return CompletableFuture.completedFuture(refuseRequest(address, e));
    }
    identityCheck.checkRequest(request.headers()::get, false);
    QueryStringDecoder uri = decodeUri(request.uri());
    Matcher named = NAMED_PATH.matcher(uri.path());
    boolean isNamed = named.matches();
    Map<String, Handler> handlers =
        handlersByPath.get(
            isNamed
                ? named.group(1) + "*" + named.group(3) + (named.group(4).isEmpty() ? "" : "*")
                : uri.path());
    if (handlers == null) {
      return CompletableFuture.completedFuture(
          Response.ofInvalid(404, "unknown path " + uri.path()));
    }
    // The codec omits the body of a response to HEAD.
    Handler handler =
        handlers.get(request.method().name().equals("HEAD") ? "GET" : request.method().name());
    if (handler == null) {
      return CompletableFuture.completedFuture(
          Response.ofWrongMethod(uri.path(), handlers.keySet()));
    }
    return handler.handle(
        new HttpCall(
            services,
            request.headers().get(HttpHeaderNames.AUTHORIZATION),
            request.headers().get(TraceParents.HEADER),
            address,
            uri,
            isNamed ? named.group(2) : "",
            body,
            memory));
  }

  private static QueryStringDecoder decodeUri(String text) {
    // The codec reads the request line as Latin-1, but curl sends unescaped UTF-8.
    String utf8Text = new String(text.getBytes(ISO_8859_1), UTF_8);
    QueryStringDecoder uri =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(utf8Text);
    try {
      uri.path();
      uri.parameters();
    } catch (IllegalArgumentException e) {
      throw TwofoldException.invalid(ErrorCode.MALFORMED, "malformed URL: " + e.getMessage());
    }
    return uri;
  }

  private static CompletableFuture<Response> submit(
      HttpCall call, Function<JsonInput, Request> reader) {
    return submit(call.openSession(), call.parseBody(), reader).thenApply(Response::ofReply);
  }

  private static CompletableFuture<Reply> submit(
      Session session, JsonInput input, Function<JsonInput, Request> reader) {
    return session.submit(input.findString("id"), () -> reader.apply(input));
  }

  private static CompletableFuture<Response> submitStep(
      HttpCall call, Function<JsonInput, Request> reader) {
    Session session = call.openSession();
    JsonInput input = call.parseBody();
    return session
        .submitStep(input.findString("handle"), () -> reader.apply(input))
        .thenApply(Response::ofReply);
  }

  private static CompletableFuture<Response> submitBatch(HttpCall call) {
    Session session = call.openSession();
    return respond(
        session.submitBatch(
            RequestJson.splitBatch(call.parseBody()),
            (batch, transaction) -> submit(batch, transaction, RequestJson::readOneShot)),
        ReplyJson::encodeBatch);
  }

  private static CompletableFuture<Response> openSnapshot(HttpCall call) {
    return submit(call.openSession(), call.parseBody(), RequestJson::readOpenSnapshot)
        .thenApply(
            reply ->
                reply.error() == null
                    ? Response.ofJson(200, ReplyJson.encodeSnapshot(reply))
                    : Response.ofReply(reply));
  }

  private static CompletableFuture<Response> changeFeed(HttpCall call, boolean enables) {
    return callFeed(
        call,
        body -> FeedJson.readChange(body, enables, call.findChangeToken()),
        FeedJson::encodeCursor);
  }

  private static CompletableFuture<Response> callFeed(
      HttpCall call,
      Function<JsonInput, Request> reader,
      Function<Result.Feed, JsonOutput> encoder) {
    return submit(call.openSession(), call.parseBody(), reader)
        .thenApply(
            reply -> {
              Result.Feed page = reply.findFeedPage();
              return page == null
                  ? Response.ofReply(reply)
                  : Response.ofJson(200, encoder.apply(page));
            });
  }

  private static CompletableFuture<Response> resolve(HttpCall call) {
    return submit(call.openSession(), call.parseBody(), RequestJson::readResolve)
        .thenApply(Response::ofOutcome);
  }

  private static CompletableFuture<Response> forgetResults(HttpCall call) {
    Session session = call.openSession();
    String id = call.parseBody().asObject().allowOnly("id").getString("id");
    return respond(session.forgetResults(id), _ -> ReplyJson.encodeId(id));
  }

  private static CompletableFuture<Response> getOutcome(HttpCall call) {
    String id = call.getParameters("id").getFirst();
    return call.openSession()
        .submit(id, () -> new Request.GetOutcome(id))
        .thenApply(Response::ofOutcome);
  }

  private static CompletableFuture<Response> recoverCluster(HttpCall call) {
    return respond(
        call.openSession()
            .changeCluster(StatusJson.readRecover(call.parseBody()), call.findChangeToken()),
        StatusJson::encodeRecovery);
  }

  private static CompletableFuture<Response> finalizeUpgrade(HttpCall call) {
    return respond(
        call.openSession().changeCluster(new ClusterChange.Finalize(), call.findChangeToken()),
        StatusJson::encodeCluster);
  }

  private static CompletableFuture<Response> splitShards(HttpCall call) {
    return respond(
        call.openSession()
            .changeCluster(StatusJson.readSplit(call.parseBody()), call.findChangeToken()),
        StatusJson::encodeSplits);
  }

  private static CompletableFuture<Response> createTable(HttpCall call) {
    TableSchema schema = SchemaJson.readTable(call.parseBody());
    return respond(
        call.changeSchema(new SchemaChange.CreateTable(schema)),
        _ -> SchemaJson.encodeTable(schema));
  }

  private static CompletableFuture<Response> changeColumn(
      HttpCall call, SchemaChange.ColumnChange change) {
    return respondWithTable(call.changeSchema(change), change.table());
  }

  private static CompletableFuture<Response> changeByName(
      HttpCall call, String name, Function<String, SchemaChange> constructor) {
    return respond(call.changeSchema(constructor.apply(name)), _ -> SchemaJson.encodeName(name));
  }

  private static CompletableFuture<Response> changeSetting(HttpCall call) {
    return respond(
        call.openSession()
            .changeCluster(SettingJson.readChange(call.parseBody()), call.findChangeToken()),
        StatusJson::encodeCluster);
  }

  private static CompletableFuture<ClusterStatus.ShardStatus> locate(HttpCall call) {
    Session session = call.openSession();
    if (call.hasParameter("table")) {
      List<String> values = call.getParameters("table", "key");
      return session
          .getCatalog()
          .thenApply(catalog -> catalog.getTable(values.get(0)).schema())
          .thenCompose(
              schema ->
                  session.locate(
                      new ClusterService.Target.Row(
                          schema.name(), SchemaJson.parsePartitionKey(schema, values.get(1)))));
    }
    if (call.hasParameter("collection")) {
      List<String> values = call.getParameters("collection", "key");
      return session.locate(new ClusterService.Target.Document(values.get(0), values.get(1)));
    }
    return session.locate(
        new ClusterService.Target.TransactionId(call.getParameters("id").getFirst()));
  }

  /** Needs no credentials, because load balancers have none. */
  private static CompletableFuture<Response> scrapeMetrics(
      HttpCall call, PrometheusMeterRegistry meters) {
    call.openSession().requirePermission(Permission.READ);
    return CompletableFuture.completedFuture(
        new Response(
            200,
            "text/plain; version=0.0.4; charset=utf-8",
            buffer -> buffer.writeBytes(meters.scrape().getBytes(UTF_8))));
  }

  private static CompletableFuture<Response> respondWithTable(
      CompletableFuture<Catalog> catalog, String tableName) {
    return respond(catalog, result -> SchemaJson.encodeTable(result.getTable(tableName).schema()));
  }

  private static <T> CompletableFuture<Response> respond(
      CompletableFuture<T> result, Function<T, JsonOutput> encoder) {
    return result.thenApply(value -> Response.ofJson(200, encoder.apply(value)));
  }
}
