package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.ConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node names that {@code init} derives from hosts. */
class InitNodeNamesTest {
  @Test
  void everyIpv6AddressGetsAValidName(@TempDir Path directory) throws IOException {
    run("init", "--dir", directory, "--hosts", "::1,fd00::2,fd00::").assertSuccess();

    assertThat(ConfigFile.read(directory.resolve("cluster.yaml")).nodes())
        .map(node -> node.name() + " " + node.host())
        .containsExactly("0--1 ::1", "fd00--2 fd00::2", "fd00-- fd00::");
  }
}
