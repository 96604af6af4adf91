package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedDisk;
import io.twofold.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R18: the sync marker proves a disk intact after a process restart, and in no other case. */
class LogSyncMarkerTest {
  private final LogFixture fixture = new LogFixture(1);
  private final SimulatedNode node = fixture.node;

  @BeforeEach
  void recoverGroup() {
    assertThat(isProvenIntact()).isFalse();
    catchUp();
  }

  @Test
  void provesADiskAfterEachProcessRestart() {
    for (int i = 0; i < 3; i++) {
      node.restart(CrashMode.PROCESS_KILL);
      assertThat(isProvenIntact()).isTrue();
    }
  }

  @Test
  void provesNothingAfterPowerLoss() {
    node.restart(CrashMode.POWER_LOSS);

    assertUnprovenUntilCaughtUp();
  }

  @Test
  void rejectsAnEmptyDisk() {
    node.crash(CrashMode.PROCESS_KILL);
    node.disk().erase();
    node.start();

    assertUnprovenUntilCaughtUp();
  }

  @Test
  void rejectsADiskThatIsOneSyncOld() {
    SimulatedDisk.Image image = node.disk().takeImage();
    fixture.appendAndSync(1, 1, 10);

    restartFrom(image);

    assertUnprovenUntilCaughtUp();
  }

  @Test
  void rejectsALongerLogFromAnAbandonedHistory() {
    SimulatedDisk.Image early = node.disk().takeImage();
    fixture.appendAndSync(1, 20, 10);
    SimulatedDisk.Image abandoned = node.disk().takeImage();
    restartFrom(early);
    catchUp();

    restartFrom(abandoned);

    assertUnprovenUntilCaughtUp();
  }

  private void assertUnprovenUntilCaughtUp() {
    for (int i = 0; i < 3; i++) {
      assertThat(isProvenIntact()).isFalse();
      fixture.appendAndSync(1, 1, 10);
      node.restart(CrashMode.PROCESS_KILL);
    }
    catchUp();
    node.restart(CrashMode.PROCESS_KILL);
    assertThat(isProvenIntact()).isTrue();
  }

  private void restartFrom(SimulatedDisk.Image image) {
    node.crash(CrashMode.PROCESS_KILL);
    node.disk().restoreImage(image);
    node.start();
  }

  private void catchUp() {
    fixture.getGroup(1).markRecovered();
    fixture.appendAndSync(1, 1, 10);
  }

  private boolean isProvenIntact() {
    return fixture.getGroup(1).isProvenIntact();
  }
}
