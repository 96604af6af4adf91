package io.twofold.cli;

import static io.twofold.client.Operations.columns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twofold.client.Operations;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.model.ClusterService.Target;
import io.twofold.model.ErrorCode;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A token for the table billing and the collection trips calls a node (R150, R151). */
@Timeout(120)
class TokenScopeTest {
  private static final String HOST = "127.0.0.1";
  private static final String SECRET = "confidential";
  private static final Operation OWN_WRITE = Operations.putDocument("trips", "key", "{}");
  private static final Operation SECRET_READ = Operations.getDocument("invoices", "key", "");
  private static final Operation SECRET_WRITE =
      Operations.putDocument("invoices", "key", "{\"text\":\"" + SECRET + "\"}");

  @TempDir static Path directory;
  private static SecuredCluster cluster;
  private static TwofoldClient admin;
  private static TwofoldClient scoped;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SecuredCluster(directory, HOST);
    cluster
        .issue(
            "token", "--name=telemetry", "--right=write", "--tables=billing", "--collections=trips")
        .assertSuccess();
    // With every letter as a prefix, this token reaches the outcomes of others.
    Path hashFile = directory.resolve("token-hashes");
    String prefixes =
        IntStream.rangeClosed('a', 'z')
            .mapToObj(" table:ids=%c"::formatted)
            .collect(Collectors.joining());
    Files.writeString(
        hashFile, Files.readString(hashFile).replace(" table:ids=telemetry/", prefixes));
    cluster.startNodes();
    admin = cluster.connect("admin");
    scoped = cluster.connect("telemetry");
    // A table and a collection of one name are different stores.
    List.of("trips", "invoices", "billing").forEach(admin::createCollection);
    for (String name : List.of("billing", "trips")) {
      String table =
          "{\"name\":\"%s\",\"partition_key\":[\"id\"],\"columns\":[{\"name\":\"id\",\"type\":\"string\"}]}"
              .formatted(name);
      assertThat(
              cluster.sendHttp(HOST, cluster.readToken("admin"), "/v1/tables", table).statusCode())
          .isEqualTo(200);
    }
    assertThat(admin.transact("setup", SECRET_WRITE).isCommitted()).isTrue();
  }

  @AfterAll
  static void stopCluster() {
    scoped.close();
    admin.close();
    cluster.close();
  }

  @Test
  void everyKindOfRequestRefusesOtherStores() {
    Operation ownRow = Operations.putRow("billing", columns("id", "a"), Map.of());
    assertThat(scoped.transact("own", ownRow, OWN_WRITE).isCommitted()).isTrue();
    String handle = scoped.call(new Request.Begin("steps", 60_000, null)).handle();
    try (Snapshot snapshot = scoped.openSnapshot()) {
      for (Operation foreign :
          List.of(
              SECRET_READ,
              SECRET_WRITE,
              Operations.getDocument("billing", "key", ""),
              Operations.getDocument("absent", "key", ""),
              Operations.getRow("trips", columns("id", "a")))) {
        List<Operation> operations = List.of(Operations.getDocument("trips", "key", ""), foreign);
        for (Request request :
            List.of(
                new Request.OneShot("foreign", operations),
                new Request.Execute(handle, 1, operations, 0),
                new Request.Commit(handle, 1, operations, 0),
                new Request.ReadSnapshot(snapshot.getHandle(), operations, 0))) {
          Reply reply = scoped.submit(request).join();
          assertThat(reply.error().code()).as("%s", request).isEqualTo(ErrorCode.PERMISSION_DENIED);
          assertThat(reply.error().operationIndex()).isEqualTo(1);
        }
      }
    }
    assertThat(admin.getOutcome("foreign").status()).isEqualTo(Status.UNDECIDED);
    assertThat(scoped.call(new Request.Commit(handle, 1, List.of(OWN_WRITE), 0)).isCommitted())
        .isTrue();
  }

  @Test
  void httpBatchRefusesOnlyItsForeignTransactions() throws Exception {
    String transaction =
        "{\"id\":\"batch-%1$s\",\"operations\":[{\"op\":\"document.put\",\"collection\":\"%1$s\",\"key\":\"b\",\"value\":{}}]}";
    String batch =
        "{\"transactions\":[%s,%s]}"
            .formatted(transaction.formatted("trips"), transaction.formatted("invoices"));

    assertThat(sendScoped("/v1/transactions/batch", batch))
        .containsSubsequence("COMMITTED", "PERMISSION_DENIED");
    assertThat(admin.getOutcome("batch-invoices").status()).isEqualTo(Status.UNDECIDED);
  }

  @Test
  void anotherTokensHandleIsRefused() {
    String handle = admin.call(new Request.Begin("half", 60_000, null)).handle();
    admin.call(new Request.Execute(handle, 1, List.of(SECRET_WRITE), 0));

    for (Request request :
        List.of(
            new Request.Execute(handle, 2, List.of(OWN_WRITE), 0),
            new Request.Commit(handle, 0, List.of(), 0),
            new Request.Rollback(handle),
            new Request.Abandon(handle))) {
      assertThat(scoped.submit(request).join().error().code())
          .as("%s", request)
          .isEqualTo(ErrorCode.PERMISSION_DENIED);
    }
    assertThat(admin.call(new Request.Commit(handle, 2, List.of(), 0)).isCommitted()).isTrue();
  }

  @Test
  void anotherTokensOutcomeShowsNoValues() {
    admin.transact("one-shot", SECRET_WRITE, SECRET_READ);
    admin.transact("rejected", Operations.appendToDocument("invoices", SECRET, "/a", "1"));
    String handle = admin.call(new Request.Begin("interactive", 0, "description")).handle();
    admin.call(new Request.Commit(handle, 1, List.of(SECRET_WRITE, SECRET_READ), 0));
    assertThat(admin.getOutcome("rejected").toString()).contains(SECRET);
    assertThat(
            admin
                .call(new Request.Commit(handle, 1, List.of(SECRET_WRITE, SECRET_READ), 0))
                .toString())
        .contains(SECRET);

    for (String id : List.of("one-shot", "rejected", "interactive")) {
      for (Request request :
          List.of(
              new Request.GetOutcome(id),
              new Request.Resolve(id),
              new Request.Begin(id, 0, null),
              new Request.Begin(id, 0, "description"),
              new Request.OneShot(id, List.of(OWN_WRITE)),
              new Request.OneShot(id, List.of()),
              new Request.Execute(handle, 1, List.of(), 0),
              new Request.Commit(handle, 0, List.of(), 0),
              new Request.Rollback(handle),
              new Request.Abandon(handle))) {
        assertThat(scoped.submit(request).join().toString())
            .as("%s", request)
            .doesNotContain(SECRET);
      }
      assertThat(scoped.getOutcome(id).status()).isEqualTo(admin.getOutcome(id).status());
    }
  }

  @Test
  void handleOfAnotherTokensAbortedTransactionShowsNoMessage() {
    String handle = admin.call(new Request.Begin("aborted", 0, null)).handle();
    List<Operation> append = List.of(Operations.appendToDocument("invoices", SECRET, "/a", "1"));
    assertThat(admin.submit(new Request.Execute(handle, 1, append, 0)).join().toString())
        .contains("ABORTED", SECRET);

    for (Request request :
        List.of(
            new Request.Execute(handle, 1, List.of(OWN_WRITE), 0),
            new Request.Commit(handle, 0, List.of(), 0),
            new Request.Rollback(handle),
            new Request.Abandon(handle))) {
      assertThat(scoped.submit(request).join().toString()).as("%s", request).doesNotContain(SECRET);
    }
  }

  @Test
  void feedHasOnlyTheScopesWritesAndSchemaChanges() {
    String cursor = admin.getFeed().enable();
    admin.transact("feed-foreign", SECRET_WRITE);
    admin.createCollection(SECRET);
    admin.transact("feed-mixed", SECRET_WRITE, OWN_WRITE);

    Result.Feed page = scoped.getFeed().read(cursor, 0);

    assertThat(page.transactions())
        .singleElement()
        .satisfies(entry -> assertThat(entry.operations()).containsExactly(OWN_WRITE));
    assertThat(admin.getFeed().read(cursor, 0).transactions()).hasSize(3);
    assertThat(scoped.getFeed().read(page.cursor(), 0).transactions()).isEmpty();
  }

  @Test
  void feedPageIsEmptyOnlyAtTheEnd() {
    admin.getFeed().enable();
    String cursor = admin.getFeed().findLatestCursor();
    admin.transact("first-foreign", SECRET_WRITE);
    admin.transact("second-foreign", SECRET_WRITE);
    admin.transact("own-entry", OWN_WRITE);
    admin.transact("last-foreign", SECRET_WRITE);

    List<FeedTransaction> entries = new ArrayList<>();
    for (Result.Feed page = scoped.getFeed().read(cursor, 1);
        !page.transactions().isEmpty();
        page = scoped.getFeed().read(page.cursor(), 1)) {
      entries.addAll(page.transactions());
    }

    assertThat(entries).flatMap(FeedTransaction::operations).containsExactly(OWN_WRITE);
    assertThat(entries).last().extracting(FeedTransaction::id).isEqualTo("own-entry");
    assertThat(entries.toString()).doesNotContain("foreign");
  }

  @Test
  void schemasLocationsAndInspectionsKeepToTheScope() throws Exception {
    assertDenied(() -> scoped.await(scoped.fetchNextValues("invoices", "id", 1)));
    assertDenied(() -> scoped.await(scoped.planAttachment(List.of("billing"))));
    assertThat(scoped.await(scoped.getCatalog()).collections()).containsOnlyKeys("trips");
    assertThat(sendScoped("/v1/tables", null)).contains("billing").doesNotContain("trips");
    assertThat(scoped.await(scoped.locate(new Target.Document("trips", "a"))).leader())
        .isEqualTo(HOST);
    assertDenied(() -> scoped.await(scoped.locate(new Target.Document("invoices", "a"))));
    assertDenied(() -> scoped.await(scoped.inspect()));
    assertDenied(() -> scoped.await(scoped.exchangeBackupMessage(new byte[1])));
    assertDenied(() -> scoped.await(scoped.forgetResults("setup")));
    assertDenied(() -> scoped.createCollection("trips"));
    assertDenied(() -> scoped.getFeed().enable());
  }

  @Test
  void invalidScopeIssuesNoToken() {
    cluster.issue("token", "--name=a", "--right=admin", "--tables=billing").assertFailure("admin");
    cluster.issue("token", "--name=a", "--right=read", "--tables=a b").assertFailure("a b");
    cluster.issue("token", "--name=a", "--right=read", "--tables=").assertFailure("table");
    assertThat(directory.resolve("secrets/a.token")).doesNotExist();
  }

  @Test
  void auditLogNamesTheTokenOfEachAdministrativeCallAndRefusal() throws Exception {
    String hostileName = "x\"}\n{\"event\":\"forged";
    admin.createCollection("audited");
    admin.await(
        admin.changeSchema(
            new SchemaChange.DropCollection("audited"), admin.await(admin.issueChangeToken())));
    assertThatThrownBy(() -> admin.createCollection(hostileName))
        .isInstanceOf(TwofoldException.class);
    cluster.sendHttp(HOST, "wrong-token", "/v1/transactions", "{}");
    SecuredCluster.waitUntil(
        () -> {
          // The other tests may have used up this second's refusals.
          scoped
              .submit(
                  new Request.OneShot(null, List.of(Operations.getDocument("audited", "a", ""))))
              .join();
          return readAuditLog("refusals").toString().contains("collection audited");
        });

    List<JsonNode> calls = readAuditLog("calls");
    JsonNode drop = findEntry(calls, "DropCollection[name=audited]");
    assertThat(drop.get("token").asText()).isEqualTo("admin");
    assertThat(drop.get("address").asText()).contains(HOST);
    assertThat(calls.stream().filter(entry -> entry.get("number").equals(drop.get("number"))))
        .extracting(entry -> entry.get("event").asText())
        .containsExactly("call", "success");
    assertThat(calls)
        .extracting(entry -> entry.get("event").asText())
        .contains("failure")
        .doesNotContain("forged");
    List<JsonNode> refusals = readAuditLog("refusals");
    assertThat(findEntry(refusals, "collection audited").get("token").asText())
        .isEqualTo("telemetry");
    assertThat(findEntry(refusals, "UNAUTHENTICATED").get("token").isNull()).isTrue();
    assertThat(refusals.toString()).doesNotContain("wrong-token", cluster.readToken("telemetry"));
  }

  private static JsonNode findEntry(List<JsonNode> entries, String text) {
    return entries.stream()
        .filter(entry -> entry.toString().contains(text))
        .findFirst()
        .orElseThrow();
  }

  private static List<JsonNode> readAuditLog(String name) throws IOException {
    String text =
        Files.readString(cluster.getDataDirectory(HOST).resolve("audit/" + name + ".jsonl"));
    return new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(text).readAll();
  }

  private static String sendScoped(String path, String body) throws Exception {
    return cluster.sendHttp(HOST, cluster.readToken("telemetry"), path, body).body();
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            TwofoldException.class,
            refusal ->
                assertThat(refusal.getError().code()).isEqualTo(ErrorCode.PERMISSION_DENIED));
  }
}
