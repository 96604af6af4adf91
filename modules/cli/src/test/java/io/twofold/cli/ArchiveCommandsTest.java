package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.cli.archive.BucketKeys;
import io.twofold.cli.archive.RestoreMarker;
import io.twofold.cli.transfer.RestoreCommand;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.Settings;
import io.twofold.runtime.process.Waiting;
import io.twofold.s3.ObjectStoreContract;
import io.twofold.s3.RangeFaultProxy;
import io.twofold.s3.S3Access;
import io.twofold.s3.SeaweedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive of a real node, through the commands, HTTP and the Java client. */
class ArchiveCommandsTest {
  @TempDir Path directory;

  @Test
  void directoryArchiveRestoresEachTimeAndResumesAfterAMissingObject() throws Exception {
    Path archive = directory.resolve("archive");
    Instant firstTime;
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      assertThat(cluster.get("/v1/archive").json().get("latest_time").isNull()).isTrue();
      appendReading(cluster, 1);
      assertThat(
              cluster
                  .post("/v1/archive/start", "{'url': '" + archive + "'}")
                  .json()
                  .get("retention")
                  .asText())
          .isEqualTo("14d");
      firstTime = awaitPoint(cluster);
      appendReading(cluster, 2);
      awaitPoint(cluster);
      assertThat(cluster.post("/v1/archive/stop", "{}").text()).contains("change_token");
      assertThat(run("archive", "stop", "--connect", cluster.getGrpcAddress()).assertSuccess())
          .contains("stopped");
      assertThat(
              run("archive", "status", "--connect", cluster.getGrpcAddress(), "--json")
                  .assertSuccess())
          .contains("\"state\":\"stopped\"");
      assertThat(cluster.post("/v1/archive/verify", "{'deep': true}").text())
          .contains("\"complete\":true", "\"problems\":[]");
    }
    Path earlier = directory.resolve("earlier");
    Path segment;
    try (Stream<Path> files = Files.walk(archive)) {
      segment =
          files
              .filter(
                  file ->
                      Files.isRegularFile(file) && file.toString().matches(".*/document-./log/.*"))
              .max(Path::compareTo)
              .orElseThrow();
    }
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("latest"), new ShardCounts(2, 2, 2), Settings.DEFAULTS);
    Path hidden = Files.move(segment, directory.resolve("hidden"), ATOMIC_MOVE);

    restoreNode(archive, configFile).assertFailure(archive.relativize(segment) + " is missing");
    assertThatThrownBy(
            () ->
                RestoreCommand.getCheckpointDirectory(
                    ConfigFile.getDataDirectory(configFile, EmbeddedCluster.NODE_NAME)))
        .hasMessageContaining("did not finish");
    assertThat(run("archive", "verify", "--archive", archive).exitStatus()).isOne();
    Files.move(hidden, segment, ATOMIC_MOVE);
    restoreNode(archive, configFile).assertSuccess();
    restoreNode(archive, configFile).assertFailure("not an empty directory");
    assertRestored(configFile, "[1,2]", true);

    Path earlierFile =
        EmbeddedCluster.writeConfig(earlier, new ShardCounts(2, 2, 2), Settings.DEFAULTS);
    run(
            "restore",
            "--archive",
            archive,
            "--time",
            firstTime,
            "--config",
            earlierFile,
            "--name",
            EmbeddedCluster.NODE_NAME)
        .assertSuccess();
    assertRestored(earlierFile, "[1]", false);

    Path refused = directory.resolve("refused");
    run("restore", "--archive", archive, "--dir", refused, "--time", "yesterday")
        .assertFailure("RFC 3339");
    run("restore", "--archive", archive, "--dir", refused, "--time", "2020-01-01 00:00:00+02:00")
        .assertFailure("its earliest time is");
    run("restore", "--archive", archive, "--dir", refused, "--row-shards", 3)
        .assertFailure("2 row");
    run("restore", "--archive", refused, "--dir", refused).assertFailure("holds no archive");
    assertThat(refused).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--archive", "--backup"})
  void nodeFoundsNoEmptyClusterAfterItsRestoreFoundNoSource(String option) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    DataDirectory target = DataDirectory.locateFirst(configFile, ConfigFile.read(configFile));
    target.requestBootstrapInPlace();

    CommandRun restore =
        run(
            "restore",
            option,
            directory.resolve("absent"),
            "--config",
            configFile,
            "--name",
            EmbeddedCluster.NODE_NAME);

    assertThat(restore.exitStatus()).isOne();
    assertThat(target.path()).isDirectoryNotContaining("glob:**request");
    assertThat(Files.exists(target.path().resolve(RestoreMarker.FILE_NAME)))
        .isEqualTo(option.equals("--archive"));
  }

  @Test
  void backupRestoresIntoTheDirectoryOfAFailedArchiveRestoreUnlessItHasData() throws Exception {
    Path backup = directory.resolve("backup");
    try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
      run("backup", "--output", backup, "--connect", cluster.getGrpcAddress()).assertSuccess();
    }
    Path configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("restored"), new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    Path target = DataDirectory.locateFirst(configFile, ConfigFile.read(configFile)).path();
    String name = EmbeddedCluster.NODE_NAME;
    Object[] restoreBackup = {
      "restore", "--backup", backup, "--config", configFile, "--name", name
    };
    run("restore", "--archive", directory.resolve("absent"), "--config", configFile, "--name", name)
        .assertFailure("holds no archive");

    Path data = Files.createDirectory(target.resolve(DataDirectory.CHECKPOINT_DIRECTORY));
    run(restoreBackup).assertFailure("not an empty directory");
    assertThat(target.resolve(RestoreMarker.FILE_NAME)).exists();

    Files.delete(data);
    run(restoreBackup).assertSuccess();
    assertThat(target.resolve(RestoreMarker.FILE_NAME)).doesNotExist();
  }

  @Nested
  class OnS3 extends ObjectStoreContract {
    @Test
    void coldReadsSurviveTheFaultsOfABucket() throws Exception {
      try (SingleNodeCluster cluster = new SingleNodeCluster(directory);
          RangeFaultProxy proxy = new RangeFaultProxy(server.getAccess())) {
        writeCredentials(
            directory.resolve("cluster"), proxy.getAccess(), server.getAccess().secretAccessKey());
        ColdCommandsTest.checkFaultsOfABucket(cluster, proxy, server.getAccess());
      }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cold", "archive"})
    void keysThatCannotListALocationInUseDoNotReplaceTheWorkingOnes(String command)
        throws Exception {
      String url = "s3://" + SeaweedServer.BUCKET + "/keys-" + command;
      Path configFile = directory.resolve("cluster/cluster.yaml");
      Path credentials = configFile.resolveSibling("archive-credentials");
      S3Access access = server.getAccess();
      try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
        writeCredentials(configFile.getParent(), access, access.secretAccessKey());
        run(command, "start", "--to", url, "--connect", cluster.getGrpcAddress()).assertSuccess();
        Map<String, String> environment = new HashMap<>();
        environment.put("AWS_ENDPOINT_URL", access.endpoint().toString());
        environment.put("AWS_ACCESS_KEY_ID", access.accessKeyId());
        environment.put("AWS_SECRET_ACCESS_KEY", "wrong-secret");

        assertThatThrownBy(
                () -> BucketKeys.startWithKeys(cluster.client, configFile, environment, () -> 0))
            .hasMessageContainingAll("cannot list " + url, "HTTP 403");
        assertThat(credentials).content().contains(access.secretAccessKey());

        environment.put("AWS_SECRET_ACCESS_KEY", access.secretAccessKey());
        BucketKeys.startWithKeys(cluster.client, configFile, environment, () -> 0);
        assertThat(credentials).content().startsWith("AWS_ACCESS_KEY_ID=");
      }
    }

    @Test
    void bucketArchiveRestoresWithTheKeysOfACredentialsFile() throws Exception {
      String url = "s3://" + SeaweedServer.BUCKET + "/fleet";

      try (SingleNodeCluster cluster = new SingleNodeCluster(directory)) {
        Object[] start = {
          "archive",
          "start",
          "--to",
          url + "/",
          "--retention",
          "2d",
          "--connect",
          cluster.getGrpcAddress()
        };
        writeCredentials(directory.resolve("cluster"), server.getAccess(), "wrong-secret");
        assertThat(run(start).errorOutput()).contains("HTTP 403").doesNotContain("wrong-secret");
        writeCredentials(
            directory.resolve("cluster"), server.getAccess(), server.getAccess().secretAccessKey());
        appendReading(cluster, 1);
        run(start).assertSuccess();
        awaitPoint(cluster);
        appendReading(cluster, 2);
        awaitPoint(cluster);
        run("archive", "verify", "--deep", "--connect", cluster.getGrpcAddress()).assertSuccess();
      }
      Path configFile =
          EmbeddedCluster.writeConfig(
              directory.resolve("restored"), new ShardCounts(2, 2, 2), Settings.DEFAULTS);
      writeCredentials(
          configFile.getParent(), server.getAccess(), server.getAccess().secretAccessKey());
      restoreNode(url, configFile).assertSuccess();
      assertRestored(configFile, "[1,2]", true);
    }
  }

  private static void writeCredentials(Path configDirectory, S3Access access, String secret)
      throws IOException {
    String text =
        "\uFEFF[default]\r\naws_access_key_id = %s\r\nexport AWS_SECRET_ACCESS_KEY='%s'\r\nendpoint_url=%s\r\n"
            .formatted(access.accessKeyId(), secret, access.endpoint());
    Files.setPosixFilePermissions(
        Files.writeString(configDirectory.resolve("archive-credentials"), text),
        PosixFilePermissions.fromString("rw-------"));
  }

  private static CommandRun restoreNode(Object archive, Path configFile) {
    return run(
        "restore",
        "--archive",
        archive,
        "--config",
        configFile,
        "--name",
        EmbeddedCluster.NODE_NAME);
  }

  private static Operation createAppend(int reading) {
    return new Operation.DocumentAppend("trips", "17", "", "" + reading, true);
  }

  private static void appendReading(SingleNodeCluster cluster, int reading) {
    assertThat(cluster.client.transact("reading-" + reading, createAppend(reading)).isCommitted())
        .isTrue();
  }

  /** Returns the time of a point that follows this call. */
  private static Instant awaitPoint(SingleNodeCluster cluster) {
    Instant now = Instant.now();
    Supplier<Instant> latestTime =
        () ->
            requireNonNullElse(
                cluster.client.getArchive().getArchiveStatus().join().latestTime(), now);
    assertThat(Waiting.waitUntil(Duration.ofMinutes(1), () -> latestTime.get().isAfter(now)))
        .isTrue();
    return latestTime.get();
  }

  private static void assertRestored(Path configFile, String expectedJson, boolean hasSecondOutcome)
      throws IOException {
    try (EmbeddedCluster restored = new EmbeddedCluster(configFile, true)) {
      assertThat(
              restored.commit(null, new Operation.DocumentGet("trips", "17", "", false)).results())
          .containsExactly(new Result.Document(expectedJson));
      assertThat(restored.commit("reading-2", createAppend(2)).duplicate())
          .isEqualTo(hasSecondOutcome);
    }
  }
}
