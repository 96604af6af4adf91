package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.KEY;
import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.createTable;
import static io.twofold.cli.ImportFixtures.exportCluster;
import static io.twofold.cli.ImportFixtures.runImport;
import static io.twofold.cli.ImportFixtures.startCluster;
import static io.twofold.cli.ImportFixtures.submit;

import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Value;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * An export of one transaction over a table and a collection, and an empty cluster for each test.
 */
@Timeout(120)
abstract class ExportTarget {
  static final Operation ADD = new Operation.RowAdd("stock", KEY, Map.of("amount", Value.of(1)));
  static final Operation PUT_ROW =
      new Operation.RowPut("stock", KEY, Map.of("amount", Value.of(5)));
  static final Operation PUT_DOCUMENT = new Operation.DocumentPut("trips", "a", "1");

  @TempDir static Path sharedDirectory;
  static Path export;

  /** Follows {@link #export} by one {@link #ADD}. */
  static Path laterExport;

  /**
   * Repeats a document, so that its import stops after the table unless it has {@code --replace}.
   */
  static Path stoppingExport;

  @TempDir Path directory;
  EmbeddedCluster target;

  @BeforeAll
  static void exportSource() throws IOException {
    try (EmbeddedCluster source = startCluster(sharedDirectory.resolve("source"))) {
      createTable(source, "stock", "amount");
      changeSchema(source, new SchemaChange.CreateCollection("trips"));
      source.commit("setup", PUT_ROW, PUT_DOCUMENT);
      submit(source, new Request.Resolve("resolved"));
      export = exportCluster(source, sharedDirectory.resolve("first"));
      source.commit("later", ADD);
      laterExport = exportCluster(source, sharedDirectory.resolve("later"));
    }
    stoppingExport = sharedDirectory.resolve("stopping");
    Directories.copyRecursively(export, stoppingExport);
    Path documents = stoppingExport.resolve("collections/trips.jsonl");
    Files.writeString(documents, Files.readString(documents).repeat(2));
  }

  @BeforeEach
  final void startTarget() throws IOException {
    target = startCluster(directory.resolve("target"));
  }

  @AfterEach
  final void stopTarget() throws IOException {
    target.close();
  }

  final void runStoppingImport() {
    runImport(target, stoppingExport).assertFailure("trips.jsonl, line 2", "--replace");
  }

  final String resumeImport() {
    return runImport(target, stoppingExport, "--replace", "--json").assertSuccess();
  }
}
