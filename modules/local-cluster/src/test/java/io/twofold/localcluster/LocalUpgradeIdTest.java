package io.twofold.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalUpgradeIdTest {
  @TempDir Path parent;
  private Path first;
  private Path second;

  @BeforeEach
  void createLegacyDirectories() throws IOException {
    first = Files.createDirectories(parent.resolve("first/log")).getParent();
    second = Files.createDirectories(parent.resolve("second/log")).getParent();
  }

  @Test
  void subdirectoriesGetOneId() throws IOException {
    LocalUpgradeId.writeIfColocated(parent, List.of(first, second));

    assertThat(first.resolve("upgrade-id"))
        .isNotEmptyFile()
        .hasSameTextualContentAs(second.resolve("upgrade-id"));
  }

  @Test
  void linkedDirectoryIsLeftToTheOperator() throws IOException {
    Path link = Files.createSymbolicLink(parent.resolve("link"), second);

    LocalUpgradeId.writeIfColocated(parent, List.of(first, link));

    assertThat(first.resolve("upgrade-id")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"upgrade-id", "lineage"})
  void upgradeThatHasBegunGetsNoId(String fileName) throws IOException {
    Files.writeString(second.resolve(fileName), "tuesday");

    LocalUpgradeId.writeIfColocated(parent, List.of(first, second));

    assertThat(first.resolve("upgrade-id")).doesNotExist();
    assertThat(second.resolve(fileName)).hasContent("tuesday");
  }
}
