package io.twofold.topology.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Settings;
import io.twofold.runtime.system.SystemDisk;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.ProductVersions;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.metadata.SharedSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks of one data directory. {@code OperatorMistakeTest} covers whole clusters. */
class ClusterIdentityTest {
  private static final SharedSettings NO_SETTINGS = new SharedSettings(List.of(), List.of());
  private static final ClusterConfig CONFIG = createConfig("db", 2);
  private static final ClusterIdentity EMPTY = ClusterIdentity.createEmpty(CONFIG, NO_SETTINGS);
  private static final ClusterIdentity LEGACY = EMPTY.withFounding(ClusterIdentity.LEGACY, 1);

  @TempDir Path directory;

  @Test
  void directoryWithALogAndNoClusterIdentityIsLegacyAndMatchesNoPeerUntilConfirmed()
      throws IOException {
    ClusterIdentity clusterIdentity = openLegacyDirectoryOf(CONFIG);

    assertThat(clusterIdentity.isLegacy()).isTrue();
    assertThat(List.of(LEGACY, EMPTY.withUnconfirmedLegacy(1)))
        .noneMatch(
            other -> other.toIdentity(Map.of()).matches(clusterIdentity.toIdentity(Map.of())));
    assertThat(clusterIdentity.findAdoptable(EMPTY.withFounding("id", 1).toIdentity(Map.of())))
        .isEmpty();
    assertThat(EMPTY.findAdoptable(clusterIdentity.toIdentity(Map.of()))).isEmpty();
  }

  @Test
  void legacyDirectoryOfAnotherClusterIsRefused() {
    assertThatThrownBy(() -> openLegacyDirectoryOf(createConfig("db", 3)))
        .hasMessageContaining("shards.row is 3 in the data directory");
    assertThatThrownBy(() -> openLegacyDirectoryOf(createConfig("staging", 2)))
        .hasMessageContaining("the address of node 1 is staging1:1");
  }

  @Test
  void legacyDirectoryJoinsOnlyAnUnfinishedUpgrade() {
    ClusterIdentity upgrading = EMPTY.withFounding("id", 1);

    assertThat(LEGACY.findAdoptable(upgrading.toIdentity(Map.of()))).contains(upgrading);
    assertThat(LEGACY.findAdoptable(EMPTY.withFounding("id", 2).toIdentity(Map.of()))).isEmpty();
  }

  @Test
  void supersededLegacyDirectoryMatchesOnlyOtherSupersededOnes() throws IOException {
    openLegacyDirectoryOf(CONFIG);
    try (SystemDisk disk = new SystemDisk(directory)) {
      new ClusterIdentityFile(disk, CONFIG, NO_SETTINGS, 0).recordSupersededLegacy();
    }

    ClusterIdentity superseded =
        openLegacyDirectoryOf(CONFIG).withFounding(ClusterIdentity.LEGACY, 1);

    assertThat(superseded.toIdentity(Map.of()).matches(LEGACY.toIdentity(Map.of()))).isFalse();
    assertThat(superseded.findAdoptable(EMPTY.withFounding("id", 1).toIdentity(Map.of())))
        .isEmpty();
    ClusterIdentity upgrading = superseded.withFounding("id", 1);
    assertThat(superseded.findAdoptable(upgrading.toIdentity(Map.of()))).contains(upgrading);
    assertThat(LEGACY.findAdoptable(upgrading.toIdentity(Map.of()))).isEmpty();
  }

  @Test
  void upgradeIdAdmitsEmptyDirectoriesButNoOtherLegacyOne() throws IOException {
    Files.writeString(directory.resolve("upgrade-id"), "tuesday\n");

    ClusterIdentity clusterIdentity = openLegacyDirectoryOf(CONFIG);

    assertThat(clusterIdentity.sharesUpgrade(EMPTY.toIdentity(Map.of()))).isTrue();
    assertThat(clusterIdentity.sharesUpgrade(LEGACY.toIdentity(Map.of()))).isFalse();
    assertThat(LEGACY.findAdoptable(clusterIdentity.withFounding("id", 1).toIdentity(Map.of())))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "two\nlines"})
  void malformedUpgradeIdIsRefused(String contents) throws IOException {
    Files.writeString(directory.resolve("upgrade-id"), contents);

    assertThatThrownBy(() -> openLegacyDirectoryOf(CONFIG))
        .hasMessageContaining("must hold 1 to 64");
  }

  @Test
  void directoryOfALaterClusterVersionIsRefused() throws IOException {
    try (SystemDisk disk = new SystemDisk(directory)) {
      ClusterIdentityFile file = new ClusterIdentityFile(disk, CONFIG, NO_SETTINGS, 0);
      file.write(EMPTY.withFounding("id", ProductVersions.MAX_CLUSTER + 1));

      assertThatThrownBy(() -> file.open(null)).hasMessageContaining("a later release wrote");
    }
  }

  @Test
  void openedDirectoryRequiresThisReleaseBeforeTheClusterVersionRises() throws IOException {
    try (SystemDisk disk = new SystemDisk(directory)) {
      ChecksummedFile stored = new ChecksummedFile(disk, "", "lineage");
      stored.write(
          writer ->
              writer
                  .writeByte(1)
                  .writeVarint(2)
                  .writeVarint(0)
                  .writeStringMap(EMPTY.parameters())
                  .writeString("id")
                  .writeString(ClusterIdentity.NONE));
      ClusterIdentityFile file = new ClusterIdentityFile(disk, CONFIG, NO_SETTINGS, 0);

      assertThat(file.open(null)).isEqualTo(EMPTY.withFounding("id", 2));

      ByteReader contents = stored.read();
      assertThat(contents.readByte()).as("format version").isEqualTo(3);
      assertThat(contents.readVarintAsInt()).isEqualTo(ProductVersions.BASE_CLUSTER);
      assertThat(file.open(null)).isEqualTo(EMPTY.withFounding("id", 2));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "checkpoints"})
  void subdirectoryOfAnotherClusterIsRefused(String name) throws IOException {
    try (SystemDisk own = new SystemDisk(directory.resolve("own"));
        SystemDisk foreign = new SystemDisk(directory.resolve("foreign"))) {
      ClusterIdentityFile file = new ClusterIdentityFile(own, CONFIG, NO_SETTINGS, 0);
      file.write(EMPTY.withFounding("first", 2));
      new ClusterIdentityFile(foreign, CONFIG, NO_SETTINGS, 0)
          .write(EMPTY.withFounding("second", 2));

      Files.move(directory.resolve("own", name), directory.resolve("unmounted"));
      Files.move(directory.resolve("foreign", name), directory.resolve("own", name));

      assertThatThrownBy(() -> file.open(null)).hasMessageContaining("mixes files of two clusters");
    }
  }

  private ClusterIdentity openLegacyDirectoryOf(ClusterConfig writer) throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve("log")).resolve("identity"), "");
    try (SystemDisk disk = new SystemDisk(directory)) {
      return new ClusterIdentityFile(disk, CONFIG, NO_SETTINGS, 0)
          .open(ClusterMetadata.createInitial(writer));
    }
  }

  private static ClusterConfig createConfig(String hostPrefix, int rowShardCount) {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    List<NodeConfig> nodes =
        IntStream.range(0, 3)
            .mapToObj(
                id -> new NodeConfig(id, "node-" + id, roles, "zone", hostPrefix + id, 1, 2, 3))
            .toList();
    return new ClusterConfig(
        "test", new ShardCounts(1, rowShardCount, 1), 3, nodes, Settings.DEFAULTS);
  }
}
