package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.runtime.system.SystemDisk;
import io.twofold.storage.Directories;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.identity.BootstrapRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The founding request that {@code init} and {@code restore} leave. */
class InitFoundingTest {
  @TempDir Path directory;

  @Test
  void fewerFoundersThanReplicasAreRefused() throws IOException {
    run("init", "--dir", directory, "--hosts", "db1,db2,db3").assertSuccess();
    Path configFile = directory.resolve("cluster.yaml");
    String text = Files.readString(configFile).replaceFirst("founding_nodes: 3\\n", "");
    Files.writeString(configFile, "founding_nodes: 2\n" + text);
    String name = ConfigFile.read(configFile).nodes().getFirst().name();

    run("cluster", "found", "--config", configFile, "--name", name)
        .assertFailure("founding_nodes is too low", "replicas is 3");
  }

  @Test
  void onlyTheOriginalDirectoryMayFoundTheCluster() throws IOException {
    run("init", "--dir", directory, "--hosts", "db1,db2,db3").assertSuccess();
    Path configFile = directory.resolve("cluster.yaml");
    DataDirectory original = DataDirectory.locateFirst(configFile, ConfigFile.read(configFile));
    Path copy = Files.createDirectory(directory.resolve("copy"));
    for (Path file : Directories.list(original.path())) {
      Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
    }
    // File times are coarse, and no real copy follows within one tick of their clock.
    while (getChangeTime(copy).equals(getChangeTime(original.path()))) {
      Files.copy(
          original.path().resolve("lock"),
          copy.resolve("lock"),
          StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(activateRequest(new DataDirectory(copy, original.config(), original.node())))
        .doesNotExist();
    Path request = activateRequest(original);
    assertThat(request).exists();

    Files.delete(request);
    assertThat(activateRequest(original)).doesNotExist();
  }

  @Test
  void restoreLeavesARequestInTheDirectoryOfEachFounder() throws IOException {
    run("init", "--dir", directory, "--hosts", "db1,db2,db3").assertSuccess();
    ClusterConfig config = ConfigFile.read(directory.resolve("cluster.yaml"));
    DataDirectory restored =
        new DataDirectory(directory.resolve("restored"), config, config.nodes().getLast());

    restored.recordRestore("backup");

    assertThat(activateRequest(restored)).exists();
  }

  @Test
  void requestOfARestoreSurvivesChown() throws IOException {
    run("init", "--dir", directory, "--hosts", "db1,db2,db3").assertSuccess();
    ClusterConfig config = ConfigFile.read(directory.resolve("cluster.yaml"));
    DataDirectory restored =
        new DataDirectory(directory.resolve("restored"), config, config.nodes().getLast());
    restored.recordRestore("backup");
    Path lockFile = restored.path().resolve(SystemDisk.LOCK_FILE_NAME);
    Object originalChangeTime = getChangeTime(restored.path());

    // The ctime changes only with the next tick of the file system's clock.
    while (getChangeTime(restored.path()).equals(originalChangeTime)) {
      Files.setOwner(lockFile, Files.getOwner(lockFile));
    }

    Path request = activateRequest(restored);
    assertSoftly(softly -> softly.assertThat(request).exists());
  }

  private static Object getChangeTime(Path dataDirectory) throws IOException {
    return Files.getAttribute(dataDirectory.resolve("lock"), "unix:ctime");
  }

  private static Path activateRequest(DataDirectory dataDirectory) throws IOException {
    try (SystemDisk disk = new SystemDisk(dataDirectory.path())) {
      dataDirectory.activateBootstrapRequest(disk);
    }
    return dataDirectory.path().resolve(BootstrapRequest.FILE_NAME);
  }
}
