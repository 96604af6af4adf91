package io.twofold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NoSpaceErrorTest {
  /** Prints the classification and the message of a real {@code ENOSPC}. */
  static final class FullDeviceWriter {
    private FullDeviceWriter() {}

    static void main() {
      try {
        Files.write(Path.of("/dev/full"), new byte[1]);
      } catch (IOException e) {
        System.out.println("isNoSpaceError=" + Disk.isNoSpaceError(e) + ": " + e.getMessage());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "No space left on device,true",
    "Disk quota exceeded,true",
    "Input/output error,false"
  })
  void exhaustedQuotaCountsAsNoSpace(String reason, boolean expected) {
    assertThat(Disk.isNoSpaceError(new FileSystemException("file", null, reason)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"de", "ja"})
  @EnabledOnOs(OS.LINUX)
  void errorIsRecognizedInTheLanguageOfTheProcess(String language) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FullDeviceWriter.class.getName());
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", language));

    String output =
        new String(
            builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains("isNoSpaceError=true");
    assumeThat(output).as("the C library has translations").doesNotContain("No space left");
  }
}
