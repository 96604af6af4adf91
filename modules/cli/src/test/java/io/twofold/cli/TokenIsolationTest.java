package io.twofold.cli;

import static io.twofold.client.Operations.columns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.twofold.client.Operations;
import io.twofold.client.Transaction;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Inspection;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.runtime.process.Waiting;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token reads, ends and decides only its own work. */
@Timeout(120)
class TokenIsolationTest {
  private static final String HOST = "127.0.0.1";
  private static final Operation READ_INVOICE = Operations.getDocument("invoices", "key", "");

  @TempDir static Path directory;
  private static SecuredCluster cluster;
  private static final Map<String, TwofoldClient> clients = new HashMap<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SecuredCluster(directory, HOST);
    cluster
        .issue("token", "--name=billing", "--right=write", "--collections=invoices")
        .assertSuccess();
    for (String name : List.of("sensors", "earlier")) {
      cluster
          .issue("token", "--name=" + name, "--right=write", "--tables=notes,depots")
          .assertSuccess();
    }
    Path hashFile = directory.resolve("token-hashes");
    Files.writeString(hashFile, Files.readString(hashFile).replace(" table:ids=earlier/", ""));
    cluster.startNodes();
    for (String name : List.of("admin", "write", "read", "billing", "sensors", "earlier")) {
      clients.put(name, cluster.connect(name));
    }
    TwofoldClient admin = clients.get("admin");
    admin.createCollection("invoices");
    for (String name : List.of("notes", "depots", "drivers")) {
      admin.createTable(
          new TableSchema(
              name,
              List.of("id"),
              List.of(),
              List.of(
                  Column.of("id", ColumnType.INT64),
                  Column.of("parent", ColumnType.INT64).withNullable())));
    }
    for (SchemaChange change :
        List.of(
            new SchemaChange.AddIndex("notes", "by_parent", List.of("parent"), false, "drivers"),
            new SchemaChange.AddIndex("drivers", "by_parent", List.of("parent"), false, "depots"),
            new SchemaChange.SetExpiry(
                StoreName.ofCollection("invoices"), null, Duration.ofDays(9), false))) {
      admin.await(admin.changeSchema(change));
    }
  }

  @AfterAll
  static void stopCluster() {
    clients.values().forEach(TwofoldClient::close);
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sensors", "earlier"})
  void scopedTokenCannotUseAnotherTokensIds(String tokenName) {
    String id = "billing/" + tokenName;
    for (Request request :
        List.of(
            new Request.Resolve(id),
            new Request.GetOutcome(id),
            new Request.Begin(id, 0, null),
            new Request.OneShot(id, List.of(createNote(null))))) {
      assertDenied(tokenName, request);
    }

    Reply reply = clients.get("billing").transact(id, Operations.putDocument("invoices", id, "1"));
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
    assertThat(reply.duplicate()).isFalse();
  }

  @Test
  void tokenWithoutAPrefixIsNamedInTheStatus() throws Exception {
    TwofoldClient admin = clients.get("admin");
    SecuredCluster.waitUntil(
        () ->
            admin
                .await(admin.getStatus())
                .nodes()
                .getFirst()
                .warnings()
                .toString()
                .contains("[earlier]"));
    assertThat(sendHttp("sensors", "/v1/status")).doesNotContain("earlier");
  }

  @Test
  void prefixOfTwofoldsOwnIdsIsNotIssued() {
    cluster
        .issue("token", "--name=import", "--right=write", "--tables=notes")
        .assertFailure("import/");
    cluster.issue("token", "--name=a", "--right=write", "--id-prefix=a").assertFailure("--tables");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "sensors", "billing"})
  void anotherTokenNeitherContinuesNorEndsATransaction(String tokenName) {
    TwofoldClient owner = clients.get("write");
    String handle = owner.call(new Request.Begin(null, 60_000, null)).handle();
    owner.call(new Request.Execute(handle, 1, List.of(READ_INVOICE), 0));
    Operation unboundRead = Operations.getRow("notes", columns("unknown_column", 1));

    assertDenied(tokenName, new Request.Execute(handle, 1, List.of(unboundRead), 0));
    assertDenied(tokenName, new Request.Execute(handle, 2, List.of(), 0));
    assertDenied(tokenName, new Request.Commit(handle, 0, List.of(), 0));
    assertDenied(tokenName, new Request.Rollback(handle));
    assertDenied(tokenName, new Request.Abandon(handle));

    assertThat(owner.call(new Request.Commit(handle, 2, List.of(), 0)).isCommitted()).isTrue();
  }

  @Test
  void onlyAnAdministratorRollsBackAOneShotRead() throws Exception {
    TwofoldClient admin = clients.get("admin");
    try (Transaction holder = admin.begin(new Request.Begin("holder", 60_000, null))) {
      holder.execute(Operations.putDocument("invoices", "key", "1"));
      CompletableFuture<Reply> read =
          clients.get("write").submit(new Request.OneShot(null, List.of(READ_INVOICE), 60_000));
      Supplier<Optional<Inspection.OpenTransaction>> readFinder =
          () ->
              admin.await(admin.inspect()).transactions().stream()
                  .filter(transaction -> transaction.id() == null)
                  .findAny();
      SecuredCluster.waitUntil(() -> readFinder.get().isPresent());
      Request rollback = new Request.Rollback(readFinder.get().orElseThrow().attempt() + ".");

      List.of("read", "write", "sensors").forEach(tokenName -> assertDenied(tokenName, rollback));
      assertThat(read).isNotDone();
      assertThat(admin.call(rollback).status()).isEqualTo(Status.ABORTED);
    }
  }

  @Test
  void foreignKeyShowsNothingOfATableOutsideTheScope() throws Exception {
    clients
        .get("admin")
        .transact("driver", Operations.putRow("drivers", columns("id", 1), Map.of()));

    assertDenied("sensors", new Request.OneShot("sensors/present", List.of(createNote(1))));
    assertDenied("sensors", new Request.OneShot("sensors/absent", List.of(createNote(2))));
    assertDenied(
        "sensors",
        new Request.OneShot(
            "sensors/parent", List.of(new Operation.RowDelete("depots", columns("id", 1)))));

    TwofoldClient sensors = clients.get("sensors");
    assertThat(sensors.transact("sensors/null", createNote(null)).isCommitted()).isTrue();
    assertThat(sensors.await(sensors.getCatalog()).toString()).doesNotContain("drivers");
  }

  @Test
  void statusNamesNoStoreOutsideTheScope() throws Exception {
    SecuredCluster.waitUntil(() -> sendHttp("billing", "/v1/expiry").contains("invoices"));

    for (String path : List.of("/v1/status", "/v1/expiry", "/metrics")) {
      assertThat(sendHttp("sensors", path)).doesNotContain("invoices", "drivers");
    }
  }

  @Test
  void fileIsImportedUnderTheTokensPrefix() throws Exception {
    Path file = Files.writeString(directory.resolve("depots.csv"), "id\n7\n");

    runImport("--table=depots", "--id-prefix=sensors/", file).assertSuccess();
  }

  @Test
  void scopedTokenIsToldThatItCannotAbortAnImport() {
    runImport("--abort").assertFailure("ADMIN");
  }

  @Test
  void catalogHasTheExpiryPoliciesOfTheScope() {
    assertThat(clients.get("billing").getCatalog().join().expiryPolicies()).hasSize(1);
    assertThat(clients.get("sensors").getCatalog().join().expiryPolicies()).isEmpty();
  }

  @Test
  void tokenWithoutAPrefixCannotCommitTheIdOfATokenWithoutAScope() {
    assertDenied("earlier", new Request.Begin("invoice-3", 0, null));
    assertDenied("earlier", new Request.OneShot("invoice-3", List.of(createNote(null))));
    assertDenied("earlier", new Request.Resolve("invoice-3"));

    assertThat(clients.get("write").call(new Request.Begin("invoice-3", 0, null)).status())
        .isNotEqualTo(Status.COMMITTED);
  }

  private static CommandRun runImport(Object... arguments) {
    return CommandRun.run(
        Stream.concat(
                Stream.of(
                    "import",
                    "--connect=" + cluster.getGrpcAddress(HOST),
                    "--ca-file=" + cluster.getCaFile(),
                    "--token-file=" + directory.resolve("secrets/sensors.token")),
                Stream.of(arguments))
            .toArray());
  }

  @Test
  void auditLogHasForeignOriginsAndChangeTokensButNoSecret() throws Exception {
    TwofoldClient admin = clients.get("admin");
    admin.await(admin.issueChangeToken());
    cluster.sendHttp(
        HOST,
        cluster.readToken("admin"),
        "/v1/archive/start",
        "{\"url\":\"KEY:SECRET@bucket/prefix\"}");
    Path auditDirectory = cluster.getDataDirectory(HOST).resolve("audit");

    for (String body : Arrays.asList(null, "{}")) {
      String origin = body == null ? "https://get.invalid" : "https://post.invalid";
      assertThat(cluster.sendHttp(HOST, null, "/v1/tables", body, "Origin", origin).statusCode())
          .isEqualTo(403);
      File refusals = auditDirectory.resolve("refusals.jsonl").toFile();
      Waiting.waitUntil(Duration.ofSeconds(30), () -> contentOf(refusals).contains(origin));
      assertThat(refusals).content().contains(origin);
    }
    assertThat(auditDirectory.resolve("calls.jsonl"))
        .content()
        .contains("issue_change_token", "start_archive")
        .doesNotContain("SECRET");
  }

  private static Operation createNote(Integer parentId) {
    return Operations.putRow(
        "notes", columns("id", 1), parentId == null ? Map.of() : columns("parent", parentId));
  }

  private static String sendHttp(String tokenName, String path) throws Exception {
    return cluster.sendHttp(HOST, cluster.readToken(tokenName), path, null).body();
  }

  private static void assertDenied(String tokenName, Request request) {
    assertThat(clients.get(tokenName).submit(request).join().error())
        .as("%s", request)
        .returns(ErrorCode.PERMISSION_DENIED, TransactionError::code);
  }
}
