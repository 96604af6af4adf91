package io.twofold.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.checker.workload.WorkloadOptions;
import io.twofold.cli.TestClusters;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.localcluster.Installation;
import io.twofold.localcluster.LocalCluster;
import io.twofold.localcluster.TemporaryCluster;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Faults on real processes. Three nodes hold every role, so each kill hits every kind of shard. */
@Timeout(600)
class CrashRecoveryTest {
  private static final long SEED = 11;
  private static final WorkloadOptions LIGHT_WORKLOAD = new WorkloadOptions(8, 20, 8, 64, 2_000);

  @Test
  void killingEachNodeAndThenAllLosesNothingAndAppliesDuplicatesOnce() {
    assertNoViolation(
        (cluster, injector) -> {
          for (String nodeName : cluster.listNodeNames()) {
            injector.inject(Fault.KILL, nodeName);
            cluster.awaitReady();
          }
          injector.inject(Fault.KILL_ALL, "");
        });
  }

  @Test
  void pauseIsolationAndDamagedDisksChangeNoAnswer() {
    assertNoViolation(
        (cluster, injector) -> {
          List<String> nodeNames = cluster.listNodeNames();
          injector.inject(Fault.PAUSE, nodeNames.get(0));
          injector.inject(Fault.ISOLATE, nodeNames.get(1));
          injector.inject(Fault.OLD_DISK, nodeNames.get(2));
          cluster.awaitReady();
          injector.inject(Fault.EMPTY_DISK, nodeNames.get(2));
          cluster.awaitReady();
          injector.inject(Fault.KILL, nodeNames.get(0));
        });
  }

  private static void assertNoViolation(BiConsumer<LocalCluster, FaultInjector> injectFaults) {
    try (TemporaryCluster temporary =
        TemporaryCluster.start(
            TestClusters.createCombinedConfig(), DatabaseUrls.NONE, Installation.CURRENT)) {
      temporary.setKeepsLogs(true);
      LocalCluster cluster = temporary.getCluster();
      FaultInjector injector =
          new FaultInjector(
              cluster, null, temporary.getDirectory().resolve("image"), SEED, System.err);

      Verification.Report report =
          new Verification(cluster, SEED, 100, LIGHT_WORKLOAD, System.err)
              .run(() -> injectFaults.accept(cluster, injector));

      assertThat(report.violations()).isEmpty();
      assertThat(report.checkInCount()).isPositive();
      assertThat(report.historyCommitCount()).isPositive();
      temporary.setKeepsLogs(false);
    }
  }
}
