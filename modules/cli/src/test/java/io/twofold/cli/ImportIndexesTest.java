package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.createTable;
import static io.twofold.cli.ImportFixtures.exportCluster;
import static io.twofold.cli.ImportFixtures.runImport;
import static io.twofold.cli.ImportFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.localcluster.LocalCluster;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterChange;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.Value;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import publishes its data together with the indexes and constraints of its export. */
class ImportIndexesTest {
  private static Path export;

  private EmbeddedCluster cluster;

  @BeforeAll
  static void createExport(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster source = startCluster(directory.resolve("source"))) {
      createTable(source, "vehicles", "plate");
      changeSchema(
          source, SchemaChange.AddIndex.ofUnique("vehicles", "by_plate", List.of("plate")));
      source.commit("first", putVehicle(1));
      export = exportCluster(source, directory);
    }
  }

  @BeforeEach
  void startTarget(@TempDir Path directory) throws IOException {
    cluster = startCluster(directory);
  }

  @AfterEach
  void stopTarget() throws IOException {
    cluster.close();
  }

  @Test
  void clientThatWaitsForThePublicationCommitsNoDuplicate() {
    CompletableFuture<CommandRun> command =
        CompletableFuture.supplyAsync(() -> runImport(cluster, export));
    Reply reply;
    boolean hasEnded;
    do {
      hasEnded = command.isDone();
      reply = cluster.submit("duplicate", putVehicle(2)).join();
    } while (!hasEnded && reply.status() != Status.COMMITTED && reply.status() != Status.ABORTED);

    assertThat(reply.status()).isEqualTo(Status.ABORTED);
    assertThat(reply.error().code()).isEqualTo(ErrorCode.ALREADY_EXISTS);
    command.join().assertSuccess();
  }

  @Test
  void indexWithAnotherDefinitionRefusesTheImportBeforeItBegins() {
    createTable(cluster, "vehicles", "plate");
    changeSchema(cluster, new SchemaChange.AddIndex("vehicles", "by_plate", List.of("plate")));

    runImport(cluster, export).assertFailure("table vehicles", "by_plate", "different definition");

    assertThat(fetchCatalog().imports().listRecords()).isEmpty();
  }

  @Test
  void repeatedImportAddsNoDroppedIndex() {
    runImport(cluster, export).assertSuccess();
    changeSchema(cluster, new SchemaChange.DropIndex("vehicles", "by_plate"));

    runImport(cluster, export).assertSuccess();

    TableIndexes indexes = fetchCatalog().getTable("vehicles").indexes();
    assertThat(indexes.definitions()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.5.0, needs cluster version 6", "0.6.0, indexes' needs cluster version 7"})
  void constraintRefusesTheImportUntilTheUpgradeIsFinalized(
      String release, String expectedText, @TempDir Path directory) throws IOException {
    replaceTarget(release, directory);

    runImport(cluster, export).assertFailure(expectedText);

    assertThat(fetchCatalog().tables()).doesNotContainKey("vehicles");
    assertThat(fetchCatalog().importedCatalogs()).isEmpty();
    cluster.getService().changeCluster(new ClusterChange.Finalize()).join();
    runImport(cluster, export).assertSuccess();
    assertThat(fetchCatalog().getTable("vehicles").indexes().hasConstraint()).isTrue();
  }

  /** The steps bypass the command's own check, which a command of release 0.6.0 lacks. */
  @Test
  void nodePublishesNoCatalogThatItsClusterVersionLacks(@TempDir Path directory)
      throws IOException {
    runImport(cluster, export).assertSuccess();
    Catalog source = fetchCatalog();
    replaceTarget("0.5.0", directory);
    createTable(cluster, "vehicles", "plate");
    ImportStep begin = new ImportStep.Begin(0, "export", List.of(StoreName.ofTable("vehicles")), 0);
    long token = cluster.getService().runImportStep(begin).join().token();

    assertThatThrownBy(
            () -> cluster.getService().runImportStep(new ImportStep.Publish(token, source)).join())
        .hasMessageContaining("needs cluster version 6");
    assertThat(fetchCatalog().importedCatalogs()).isEmpty();
  }

  private void replaceTarget(String release, Path directory) throws IOException {
    cluster.close();
    Path copy = directory.resolve(release);
    Directories.copyRecursively(Path.of("src/test/fixtures", release, "cluster"), copy);
    cluster = new EmbeddedCluster(copy.resolve(LocalCluster.CONFIG_FILE_NAME), false);
  }

  private Catalog fetchCatalog() {
    return cluster.getService().getCatalog().join();
  }

  private static Operation putVehicle(long id) {
    return new Operation.RowPut(
        "vehicles", Map.of("id", Value.of(id)), Map.of("plate", Value.of(7)));
  }
}
