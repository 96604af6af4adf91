package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.BackupWriter;
import io.twofold.backup.cut.DriverRequest;
import io.twofold.backup.cut.ShardRequest;
import io.twofold.backup.cut.ViewAddress;
import io.twofold.cli.local.LocalCluster;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.runtime.Settings;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directory and the backup that each release wrote. See the fixtures' README. */
@Timeout(120)
class CompatibilityTest {
  private static final Path FIXTURES = Path.of("src/test/fixtures");
  private static final String IN_DOUBT_ID = "in-doubt";

  @TempDir Path directory;

  static List<Path> listReleases() throws IOException {
    try (Stream<Path> entries = Files.list(FIXTURES)) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void dataDirectoryOpensAndItsInDoubtAttemptAborts(Path release) throws IOException {
    Path copy = directory.resolve("cluster");
    Directories.copyRecursively(release.resolve("cluster"), copy);

    try (EmbeddedCluster cluster =
        new EmbeddedCluster(copy.resolve(LocalCluster.CONFIG_FILE_NAME), false)) {
      SampleData.assertLoaded(cluster);
      assertThat(cluster.commit(IN_DOUBT_ID, createInDoubtOperations()).duplicate()).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void backupRestores(Path release) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 2, 2), Settings.DEFAULTS);

    CommandRun.run(
            "restore",
            "--backup",
            release.resolve("backup"),
            "--config",
            configFile,
            "--name",
            EmbeddedCluster.NODE_NAME)
        .assertSuccess();

    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, false)) {
      SampleData.assertLoaded(cluster);
    }
  }

  /** Leaves checkpoints, a log tail, a prepare record and an intent. */
  @Test
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writeFixture() throws IOException, InterruptedException {
    Path release = Files.createDirectory(FIXTURES.resolve(System.getProperty("fixture.release")));
    Settings settings = Settings.DEFAULTS.with("backup_hold_timeout", "1h");
    Path configFile =
        EmbeddedCluster.writeConfig(release.resolve("cluster"), new ShardCounts(1, 1, 1), settings);
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, false)) {
      SampleData.load(cluster);
      // A checkpoint follows the views of a backup.
      BackupWriter.takeBackup(
          message -> cluster.getService().exchangeBackupMessage(message).join(),
          release.resolve("backup"),
          Runnable::run,
          (_, _) -> {});
      Thread.sleep(2000);
      ShardRequest holdDecisions = new ShardRequest(ShardRequest.Kind.OPEN, 1, 0);
      DriverRequest request =
          new DriverRequest.Call(
              new ViewAddress(new ShardId(Role.COORDINATOR, 0), 0), holdDecisions);
      cluster.getService().exchangeBackupMessage(request.toBytes()).join();
      CompletableFuture<Reply> inDoubt = cluster.submit(IN_DOUBT_ID, createInDoubtOperations());
      Thread.sleep(1000);
      assertThat(inDoubt).isNotDone();
    }
    deleteDiagnosticFiles(release);
  }

  /** RocksDB needs none of these to open a database, and they describe the writing machine. */
  private static void deleteDiagnosticFiles(Path release) throws IOException {
    try (Stream<Path> files = Files.walk(release)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().matches("LOG(\\.old.*)?|OPTIONS-\\d+")) {
          Files.delete(file);
        }
      }
    }
  }

  private static Operation[] createInDoubtOperations() {
    return SampleData.createOperations(SampleData.TRANSACTION_COUNT);
  }
}
