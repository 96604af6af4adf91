package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PacingTest {
  private static final long SECOND_NS = 1_000_000_000;

  @Test
  void pacesOnlyWhileTheThreadIsBusy() {
    Pacer pacer = new Pacer(0.25, 0.45, 0);

    pacer.recordIteration(SECOND_NS / 10, SECOND_NS);
    assertThat(pacer.getPace()).isZero();
    for (int second = 2; second < 20; second++) {
      pacer.recordIteration(SECOND_NS * 3 / 4, second * SECOND_NS);
    }
    assertThat(pacer.getPace()).isBetween(0.99, 1.0);
    pacer.recordIteration(1, 20 * SECOND_NS);
    assertThat(pacer.getPace()).isZero();
  }

  @Test
  void busyMachineLengthensTheIntervalOfABusyThreadOnly() {
    Pacer pacer = new Pacer(0.25, 0.45, 0);
    pacer.setCpuPercent(95, 5);
    assertThat(pacer.getPace()).isZero();

    for (int second = 1; second < 20; second++) {
      pacer.recordIteration(SECOND_NS, second * SECOND_NS);
    }
    assertThat(pacer.getPace()).isBetween(4.9, 5.0);
    pacer.setCpuPercent(50, 5);
    assertThat(pacer.getPace()).isBetween(0.99, 1.0);
  }

  @Test
  void sendsFramesAtOnceWithinTheBudget() {
    FlushScheduler scheduler = new FlushScheduler(16_000, 0);
    List<FakeLink> links = Stream.generate(() -> new FakeLink(1)).limit(8).toList();

    links.forEach(link -> link.produce(scheduler, SECOND_NS));
    scheduler.flush(SECOND_NS);

    assertThat(links).allMatch(link -> link.frameCount == 1);
  }

  @Test
  void holdsAWideFanOutToTheBudgetAndFavoursTheBusiestLink() {
    FlushScheduler scheduler = new FlushScheduler(5_000, 0);
    FakeLink busy = new FakeLink(1_600);
    List<FakeLink> others = Stream.generate(() -> new FakeLink(100)).limit(64).toList();

    for (long nowNs = 0; nowNs < SECOND_NS; nowNs += 100_000) {
      busy.produce(scheduler, nowNs);
      for (FakeLink link : others) {
        link.produce(scheduler, nowNs);
      }
      scheduler.flush(nowNs);
    }

    assertThat(busy.frameCount + others.stream().mapToInt(link -> link.frameCount).sum())
        .isBetween(4_990, 5_010);
    assertThat(others)
        .allSatisfy(
            link -> assertThat((double) busy.frameCount / link.frameCount).isBetween(3.0, 5.0));
  }

  private static final class FakeLink implements FlushScheduler.Link {
    private final int bytesPerStep;
    private int queuedBytes;
    int frameCount;

    FakeLink(int bytesPerStep) {
      this.bytesPerStep = bytesPerStep;
    }

    void produce(FlushScheduler scheduler, long nowNs) {
      if (queuedBytes == 0) {
        scheduler.add(this, nowNs);
      }
      queuedBytes += bytesPerStep;
    }

    @Override
    public int getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public boolean flush() {
      queuedBytes = 0;
      frameCount++;
      return true;
    }
  }
}
