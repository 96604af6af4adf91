package io.twofold.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MachineSizeTest {
  @Test
  void jvmStartsWithAHeapLimitBelowTheComputedSize() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(new MachineSize(32, 128L << 30).listJavaOptions(9, List.of("-Xmx64m")));
    command.add("-version");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    List<String> output = process.inputReader().readAllLines();
    assertThat(process.waitFor()).as("%s", output).isZero();
  }
}
