package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A one-shot has an intent and awaits a row, whose older holder then needs the document. */
final class InheritedIntentDeadlockTest extends ScriptedCluster {
  private Tally document;
  private String rowHolder;
  private CompletableFuture<Reply> oneShot;

  @BeforeEach
  void prepareDocumentAndAwaitRow() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    document = createTallyInOtherStore();
    rowHolder = beginWith(ID, first.readForUpdate());
    world.runFor(20);
    oneShot = submit(createId(), first.increment(), document.increment());
    world.runFor(20);
    assertThat(countPreparedAttempts()).isOne();
  }

  @Test
  void detectorBreaksACycleThroughALockedIntent() {
    checkBothCommit();
  }

  @Test
  @ExpectedToFail(
      value = "entry 28: a wait for an inherited intent is not reported, and ends by LOCK_TIMEOUT",
      withExceptions = MultipleFailuresError.class)
  void detectorBreaksACycleThroughAnInheritedIntent() {
    pauseLeader(document.shard());
    assertThat(oneShot).isNotDone();

    checkBothCommit();
  }

  /** The one-shot is the victim, and its coordinator retries it. */
  private void checkBothCommit() {
    Reply reply = call(createCommit(rowHolder, document.increment()));

    assertThat(waitFor(oneShot).status()).isEqualTo(Status.COMMITTED);
    assertSoftly(
        softly -> softly.assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED));
  }
}
