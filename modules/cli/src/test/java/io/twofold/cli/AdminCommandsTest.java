package io.twofold.cli;

import static io.twofold.client.Operations.columns;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twofold.client.Operations;
import io.twofold.client.Transaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does with the command line, against a real node. */
class AdminCommandsTest {
  private static final int LEASE_MS = 60_000;
  private static SingleNodeCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SingleNodeCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void stuckLockIsFoundAndItsHolderAborted() throws IOException {
    String hostileId = "stuck\033[2J\nid";
    Transaction holder = cluster.client.begin(new Request.Begin(hostileId, LEASE_MS, null));
    assertThat(holder.getRowForUpdate("depots", columns("id", 7))).isEmpty();
    CompletableFuture<Reply> waiter =
        cluster.client.submit(
            new Request.OneShot(
                "waiter",
                List.of(Operations.putRow("depots", columns("id", 7), columns("stock", 1))),
                LEASE_MS));
    waitUntilContended();

    assertThat(runCommand(0, "inspect", "locks"))
        .containsPattern(
            "id=7.*holds +EXCLUSIVE.*IDLE +" + Pattern.quote("stuck\\u001b[2J\\u000aid"))
        .containsPattern("id=7.*waits.*RUNNING +waiter")
        .doesNotContain("\033");
    assertThat(runCommand(0, "inspect", "transactions"))
        .containsPattern("RUNNING.*row-\\d +waiter");
    String attempt = runJsonCommand("inspect", "locks").at("/locks/0/holders/0/attempt").asText();
    assertThat(runCommand(0, "transaction", "abort", attempt)).startsWith("ABORTED");

    assertThat(waiter.join().status()).isEqualTo(Status.COMMITTED);
    assertThat(holder.commit().status()).isEqualTo(Status.ABORTED);
    assertThat(runCommand(0, "inspect", "hot-keys")).containsPattern("id=7.*row-\\d +1");
    assertThat(runCommand(1, "transaction", "abort", attempt)).contains("has ended");
  }

  @Test
  void halfPreparedTransactionIsInDoubtUntilAHolderWithoutAnIdIsAborted() throws IOException {
    Transaction holder = cluster.client.begin(new Request.Begin(null, LEASE_MS, null));
    assertThat(holder.getDocument("trips", "held", "")).isEmpty();
    CompletableFuture<Reply> waiter =
        cluster.client.submit(
            new Request.OneShot(
                "half",
                List.of(
                    Operations.putRow("depots", columns("id", 8), columns("stock", 1)),
                    Operations.putDocument("trips", "held", "1")),
                LEASE_MS));
    waitUntilContended();

    assertThat(runCommand(0, "inspect", "in-doubt")).containsPattern("row-\\d.*RUNNING +half");
    runCommand(
        0,
        "transaction",
        "abort",
        runJsonCommand("inspect", "locks").at("/locks/0/holders/0/attempt").asText());
    assertThat(waiter.join().status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void deadlockAcrossTheStoresIsListedWithItsKeys() {
    Operation lockRow = new Operation.RowGet("depots", columns("id", 9), true);
    Operation lockDocument = new Operation.DocumentGet("trips", "cycle", "", true);
    Transaction first = cluster.client.begin(new Request.Begin("first", LEASE_MS, null));
    Transaction second = cluster.client.begin(new Request.Begin("second", LEASE_MS, null));
    first.execute(lockRow);
    second.execute(lockDocument);

    CompletableFuture<Reply> firstReply =
        CompletableFuture.supplyAsync(() -> first.commit(lockDocument));
    assertThat(List.of(second.commit(lockRow).status(), firstReply.join().status()))
        .containsExactlyInAnyOrder(Status.COMMITTED, Status.RETRY);
    assertThat(runCommand(0, "inspect", "deadlocks")).contains("id=9", "cycle");
  }

  @Test
  void tableIsCreatedExtendedAndDropped(@TempDir Path directory) throws IOException {
    String table =
        writeJson(
            directory,
            "table",
            "{'name':'notes','partition_key':['id'],'columns':[{'name':'id','type':'string'}]}");
    String write =
        writeJson(
            directory,
            "write",
            "{'id':'note','operations':[{'op':'row.put','table':'notes','key':{'id':'a'}}]}");
    String read =
        writeJson(
            directory,
            "read",
            "{'operations':[{'op':'row.get','table':'notes','key':{'id':'a'}}]}");

    runCommand(0, "table", "create", table);
    assertThat(runCommand(0, "transaction", "run", write)).startsWith("COMMITTED note");
    runCommand(0, "table", "add-column", "notes", "rank", "int64", "--default", "3", "--min", "-1");
    assertThat(runCommand(0, "table", "describe", "notes"))
        .containsPattern("rank +int64 +- +no +3 +-1");
    assertThat(runJsonCommand("transaction", "run", read).at("/results/0/rank").asInt())
        .isEqualTo(3);

    assertThat(runCommand(1, "table", "drop", "notes")).contains("--yes");
    assertThat(runCommand(0, "table", "list")).contains("notes");
    runCommand(0, "table", "drop", "notes", "--yes");
    assertThat(runCommand(1, "transaction", "run", read)).contains("UNKNOWN_TABLE");
  }

  @Test
  void collectionIsCreatedAndDropped() throws IOException {
    runCommand(0, "collection", "create", "drafts");
    assertThat(runCommand(0, "collection", "list")).contains("drafts");
    runCommand(0, "collection", "drop", "drafts", "--yes");
    assertThat(runJsonCommand("collection", "list").findValuesAsText("name"))
        .containsExactly("trips");
  }

  @Test
  void resolveAbortsAnIdThatOutcomeLeavesOpen() {
    assertThat(runCommand(0, "transaction", "outcome", "unseen")).startsWith("UNDECIDED");
    assertThat(runCommand(0, "transaction", "resolve", "unseen")).startsWith("ABORTED");
    assertThat(runCommand(0, "transaction", "outcome", "unseen")).startsWith("ABORTED");
  }

  @Test
  void snapshotKeepsItsDocumentsUntilItIsClosed(@TempDir Path directory) throws Exception {
    cluster.client.transact(
        "before",
        Operations.putDocument("trips", "9/1", "{\"n\":null}"),
        Operations.putDocument("trips", "9/2", "{}"));
    String snapshot = runCommand(0, "snapshot", "open").strip();
    cluster.client.transact("after", Operations.deleteDocument("trips", "9/1"));
    String scan =
        writeJson(
            directory,
            "scan",
            "{'operations':[{'op':'document.scan','collection':'trips','prefix':'9/','path':'/n'}]}");

    assertThat(
            runJsonCommand("snapshot", "read", snapshot, scan)
                .at("/results/0")
                .toString()
                .replace('"', '\''))
        .isEqualTo(
            "{'documents':[{'key':'9/1','value':null},{'key':'9/2','value':null,'absent':true}],'cursor':null}");
    runCommand(0, "snapshot", "close", snapshot);
    assertThat(runCommand(1, "snapshot", "read", snapshot, scan)).contains("SNAPSHOT_LOST");
  }

  @Test
  void statusListsNodesAndShards() {
    assertThat(runCommand(0, "status", "--shards"))
        .contains("7 of 7 shards have a leader")
        .containsPattern("document-1 +only");
  }

  private static void waitUntilContended() {
    assertThat(
            Waiting.waitUntil(
                Duration.ofSeconds(30),
                () ->
                    cluster.client.inspect().join().locks().stream()
                        .anyMatch(lock -> lock.waiterCount() > 0)))
        .isTrue();
  }

  private static String writeJson(Path directory, String name, String json) throws IOException {
    return Files.writeString(directory.resolve(name), json.replace('\'', '"')).toString();
  }

  private static JsonNode runJsonCommand(String... arguments) throws IOException {
    return SingleNodeCluster.MAPPER.readTree(
        runCommand(
            0, Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new)));
  }

  /** Returns standard output and standard error together. */
  private static String runCommand(int expectedExitCode, String... arguments) {
    CommandRun run =
        CommandRun.run(
            Stream.concat(Stream.of(arguments), Stream.of("--connect", cluster.getGrpcAddress()))
                .toArray());
    assertThat(run.exitStatus()).as("%s", run).isEqualTo(expectedExitCode);
    return run.output() + run.errorOutput();
  }
}
