package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.client.TwofoldClient;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupCommandsTest {
  private static final String EXPIRED_ID = "event@1000000000000";

  @TempDir static Path sharedDirectory;
  private static Path backup;
  @TempDir Path directory;

  @BeforeAll
  static void takeBackup() throws IOException {
    backup = sharedDirectory.resolve("backup");
    Path configFile =
        EmbeddedCluster.writeConfig(
            sharedDirectory.resolve("source"),
            new ShardCounts(2, 2, 2),
            Settings.DEFAULTS.with("outcome_retention", "1s"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true)) {
      SampleData.load(cluster);
      String address = cluster.getGrpcAddress();
      try (TwofoldClient client = TwofoldClient.connect(List.of(address))) {
        assertThat(
                Waiting.waitUntil(
                    Duration.ofSeconds(60),
                    () -> client.getOutcome(EXPIRED_ID).status() == Status.EXPIRED))
            .isTrue();
      }
      assertThat(run("backup", "--connect", address, "--output", backup, "--json").assertSuccess())
          .contains("\"rows\":60,\"documents\":7,\"outcomes\":60");
      run("backup", "--connect", address, "--output", backup)
          .assertFailure("not an empty directory");
    }
  }

  @Test
  void restoreToOtherShardCountsKeepsDataAndOutcomes() throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(3, 1, 3), Settings.DEFAULTS);

    run("restore", "--backup", backup, "--config", configFile, "--name", EmbeddedCluster.NODE_NAME)
        .assertSuccess();

    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true)) {
      SampleData.assertLoaded(cluster);
    }
  }

  @Test
  void restoreAcceptsTheDataDirectoryThatInitLeavesOnce() {
    run("init", "--dir", directory, "--hosts", "db1,db2,db3").assertSuccess();
    Path configFile = directory.resolve("cluster.yaml");

    run("restore", "--backup", backup, "--config", configFile, "--name", "db1").assertSuccess();
    run("restore", "--backup", backup, "--config", configFile, "--name", "db1")
        .assertFailure("not an empty directory");
  }

  @Test
  void importReadsAnExportBackUnchanged() throws IOException {
    Path export = directory.resolve("export");
    Path secondBackup = directory.resolve("second-backup");
    Path secondExport = directory.resolve("second-export");
    run("export", "--backup", backup, "--output", export).assertSuccess();
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("target"), new ShardCounts(1, 1, 1), Settings.DEFAULTS);

    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true)) {
      assertThat(
              run("import", "--connect", cluster.getGrpcAddress(), export, "--json")
                  .assertSuccess())
          .isEqualTo("{\"imported\":67,\"skipped\":0}");
      run("backup", "--connect", cluster.getGrpcAddress(), "--output", secondBackup)
          .assertSuccess();
    }

    run("export", "--backup", secondBackup, "--output", secondExport).assertSuccess();
    for (String file :
        List.of(
            "schemas/events.json",
            "tables/events.jsonl",
            "collections/trips.jsonl",
            "collections/empty.jsonl")) {
      assertThat(secondExport.resolve(file)).hasSameBinaryContentAs(export.resolve(file));
    }
  }

  @Test
  void resentIdIsADuplicateAfterEachImportWhateverTheTableIds() throws IOException {
    Path source = backup;
    for (int generation = 0; generation < 3; generation++) {
      Path export = directory.resolve("export" + generation);
      run("export", "--backup", source, "--output", export).assertSuccess();
      Path configFile =
          EmbeddedCluster.writeConfig(
              directory.resolve("target" + generation),
              new ShardCounts(3, 1, 1),
              Settings.DEFAULTS);
      try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true)) {
        cluster.getService().changeSchema(new SchemaChange.CreateCollection("trips")).join();
        run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();

        SampleData.assertLoaded(cluster);
        try (TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
          assertThat(client.transact("sample-0", SampleData.createOperations(1)).status())
              .isEqualTo(Status.ID_CONFLICT);
          assertThat(client.getOutcome("sample-0").commitTime()).isNotNull();
        }
        source = directory.resolve("backup" + generation);
        run("backup", "--connect", cluster.getGrpcAddress(), "--output", source).assertSuccess();
      }
    }
  }

  @Test
  void idThatHadExpiredStaysExpiredAfterAnImport() throws IOException {
    Path export = directory.resolve("export");
    run("export", "--backup", backup, "--output", export).assertSuccess();
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("target"),
            new ShardCounts(3, 1, 1),
            Settings.DEFAULTS.with("outcome_retention", "36500d"));
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, true);
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      assertThat(client.getOutcome(EXPIRED_ID).status()).isEqualTo(Status.UNDECIDED);
      run("import", "--connect", cluster.getGrpcAddress(), export).assertSuccess();
      assertThat(client.transact(EXPIRED_ID, SampleData.createOperations(99)).status())
          .isEqualTo(Status.EXPIRED);
    }
  }

  @Test
  void restoreAndExportOverwriteNothing() throws IOException {
    Path existing = Files.writeString(directory.resolve("notes.txt"), "keep");

    run("restore", "--backup", backup, "--dir", directory).assertFailure("not an empty directory");
    run("export", "--backup", backup, "--output", directory)
        .assertFailure("not an empty directory");

    assertThat(directory.toFile().list()).containsExactly("notes.txt");
    assertThat(existing).hasContent("keep");
  }

  @Test
  void damagedOrIncompleteBackupIsRefusedByName() throws IOException {
    Path copy = directory.resolve("copy");
    Directories.copyRecursively(backup, copy);
    Path file = copy.resolve("row-1.data");
    byte[] bytes = Files.readAllBytes(file);

    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertRefused(copy, "row-1.data is damaged: its checksum");
    Files.write(file, Arrays.copyOf(bytes, 10));
    assertRefused(copy, "row-1.data is damaged: it has 10 bytes");
    Files.delete(file);
    assertRefused(copy, "row-1.data is missing");
    Files.writeString(copy.resolve("manifest"), "not a manifest");
    assertRefused(copy, "manifest is damaged");
    Files.delete(copy.resolve("manifest"));
    assertRefused(copy, "is incomplete");
  }

  @Test
  void nodeRefusesADirectoryWhoseRestoreWasInterrupted() throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    Files.createDirectories(directory.resolve("data/only/restore-in-progress"));

    run("node", "--config", configFile, "--name", EmbeddedCluster.NODE_NAME)
        .assertFailure("did not finish");
  }

  private void assertRefused(Path damagedBackup, String expectedText) {
    Path output = directory.resolve("output");
    run("restore", "--backup", damagedBackup, "--dir", output).assertFailure(expectedText);
    run("export", "--backup", damagedBackup, "--output", output).assertFailure(expectedText);
    assertThat(output).doesNotExist();
  }
}
