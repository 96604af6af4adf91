package io.twofold.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
class MainTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void commandFailsIfItsOutputCannotBeWritten() throws Exception {
    Process process = createVersionCommand().redirectOutput(new File("/dev/full")).start();

    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(process.getErrorStream())
        .asString(UTF_8)
        .contains("cannot write to standard output");
  }

  @Test
  void readerThatClosesThePipeIsNoFailure() throws Exception {
    Process process = createVersionCommand().start();
    process.getInputStream().close();

    assertThat(process.waitFor()).isZero();
  }

  @Test
  void argumentWithUndecodableBytesIsAUsageError() {
    CommandRun result = CommandRun.run("transaction", "resolve", "k\uFFFD\uFFFDln-1");

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.errorOutput()).contains("Argument 3 is not valid", "LC_ALL");
  }

  private static ProcessBuilder createVersionCommand() {
    ProcessBuilder builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "--version");
    builder.environment().put("LC_ALL", "C");
    return builder;
  }
}
