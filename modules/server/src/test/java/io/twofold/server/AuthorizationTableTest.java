package io.twofold.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors;
import com.google.protobuf.Descriptors.ServiceDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.twofold.api.v1.Proto;
import io.twofold.model.Handle;
import io.twofold.model.StoreName;
import io.twofold.server.access.Caller;
import io.twofold.server.access.IdPrefixes;
import io.twofold.server.access.Permission;
import io.twofold.server.access.Scope;
import io.twofold.server.access.TokenAuthenticator;
import io.twofold.server.http.RouteList;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls every route and RPC with every kind of token. A call without a row fails the test. */
@Timeout(120)
class AuthorizationTableTest {
  /**
   * The call, the right that it needs, the scopes that it admits and its body. Each request names
   * only the stores {@code t} and the ids under {@code own/}, which the scope OWN has.
   */
  private static final String TABLE =
      """
      POST /v1/transactions               | READ  | OWN  | {"operations":[GET]}
      POST /v1/transactions               | WRITE | OWN  | {"id":"own/a","operations":[GET]}
      POST /v1/transactions/batch         | WRITE | OWN  | {"transactions":[{"id":"own/a","operations":[GET]}]}
      POST /v1/transactions/begin         | READ  | ANY  | {}
      POST /v1/transactions/begin         | WRITE | OWN  | {"id":"own/a"}
      POST /v1/transactions/execute       | WRITE | OWN  | {"handle":"HANDLE","step":1,"operations":[]}
      POST /v1/transactions/commit        | WRITE | OWN  | {"handle":"HANDLE"}
      POST /v1/transactions/rollback      | WRITE | OWN  | {"handle":"HANDLE"}
      POST /v1/transactions/abandon       | WRITE | OWN  | {"handle":"HANDLE"}
      POST /v1/snapshots                  | READ  | ANY  | {}
      POST /v1/snapshots/close            | READ  | ANY  | {"snapshot":"s"}
      POST /v1/feed/enable                | ADMIN | NONE | {}
      POST /v1/feed/disable               | ADMIN | NONE | {}
      POST /v1/feed/read                  | READ  | ANY  | {"cursor":"latest"}
      POST /v1/outcomes/resolve           | WRITE | OWN  | {"id":"own/a"}
      POST /v1/outcomes/forget-results    | ADMIN | NONE | {"id":"own/a"}
      GET /v1/outcomes?id=own/a           | READ  | OWN  |
      POST /v1/change-tokens              | ADMIN | NONE | {}
      GET /v1/tables                      | READ  | ANY  |
      POST /v1/tables                     | ADMIN | NONE | {"name":"t","partition_key":["k"],"columns":[COLUMN]}
      GET /v1/tables/*                    | READ  | ANY  |
      DELETE /v1/tables/*                 | ADMIN | NONE |
      POST /v1/tables/*/attach            | ADMIN | NONE |
      POST /v1/tables/*/detach            | ADMIN | NONE |
      POST /v1/tables/*/columns           | ADMIN | NONE | COLUMN
      PATCH /v1/tables/*/columns/*        | ADMIN | NONE | {"name":"k"}
      DELETE /v1/tables/*/columns/*       | ADMIN | NONE |
      GET /v1/tables/*/indexes            | READ  | ANY  |
      POST /v1/tables/*/indexes           | ADMIN | NONE | {"name":"i","columns":["k"]}
      DELETE /v1/tables/*/indexes/*       | ADMIN | NONE |
      POST /v1/tables/*/next-values       | WRITE | OWN  | {"column":"k","count":1}
      POST /v1/tables/*/expiry            | ADMIN | NONE | {"column":"k","after":"1d"}
      POST /v1/attachments/tables         | ADMIN | NONE |
      POST /v1/attachments/managed-tables | ADMIN | NONE |
      POST /v1/attachments/plan           | ADMIN | NONE | {"tables":["t"]}
      POST /v1/attachments/altered-tables | ADMIN | NONE | {"tables":["t"]}
      POST /v1/detachments/tables         | ADMIN | NONE | {"tables":["t"]}
      GET /v1/collections                 | READ  | ANY  |
      POST /v1/collections                | ADMIN | NONE | {"name":"t"}
      DELETE /v1/collections/*            | ADMIN | NONE |
      POST /v1/collections/*/attach       | ADMIN | NONE |
      POST /v1/collections/*/detach       | ADMIN | NONE |
      GET /v1/collections/*/indexes       | READ  | ANY  |
      POST /v1/collections/*/indexes      | ADMIN | NONE | {"name":"i","paths":["/a"]}
      DELETE /v1/collections/*/indexes/*  | ADMIN | NONE |
      POST /v1/collections/*/expiry       | ADMIN | NONE | {"after":"1d"}
      GET /v1/status                      | READ  | ANY  |
      PATCH /v1/cluster/settings          | ADMIN | NONE | {"replicas":"3"}
      POST /v1/cluster/recover            | ADMIN | NONE | {"expel":["n"]}
      POST /v1/cluster/finalize           | ADMIN | NONE |
      POST /v1/shards/split               | ADMIN | NONE | {"shard":"row-0"}
      GET /v1/locate?collection=t&key=a   | READ  | OWN  |
      GET /v1/inspection                  | READ  | NONE |
      GET /v1/expiry                      | READ  | ANY  |
      POST /v1/expiry/pause               | ADMIN | NONE |
      POST /v1/expiry/resume              | ADMIN | NONE |
      GET /v1/archive                     | READ  | ANY  |
      POST /v1/archive/start              | ADMIN | NONE | {"url":"/a"}
      POST /v1/archive/stop               | ADMIN | NONE |
      POST /v1/archive/verify             | ADMIN | NONE | {}
      GET /v1/cold                        | READ  | ANY  |
      POST /v1/cold/start                 | ADMIN | NONE | {"url":"/a"}
      POST /v1/cold/unpin                 | ADMIN | NONE | {"name":"a"}
      POST /v1/collections/*/tiering      | ADMIN | NONE | {"after":"7d"}
      GET /metrics                        | READ  | ANY  |
      GET /health                         |       | ANY  |
      GET /ready                          |       | ANY  |
      GET /                               |       | ANY  |
      GET /dashboard.css                  |       | ANY  |
      GET /dashboard.js                   |       | ANY  |
      GET /elements.js                    |       | ANY  |
      GET /traffic.js                     |       | ANY  |
      GET /icon.svg                       |       | ANY  |
      Transact                            | WRITE | OWN  | id: "own/a"
      TransactBatch                       | WRITE | OWN  | transactions { id: "own/a" }
      Stream                              | WRITE | OWN  | requests { request { transact { id: "own/a" } } }
      Resolve                             | WRITE | OWN  | id: "own/a"
      ForgetResults                       | ADMIN | NONE | id: "own/a"
      GetOutcome                          | READ  | OWN  | id: "own/a"
      Begin                               | READ  | ANY  |
      Begin                               | WRITE | OWN  | id: "own/a"
      Execute                             | WRITE | OWN  | handle: "HANDLE" step: 1
      Commit                              | WRITE | OWN  | handle: "HANDLE"
      Rollback                            | WRITE | OWN  | handle: "HANDLE"
      Abandon                             | WRITE | OWN  | handle: "HANDLE"
      OpenSnapshot                        | READ  | ANY  |
      CloseSnapshot                       | READ  | ANY  | snapshot: "s"
      EnableFeed                          | ADMIN | NONE |
      DisableFeed                         | ADMIN | NONE |
      ReadFeed                            | READ  | ANY  | cursor: "latest"
      IssueChangeToken                    | ADMIN | NONE |
      ChangeSchema                        | ADMIN | NONE | create_collection: "t"
      GetCatalog                          | READ  | ANY  |
      PlanAttachment                      | ADMIN | NONE |
      FetchNextValues                     | WRITE | OWN  | table: "t" column: "k" count: 1
      AdvanceSequence                     | WRITE | OWN  | table: "t" column: "k"
      GetStatus                           | READ  | ANY  |
      ChangeCluster                       | ADMIN | NONE | finalize {}
      Locate                              | READ  | OWN  | document { collection: "t" key: "a" }
      Inspect                             | READ  | NONE |
      ExchangeBackupMessage               | ADMIN | NONE |
      RunImportStep                       | ADMIN | NONE | token: 1 publish {}
      StartArchive                        | ADMIN | NONE | url: "/a"
      StopArchive                         | ADMIN | NONE |
      GetArchiveStatus                    | READ  | ANY  |
      StartColdTier                       | ADMIN | NONE | url: "/a"
      SetTiering                          | ADMIN | NONE | collection: "t" after: "7d"
      GetColdStatus                       | READ  | ANY  |
      DeleteColdPin                       | ADMIN | NONE | name: "a"
      VerifyArchive                       | ADMIN | NONE |
      """;

  private static final ServiceDescriptor SERVICE = Proto.getDescriptor().getServices().getFirst();
  private static final Scope OWN_SCOPE = createScope("t", "own/");
  private static final Scope OTHER_SCOPE = createScope("other", "other/");
  private static final Map<String, Caller> CALLERS =
      Map.of(
          "read", new Caller("read", Permission.READ, null, 2),
          "write", new Caller("write", Permission.WRITE, null, 4),
          "admin", new Caller("admin", Permission.ADMIN, null, 6),
          "own-read", new Caller("own-read", Permission.READ, OWN_SCOPE, 1),
          "own-write", new Caller("own-write", Permission.WRITE, OWN_SCOPE, 3),
          "other-read", new Caller("other-read", Permission.READ, OTHER_SCOPE, 5),
          "other-write", new Caller("other-write", Permission.WRITE, OTHER_SCOPE, 7));

  private static StubCluster cluster;
  private static HttpClient http;
  private static ManagedChannel channel;

  enum Scopes {
    ANY,
    OWN,
    NONE
  }

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new StubCluster(1);
    Map<String, Caller> callersByTokenHash = new HashMap<>();
    CALLERS.forEach(
        (token, caller) -> callersByTokenHash.put(TokenAuthenticator.hashToken(token), caller));
    cluster.authenticator = new TokenAuthenticator(callersByTokenHash);
    http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                cluster.servers.getFirst().getGrpcPort(),
                InsecureChannelCredentials.create())
            .build();
  }

  @AfterAll
  static void stopCluster() {
    channel.shutdownNow();
    http.close();
    cluster.close();
  }

  @Test
  void tableHasEveryRouteAndRpc() {
    List<String> calls = new ArrayList<>(RouteList.listRoutes());
    SERVICE.getMethods().forEach(method -> calls.add(method.getName()));

    assertThat(TABLE.lines().map(line -> line.split("[?|]", 2)[0].strip()).distinct())
        .containsExactlyInAnyOrderElementsOf(calls);
  }

  @ParameterizedTest(name = "{0} {1}")
  @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = TABLE)
  void callAdmitsExactlyItsTokens(String call, Permission right, Scopes scopes, String template)
      throws Exception {
    String body =
        Objects.toString(template, "")
            .replace("GET", "{\"op\":\"document.get\",\"collection\":\"t\",\"key\":\"a\"}")
            .replace("COLUMN", "{\"name\":\"k\",\"type\":\"int64\",\"default\":0}")
            .replace("HANDLE", new Handle(0, 1, 1, "own/a").format());

    assertThat(sendCall(call, body, "unknown").contains("UNAUTHENTICATED"))
        .isEqualTo(right != null);
    for (Caller caller : CALLERS.values()) {
      boolean isAdmitted =
          (right == null || caller.permission().compareTo(right) >= 0)
              && (caller.scope() == null
                  || scopes == Scopes.ANY
                  || (scopes == Scopes.OWN && caller.scope().equals(OWN_SCOPE)));
      String response = sendCall(call, body, caller.tokenName());
      assertThat(response).doesNotContain("UNAUTHENTICATED");
      assertThat(!response.contains("PERMISSION_DENIED"))
          .as("%s: %s", caller.tokenName(), response)
          .isEqualTo(isAdmitted);
    }
  }

  /** Returns the response, or nothing for a file of the dashboard. */
  private static String sendCall(String call, String body, String token) throws Exception {
    if (!call.contains(" ")) {
      return sendRpc(SERVICE.findMethodByName(call), body, token);
    }
    String[] parts = call.replace('*', 't').split(" ", 2);
    URI uri = URI.create("http://127.0.0.1:" + cluster.servers.getFirst().getHttpPort() + parts[1]);
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + token)
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return response.statusCode() != 200 || parts[1].startsWith("/v1/") ? response.body() : "";
  }

  private static String sendRpc(Descriptors.MethodDescriptor method, String body, String token)
      throws TextFormat.ParseException {
    DynamicMessage.Builder request = DynamicMessage.newBuilder(method.getInputType());
    TextFormat.merge(body, request);
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    try {
      List<DynamicMessage> responses = new ArrayList<>();
      ClientCalls.blockingServerStreamingCall(
              ClientInterceptors.intercept(
                  channel, MetadataUtils.newAttachHeadersInterceptor(headers)),
              MethodDescriptor.newBuilder(
                      ProtoUtils.marshaller(
                          DynamicMessage.getDefaultInstance(method.getInputType())),
                      ProtoUtils.marshaller(
                          DynamicMessage.getDefaultInstance(method.getOutputType())))
                  .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
                  .setFullMethodName(SERVICE.getFullName() + "/" + method.getName())
                  .build(),
              CallOptions.DEFAULT,
              request.build())
          .forEachRemaining(responses::add);
      return responses.toString();
    } catch (StatusRuntimeException e) {
      return e.getMessage();
    }
  }

  private static Scope createScope(String storeName, String idPrefix) {
    return new Scope(
        Set.of(StoreName.ofTable(storeName), StoreName.ofCollection(storeName)),
        new IdPrefixes(List.of(idPrefix), List.of()));
  }
}
