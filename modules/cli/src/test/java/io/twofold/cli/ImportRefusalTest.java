package io.twofold.cli;

import static io.twofold.cli.ImportFixtures.changeSchema;
import static io.twofold.cli.ImportFixtures.runImport;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.KeyType;
import io.twofold.model.Operation;
import io.twofold.model.SchemaChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Imports that the target's definitions refuse. */
class ImportRefusalTest extends ExportTarget {
  @Test
  void collectionWithAnotherKeyTypeIsRefused() throws IOException {
    changeSchema(target, new SchemaChange.CreateCollection("users"));
    try (EmbeddedCluster source = ImportFixtures.startCluster(directory.resolve("source"))) {
      changeSchema(source, new SchemaChange.CreateCollection("users", KeyType.INTEGER));
      source.commit("put", new Operation.DocumentPut("users", "7", "{}"));

      runImport(target, ImportFixtures.exportCluster(source, directory))
          .assertFailure("users", "key_type string", "key_type integer");
    }
  }

  @Test
  void replaceIsAdvisedOnlyForAConflictOfKeys() throws IOException {
    ImportFixtures.createTable(target, "stock", "amount");
    CommandRun.run(
            "table",
            "add-index",
            "stock",
            "by_amount",
            "amount",
            "--unique",
            "--connect",
            target.getGrpcAddress())
        .assertSuccess();
    Path file = directory.resolve("rows.csv");

    CommandRun duplicate =
        runImport(target, "--table", "stock", Files.writeString(file, "id,amount\n1,5\n2,5\n"));
    duplicate.assertFailure("unique", "correct the line");
    assertThat(duplicate.errorOutput()).doesNotContain("--replace");

    runImport(target, "--table", "stock", Files.writeString(file, "id,amount\n1,5\n1,6\n"))
        .assertFailure("--replace");
  }
}
