package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsentCallsTest {
  private final UnsentCalls calls = new UnsentCalls();

  @Test
  void sendsTheNewestFirstOnceTheOldestHasUsedHalfOfItsTimeout() {
    Call first = addCall(100);
    Call second = addCall(100);
    Call third = addCall(100);
    assertThat(calls.removeNext(computeTimeNanos(10))).isSameAs(first);
    assertThat(calls.removeNext(computeTimeNanos(60))).isSameAs(third);
    assertThat(calls.getPermitCount()).isEqualTo(second.permitCount);
  }

  @Test
  void findsExpiredCallsBehindOthers() {
    Call longest = addCall(300);
    Call shortest = addCall(100);
    Call middle = addCall(200);
    assertThat(calls.removeExpired(computeTimeNanos(50))).isEmpty();
    assertThat(calls.removeExpired(computeTimeNanos(150))).containsExactly(shortest);
    assertThat(calls.removeExpired(computeTimeNanos(250))).containsExactly(middle);
    assertThat(calls.removeOldest()).isSameAs(longest);
  }

  private Call addCall(int timeoutHours) {
    Call call =
        new Call(new Request.OneShot(null, List.of()), null, 0, Duration.ofHours(timeoutHours));
    calls.add(call);
    return call;
  }

  private static long computeTimeNanos(int hoursFromNow) {
    return System.nanoTime() + Duration.ofHours(hoursFromNow).toNanos();
  }
}
