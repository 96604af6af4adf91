package io.twofold.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ByteWindowTest {
  private final ByteWindow window =
      new ByteWindow(MemoryPlan.createSimulated(Settings.DEFAULTS).getBudget(MemoryPool.SCANS), 10);
  private final ByteWindow.Share first = window.openShare(Runnable::run, 5);
  private final ByteWindow.Share second = window.openShare(Runnable::run, 5);
  private final List<String> grants = new ArrayList<>();

  @Test
  void sharesTakeTurnsWithinTheLimitOfTheWindow() {
    reserveBytes(first, 100, "a");
    reserveBytes(first, 100, "b");
    reserveBytes(second, 100, "c");
    assertThat(grants).containsExactly("a");

    first.releaseBytes(100);
    assertThat(grants).containsExactly("a", "c");
    second.releaseBytes(100);
    assertThat(grants).containsExactly("a", "c", "b");
  }

  @Test
  void shareAtItsOwnLimitDelaysNoOther() {
    reserveBytes(first, 5, "a");
    reserveBytes(first, 1, "b");
    reserveBytes(second, 1, "c");

    assertThat(grants).containsExactly("a", "c");
  }

  @Test
  void closedShareReleasesItsBytesOnceAndDropsItsWaiters() {
    reserveBytes(first, 100, "a");
    reserveBytes(first, 1, "b");
    reserveBytes(second, 100, "c");

    first.close();
    first.releaseBytes(100);

    assertThat(grants).containsExactly("a", "c");
    assertThat(window.openShare(Runnable::run, 5).tryReserve(1)).isFalse();
  }

  private void reserveBytes(ByteWindow.Share share, long byteCount, String name) {
    share.reserveBytes(byteCount, () -> grants.add(name));
  }
}
