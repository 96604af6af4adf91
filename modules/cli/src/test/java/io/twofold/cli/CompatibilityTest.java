package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.backup.BackupWriter;
import io.twofold.client.TwofoldClient;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.FeedTransaction;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Value;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.Settings;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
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
  private static final int UNUSED_ADDRESS = (1 << 20) - 1;
  private static final String IN_DOUBT_ID = "in-doubt";
  private static final String RESULTS_ID = "with-results";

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

  /** Release 0.1.0 had no feed, and its exports no outcomes. */
  static List<Path> listReleasesWithFeed() throws IOException {
    return listReleases().stream().filter(release -> !release.endsWith("0.1.0")).toList();
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithFeed")
  void dataDirectoryKeepsItsFeedAndResults(Path release) throws IOException {
    Path copy = directory.resolve("cluster");
    Directories.copyRecursively(release.resolve("cluster"), copy);

    try (EmbeddedCluster cluster =
            new EmbeddedCluster(copy.resolve(LocalCluster.CONFIG_FILE_NAME), false);
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      String cursor = Files.readString(release.resolve("feed-cursor"));
      List<FeedTransaction> feed =
          client.getFeed().read(cursor, 1000).transactions().stream()
              .filter(transaction -> transaction.id().startsWith("sample-"))
              .toList();

      assertThat(feed).hasSize(SampleData.TRANSACTION_COUNT);
      for (int number = 0; number < feed.size(); number++) {
        assertThat(feed.get(number).id()).isEqualTo("sample-" + number);
        assertThat(feed.get(number).operations())
            .containsExactly(SampleData.createOperations(number));
      }
      assertResultsAreRemembered(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithFeed")
  void exportImports(Path release) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(2, 2, 2), Settings.DEFAULTS);

    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, false)) {
      CommandRun.run("import", "--connect", cluster.getGrpcAddress(), release.resolve("export"))
          .assertSuccess();

      SampleData.assertLoaded(cluster);
      assertResultsAreRemembered(cluster);
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void backupRestores(Path release) throws IOException {
    assertThat(Backup.open(release.resolve("backup")).hasAmbiguousExtendedJson())
        .isEqualTo(release.endsWith("0.2.0") || release.endsWith("0.3.0"));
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
      if (listReleasesWithFeed().contains(release)) {
        assertResultsAreRemembered(cluster);
      }
    }
  }

  /** Leaves checkpoints, a log tail, a feed, a prepare record and an intent. */
  @Test
  @EnabledIfSystemProperty(named = "fixture.release", matches = ".+")
  void writeFixture() throws IOException, InterruptedException {
    Path release = Files.createDirectory(FIXTURES.resolve(System.getProperty("fixture.release")));
    Settings settings = Settings.DEFAULTS.with("backup_hold_timeout", "1h");
    Path configFile =
        EmbeddedCluster.writeConfig(release.resolve("cluster"), new ShardCounts(1, 1, 1), settings);
    try (EmbeddedCluster cluster = new EmbeddedCluster(configFile, false);
        TwofoldClient client = TwofoldClient.connect(List.of(cluster.getGrpcAddress()))) {
      Files.writeString(release.resolve("feed-cursor"), client.getFeed().enable());
      SampleData.load(cluster);
      cluster.commit(RESULTS_ID, createOperationsWithResults());
      cluster.commit("delete", new Operation.DocumentDelete("trips", "read"));
      // A checkpoint follows the views of a backup.
      BackupWriter.takeBackup(
          message -> cluster.getService().exchangeBackupMessage(message).join(),
          release.resolve("backup"),
          Runnable::run,
          (_, _) -> () -> {},
          (_, _) -> {});
      Thread.sleep(2000);
      ShardRequest holdDecisions = new ShardRequest(ShardRequest.Kind.OPEN, 1, 0);
      int address = Endpoint.BACKUP.getAddress(new ShardId(Role.COORDINATOR, 0));
      EventLoop loop = cluster.getFirstLoop();
      loop.execute(
          () -> new RpcClient(loop, UNUSED_ADDRESS).call(0, address, holdDecisions, 1000, _ -> {}));
      Thread.sleep(1000);
      CompletableFuture<Reply> inDoubt = cluster.submit(IN_DOUBT_ID, createInDoubtOperations());
      Thread.sleep(1000);
      assertThat(inDoubt).isNotDone();
    }
    deleteDiagnosticFiles(release);
    CommandRun.run(
            "export", "--backup", release.resolve("backup"), "--output", release.resolve("export"))
        .assertSuccess();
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

  private static Operation[] createOperationsWithResults() {
    return new Operation[] {
      new Operation.DocumentPut("trips", "read", "{\"n\":1}"),
      new Operation.DocumentGet("trips", "read", "/n", false),
      new Operation.RowGet(
          "events",
          Map.of(
              "name", Value.of(SampleData.TEXT + 3),
              "time", Value.of(Instant.ofEpochSecond(3, 123_456_789))),
          false)
    };
  }

  private static void assertResultsAreRemembered(EmbeddedCluster cluster) {
    Reply reply = cluster.commit(RESULTS_ID, createOperationsWithResults());

    assertThat(reply.duplicate()).isTrue();
    assertThat(((Result.Document) reply.results().get(1)).json()).isEqualTo("1");
    assertThat(((Result.Row) reply.results().get(2)).columns())
        .containsEntry("ratio", Value.of(1.0))
        .containsEntry("count", Value.of(Long.MIN_VALUE));
  }

  private static Operation[] createInDoubtOperations() {
    return SampleData.createOperations(SampleData.TRANSACTION_COUNT);
  }
}
