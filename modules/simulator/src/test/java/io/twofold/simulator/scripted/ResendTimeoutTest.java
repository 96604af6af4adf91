package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Reply;
import io.twofold.model.TransactionService;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A resend has its own timeout. */
final class ResendTimeoutTest extends ScriptedCluster {
  @Test
  @ExpectedToFail(
      value = "a call that waits for an earlier copy of its id has no timer",
      withExceptions = MultipleFailuresError.class)
  void resendIsAnsweredWithinItsTimeoutWhileTheFirstCopyWaitsForALock() {
    startCluster(StoreKind.ROWS);
    beginWith(createId(), first.readForUpdate());
    TransactionService leader = getLeader(COORDINATOR).node().transactions();
    CompletableFuture<Reply> original =
        leader.submit(createOneShot(ID, LONG_TIMEOUT_MS, first.increment()));
    world.runFor(100);

    CompletableFuture<Reply> resend =
        leader.submit(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment()));
    world.runFor(SHORT_TIMEOUT_MS + 2_000);

    assertThat(original).isNotDone();
    assertSoftly(softly -> softly.assertThat(resend).isDone());
  }
}
