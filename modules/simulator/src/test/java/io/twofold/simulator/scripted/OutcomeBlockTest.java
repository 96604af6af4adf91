package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R210 to R212: ids of one millisecond that commit together, and so share a record. */
class OutcomeBlockTest extends SplittableCluster {
  private static final int ID_COUNT = 60;

  private List<String> ids;
  private String abortedId;

  @BeforeEach
  void commitIdsOfOneMillisecond() {
    startWithParent(StoreKind.ROWS);
    world.runFor(2_000);
    long nowMs = getLeader(COORDINATOR).machine().loop().wallClockMs();
    ids = IntStream.range(0, ID_COUNT).mapToObj(index -> index + "-event@" + nowMs).toList();
    abortedId = "3-resolved@" + nowMs;
    assertThat(submitAll()).allMatch(reply -> reply.isCommitted() && !reply.duplicate());
    assertThat(call(new Request.Resolve(abortedId)).status()).isEqualTo(Status.ABORTED);
  }

  @Test
  void outcomesSurviveARestart() {
    assertOutcomesRepeat();
    restartNodes(Role.COORDINATOR);
    world.runFor(2_000);

    assertOutcomesRepeat();
  }

  @Test
  void outcomesSurviveASplitAndARestoreOfItsBackup() throws IOException {
    splitShard(COORDINATOR);
    assertOutcomesRepeat();

    takeBackup("after-split");
    restoreWholeCluster();

    assertOutcomesRepeat();
  }

  private void assertOutcomesRepeat() {
    assertThat(submitAll()).allMatch(reply -> reply.isCommitted() && reply.duplicate());
    assertThat(waitFor(submit(abortedId, kept.increment())).status()).isEqualTo(Status.ABORTED);
    assertThat(readCounts(kept)).containsExactly((long) ID_COUNT);
  }

  private List<Reply> submitAll() {
    List<CompletableFuture<Reply>> replies =
        ids.stream().map(id -> submit(id, kept.increment())).toList();
    return replies.stream().map(this::waitFor).toList();
  }
}
