package io.twofold.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.coordinator.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private final List<Call> started = new ArrayList<>();
  private final List<Long> permits = new ArrayList<>();
  private final Admission admission = new Admission(2, this::start);

  @Test
  void queuedCallsStartInOrderAsPermitsAreReleased() {
    List<Call> submitted = submit(4);
    assertThat(started).isEqualTo(submitted.subList(0, 2));

    admission.releasePermit(permits.getFirst());
    submit(1);
    admission.startQueuedCalls();

    assertThat(started).isEqualTo(submitted.subList(0, 3));
    assertThat(admission.getQueueLength()).isEqualTo(2);
  }

  @Test
  void outcomeLookupsCountAgainstTheLimit() {
    admission.onLookupStarted();
    submit(3);
    assertThat(started).hasSize(1);

    admission.onLookupEnded();

    assertThat(started).hasSize(2);
  }

  @Test
  void stuckTransactionsStopCountingAndTheirLateEndFreesNothing() {
    submit(6);
    for (int tick = 0; tick < 8; tick++) {
      admission.onTick();
    }
    admission.startQueuedCalls();
    assertThat(started).hasSize(4);

    admission.releasePermit(permits.getFirst());
    admission.startQueuedCalls();

    assertThat(started).hasSize(4);
  }

  @Test
  void slowTransactionsKeepCountingOnceSlownessIsTheRule() {
    submit(1);
    advanceTicks(20);
    admission.releasePermit(permits.getFirst());
    submit(3);
    advanceTicks(10);
    assertThat(admission.getQueueLength()).isEqualTo(1);

    // A whole period in which nothing ends marks them as stuck.
    advanceTicks(2);
    assertThat(admission.getQueueLength()).isZero();
  }

  private void advanceTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      admission.onTick();
      admission.startQueuedCalls();
    }
  }

  private List<Call> submit(int count) {
    List<Call> submitted = Stream.generate(Call::createListHead).limit(count).toList();
    submitted.forEach(admission::enqueue);
    admission.startQueuedCalls();
    return submitted;
  }

  private void start(Call call) {
    started.add(call);
    permits.add(admission.acquirePermit());
  }
}
