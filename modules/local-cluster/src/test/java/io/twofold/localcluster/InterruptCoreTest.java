package io.twofold.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InterruptCoreTest {
  @Test
  void findsTheCoreOfASingleQueueDiskAmongOnlineCores() {
    List<String> lines =
        List.of(
            "       CPU0   CPU1   CPU3",
            " 36:      0      0    900  PCI-MSIX-0000:00:02.0 1-edge virtio1-req.0",
            " 38:     10     70      0  PCI-MSIX-0000:00:03.0 1-edge virtio2-input.0",
            "LOC: 500000   4000   4000  Local timer interrupts",
            "ERR:      0");

    assertThat(InterruptCore.findCore(lines)).hasValue(3);
  }

  @Test
  void findsNoCoreIfInterruptsAreSpreadOrHidden() {
    List<String> lines =
        List.of("CPU0 CPU1", " 40: 500 0 PCI-MSI nvme0q1", " 41: 0 500 PCI-MSI nvme0q2");

    assertThat(InterruptCore.findCore(lines)).isEmpty();
    assertThat(InterruptCore.findCore(List.of())).isEmpty();
  }

  @Test
  void ignoresRowsWithoutACountForEachCore() {
    List<String> lines =
        List.of("CPU0\tCPU1", " 1: 900", " 2: 900 edge timer", "", " 3:\t0\t50\tPCI-MSI");

    assertThat(InterruptCore.findCore(lines)).hasValue(1);
  }

  @Test
  void findsNoCoreUnderAnUnknownHeader() {
    assertThat(InterruptCore.findCore(List.of(" 1: 900 0"))).isEmpty();
    assertThat(InterruptCore.findCore(List.of("", " 1: 900 0"))).isEmpty();
    assertThat(InterruptCore.findCore(List.of("IRQ CPU0", " 1: 900 0"))).isEmpty();
  }
}
