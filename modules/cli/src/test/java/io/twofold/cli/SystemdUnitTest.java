package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares the shipped unit with the manual, since the tests run without systemd. */
class SystemdUnitTest {
  @Test
  void archiveDirectoryOfTheManualIsWritable() throws IOException {
    List<String> examplePaths =
        findMatches("docs/operations/archive.md", "archive start .*--to (/\\S+)");

    assertThat(examplePaths).isNotEmpty();
    assertThat(findMatches("deploy/twofold@.service", "(?m)^ReadWritePaths=-(\\S+)$"))
        .containsAll(examplePaths);
  }

  private static List<String> findMatches(String file, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(Path.of("../..", file)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
