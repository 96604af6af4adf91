package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void probeBreaksACycleThroughALockedIntent() {
    checkBothCommit();
  }

  @Test
  void probeBreaksACycleThroughAnInheritedIntent() {
    pauseLeader(document.shard());
    assertThat(oneShot).isNotDone();

    checkBothCommit();
  }

  /** The one-shot is the victim, and its coordinator retries it. */
  private void checkBothCommit() {
    Reply reply = call(createCommit(rowHolder, document.increment()));

    assertThat(waitFor(oneShot).status()).isEqualTo(Status.COMMITTED);
    assertThat(reply.status()).as("%s", reply).isEqualTo(Status.COMMITTED);
  }
}
