package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.countRecords;
import static io.twofold.cli.ImportFixtures.exportCluster;
import static io.twofold.cli.ImportFixtures.getStatus;
import static io.twofold.cli.ImportFixtures.readAmount;
import static io.twofold.cli.ImportFixtures.restoreCluster;
import static io.twofold.cli.ImportFixtures.runImport;
import static io.twofold.cli.ImportFixtures.startCluster;
import static io.twofold.cli.ImportFixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.twofold.client.Operations;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.FeedTransaction;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

/** Nothing shows a part of an export before its import is published. */
class ImportVisibilityTest extends ExportTarget {
  private static final StoreName TRIPS = StoreName.ofCollection("trips");
  private static final Operation GET_ROW = new Operation.RowGet("stock", KEY, false);
  private static final Operation GET_DOCUMENT = Operations.getDocument("trips", "a", "");
  private static final Operation PUT_OTHER = new Operation.DocumentPut("other", "a", "1");

  @Test
  void writeDuringAnImportIsRefusedAndAppliesAfterIt() {
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    String earlyHandle = submit(target, new Request.Begin("early", 60_000, null)).handle();
    Operation putExtra = new Operation.DocumentPut("trips", "extra", "1");
    assertThat(submit(target, new Request.Execute(earlyHandle, 1, List.of(putExtra), 0)).error())
        .isNull();
    runStoppingImport();

    Reply reply = target.submit("deposit", ADD).join();
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains("table stock", "import --abort");
    String handle = submit(target, new Request.Begin("step", 60_000, null)).handle();
    assertThat(submit(target, new Request.Commit(handle, 1, List.of(ADD), 0)).status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(submit(target, new Request.Commit(earlyHandle, 0, List.of(), 0)).status())
        .isEqualTo(Status.RETRY);
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    target.commit("unrelated", PUT_OTHER);

    resumeImport();
    assertThat(target.commit("deposit", ADD).duplicate()).isFalse();
    assertThat(readAmount(target)).isEqualTo(Value.of(6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stoppedImportIsUnreadableUntilItHasFinished(boolean usesSnapshot) {
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    runStoppingImport();

    for (Operation get : List.of(GET_ROW, GET_DOCUMENT)) {
      Reply reply = readTarget(usesSnapshot, get);
      assertThat(reply.status()).isEqualTo(Status.RETRY);
      assertThat(reply.error().message()).contains("unfinished import");
    }
    assertThat(target.submit("read", GET_ROW).join().status()).isEqualTo(Status.RETRY);
    assertThat(readTarget(usesSnapshot, Operations.getDocument("other", "a", "")).error()).isNull();

    resumeImport();
    assertThat(readTarget(usesSnapshot, GET_ROW, GET_DOCUMENT).results())
        .containsExactly(
            new Result.Row(Map.of("id", Value.of(1), "amount", Value.of(5))),
            new Result.Document("1"));
  }

  @Test
  void idsAreUnknownUntilTheImportIsPublished() {
    runStoppingImport();

    for (String id : List.of("setup", "resolved")) {
      assertThat(
              List.<Request>of(
                  new Request.OneShot(id, List.of(PUT_ROW, PUT_DOCUMENT)),
                  new Request.OneShot(id, List.of(GET_ROW)),
                  new Request.GetOutcome(id),
                  new Request.Resolve(id)))
          .map(request -> submit(target, request).status())
          .containsOnly(Status.UNKNOWN);
    }

    resumeImport();
    assertThat(target.commit("setup", PUT_ROW, PUT_DOCUMENT).duplicate()).isTrue();
    assertThat(getStatus(target, "resolved")).isEqualTo(Status.ABORTED);
  }

  @Test
  void statusNamesAnUnfinishedImport() {
    runStoppingImport();

    assertThat(CommandRun.run("status", "--connect", target.getGrpcAddress()).output())
        .contains("collection trips", "import --abort");

    resumeImport();
    assertThat(CommandRun.run("status", "--connect", target.getGrpcAddress()).output())
        .doesNotContain("import");
  }

  @Test
  void abortAndBackupKeepAStoresOwnPausedPolicy() throws IOException {
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    changeSchema(target, new SchemaChange.SetExpiry(TRIPS, null, Duration.ofDays(1), true));
    runStoppingImport();

    try (EmbeddedCluster copy = copyTarget(true)) {
      assertThat(copy.getService().getCatalog().join().mapExpiryPolicies()).containsOnlyKeys(TRIPS);
    }
    runImport(target, "--abort").assertSuccess();

    assertThat(target.getService().getCatalog().join().mapExpiryPolicies()).containsOnlyKeys(TRIPS);
  }

  /** The export's index prolongs the time between the last batch and the publication. */
  @Test
  void importHasNoPolicyOfItsExportWhileItCanBeAborted() throws IOException {
    Path policyExport = createExportWithPolicy();

    CompletableFuture<CommandRun> command =
        CompletableFuture.supplyAsync(() -> runImport(target, policyExport));
    int loadingSampleCount = 0;
    while (!command.isDone()) {
      Catalog catalog = target.getService().getCatalog().join();
      if (catalog.imports().listUnfinished().stream()
          .anyMatch(record -> record.phase() == ImportRecord.Phase.LOADING)) {
        assertThat(catalog.expiryPolicies()).isEmpty();
        loadingSampleCount++;
      }
    }

    command.join().assertSuccess();
    assertThat(loadingSampleCount).isPositive();
    assertThat(target.getService().getCatalog().join().expiryPolicies())
        .extracting(ExpiryPolicy::afterMs, ExpiryPolicy::isPaused)
        .containsExactly(tuple(Duration.ofDays(1).toMillis(), true));
  }

  @Test
  void importKeepsAStoresOwnPolicyThatDiffersFromTheExports() throws IOException {
    Duration ownPeriod = Duration.ofDays(90);
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    changeSchema(target, new SchemaChange.SetExpiry(TRIPS, null, ownPeriod, false));

    runImport(target, createExportWithPolicy()).assertSuccess();

    assertThat(target.getService().getCatalog().join().expiryPolicies())
        .extracting(ExpiryPolicy::afterMs, ExpiryPolicy::isPaused)
        .containsExactly(tuple(ownPeriod.toMillis(), false));
  }

  @Test
  @StdIo
  void importNamesAPolicyThatItsExportLacks(StdErr errors) {
    changeSchema(target, new SchemaChange.CreateCollection("trips"));
    changeSchema(
        target,
        new SchemaChange.SetExpiry(
            StoreName.ofCollection("trips"), null, Duration.ofDays(1), false));

    runImport(target, export).assertSuccess();

    assertThat(errors.capturedString()).contains("collection trips keeps its own expiry policy");
  }

  @Test
  void noIdPassesTheLock() {
    runStoppingImport();
    ImportRecord record =
        target.getService().getCatalog().join().imports().listUnfinished().getFirst();
    String batchId = record.formatBatchId("0".repeat(32) + "/1", 0);
    String errorText = submit(target, new Request.GetOutcome("setup")).error().message();

    assertThat(target.submit(batchId, ADD).join().status()).isEqualTo(Status.INVALID);
    assertThat(target.submit(errorText, ADD).join().status()).isEqualTo(Status.RETRY);
    assertThat(List.of(batchId, errorText, "twofold-import/read"))
        .map(id -> target.submit(id, GET_ROW).join().status())
        .containsOnly(Status.RETRY);
  }

  @Test
  void feedHasAttachmentsInPlaceOfTheBatches() {
    try (TwofoldClient client = TwofoldClient.connect(List.of(target.getGrpcAddress()))) {
      String cursor = client.getFeed().enable();
      runStoppingImport();
      Result.Feed page = client.getFeed().read(cursor, 100);
      assertThat(page.transactions())
          .map(FeedTransaction::schemaChange)
          .hasExactlyElementsOfTypes(
              SchemaChange.CreateTable.class, SchemaChange.CreateCollection.class);

      resumeImport();
      target.commit("deposit", ADD);

      assertThat(client.getFeed().read(page.cursor(), 100).transactions())
          .<Object>map(entry -> entry.schemaChange() == null ? entry.id() : entry.schemaChange())
          .containsExactly(
              new SchemaChange.AttachTable("stock"),
              new SchemaChange.AttachCollection("trips"),
              "deposit");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyOfTheClusterOmitsAnUnfinishedImport(boolean isRestore) throws IOException {
    changeSchema(target, new SchemaChange.CreateCollection("other"));
    target.commit("own", PUT_OTHER);
    runStoppingImport();
    // What an import adds between its records and its publication.
    long token =
        target.getService().getCatalog().join().imports().listUnfinished().getFirst().token();
    SchemaChange foreignKey =
        new SchemaChange.AddIndex("stock", "by_id", List.of("id"), false, "stock");
    target.getService().runImportStep(new ImportStep.AddIndex(token, foreignKey)).join();

    try (EmbeddedCluster copy = copyTarget(isRestore)) {
      assertThat(countRecords(copy)).containsExactly(0, 0);
      assertThat(getStatus(copy, "own")).isEqualTo(Status.COMMITTED);
      assertThat(getStatus(copy, "setup")).isEqualTo(Status.UNDECIDED);
      assertThat(getStatus(copy, "resolved")).isEqualTo(Status.UNDECIDED);

      runImport(copy, export).assertSuccess();
      assertThat(countRecords(copy)).containsExactly(1, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyOfTheClusterHasAPublishedImport(boolean isRestore) throws IOException {
    runImport(target, export).assertSuccess();

    try (EmbeddedCluster copy = copyTarget(isRestore)) {
      assertThat(countRecords(copy)).containsExactly(1, 1);
      assertThat(copy.commit("setup", PUT_ROW, PUT_DOCUMENT).duplicate()).isTrue();
    }
  }

  /** Its collection has a unique index, and an expiry period of one day. */
  private Path createExportWithPolicy() throws IOException {
    try (EmbeddedCluster source = startCluster(directory.resolve("source"))) {
      changeSchema(source, new SchemaChange.CreateCollection("trips"));
      changeSchema(
          source, new SchemaChange.AddCollectionIndex("trips", "by_a", List.of("/a"), true));
      changeSchema(source, new SchemaChange.SetExpiry(TRIPS, null, Duration.ofDays(1), false));
      return exportCluster(source, directory);
    }
  }

  private EmbeddedCluster copyTarget(boolean isRestore) throws IOException {
    Path targetExport = exportCluster(target, directory);
    if (isRestore) {
      return restoreCluster(directory.resolve("backup"), directory.resolve("copy"));
    }
    EmbeddedCluster copy = startCluster(directory.resolve("copy"));
    runImport(copy, targetExport).assertSuccess();
    return copy;
  }

  private Reply readTarget(boolean usesSnapshot, Operation... operations) {
    if (!usesSnapshot) {
      return target.submit(null, operations).join();
    }
    String snapshot = submit(target, new Request.OpenSnapshot(0)).handle();
    return submit(target, new Request.ReadSnapshot(snapshot, List.of(operations), 0));
  }
}
