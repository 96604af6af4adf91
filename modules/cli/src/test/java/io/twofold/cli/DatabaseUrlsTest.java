package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.cli.security.DatabaseOptions;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class DatabaseUrlsTest {
  /** Each user name is the loopback address, which a wrong parse would take for the host. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "secret/secret",
        "secret/secret?secret",
        "1/secret?ssl=secret",
        "1/secret?secret=1"
      })
  void passwordWithASlashIsRefusedAndNotPrinted(String password, @TempDir Path directory) {
    Map.of("--row-store", "postgresql", "--document-store", "mongodb")
        .forEach(
            (option, scheme) -> {
              String url = scheme + "://127.0.0.1:" + password + "@127.0.0.1:1/data";
              CommandRun run = CommandRun.run("local", "start", "--dir", directory, option, url);

              run.assertFailure("percent-encoded");
              assertThat(run.output() + run.errorOutput()).doesNotContain("secret");
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "local start --dir d --rowstore postgresql://user:secret@127.0.0.1/data",
        "local start --dir d --documentstore=mongodb://user:secret@127.0.0.1/data",
        "local start --dir d --row-nodes postgresql://127.0.0.1/data?password=secret",
        "local start --dir d postgresql://user:secret@127.0.0.1/data"
      })
  void usageErrorDoesNotPrintAPassword(String arguments) {
    CommandRun run = CommandRun.run((Object[]) arguments.split(" "));

    assertThat(run.exitStatus()).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(run.errorOutput()).contains("://").doesNotContain("secret");
  }

  @Test
  void optionMayContainAnAtSign() {
    String url = "postgresql://127.0.0.1/data?user=name@example.com&sslrootcert=/ca.pem";

    assertThat(
            CommandLine.populateCommand(new DatabaseOptions(), "--row-store", url)
                .getUrls()
                .rowStores())
        .containsExactly(url);
  }
}
