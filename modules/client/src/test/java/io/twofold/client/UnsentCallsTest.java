package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsentCallsTest {
  private final UnsentCalls calls = new UnsentCalls();

  @Test
  void sendsTheNewestIdFirstOnceTheQueuePersists() {
    Call first = addCall("a@1000000000002", 100);
    Call newest = addCall("b@1000000000004", 100);
    Call oldest = addCall("c@1000000000001", 100);
    assertThat(calls.removeNext(first.submitNanos)).isSameAs(first);
    assertThat(calls.removeNext(computeTimeNanos(1))).isSameAs(newest);
    Call untimed = addCall("d", 100);
    Call resend = addCall("e@1000000000003", 100);
    assertThat(calls.removeNext(computeTimeNanos(1))).isSameAs(untimed);
    assertThat(calls.removeOldest()).isSameAs(oldest);
    assertThat(calls.removeIf(call -> true)).containsExactly(resend);
    assertThat(calls.getPermitCount()).isZero();
  }

  @Test
  void findsExpiredCallsBehindOthers() {
    Call longest = addCall("a", 300);
    Call shortest = addCall("b", 100);
    Call middle = addCall("c", 200);
    assertThat(calls.removeExpired(computeTimeNanos(50))).isEmpty();
    assertThat(calls.removeExpired(computeTimeNanos(150))).containsExactly(shortest);
    assertThat(calls.removeExpired(computeTimeNanos(250))).containsExactly(middle);
    assertThat(calls.removeOldest()).isSameAs(longest);
  }

  private Call addCall(String id, int timeoutHours) {
    Call call =
        new Call(
            new Request.OneShot(id, List.of()), id, 0, Duration.ofHours(timeoutHours), null, false);
    calls.add(call);
    return call;
  }

  private static long computeTimeNanos(int hoursFromNow) {
    return System.nanoTime() + Duration.ofHours(hoursFromNow).toNanos();
  }
}
