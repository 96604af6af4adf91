package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.TransactionError;
import io.twofold.replication.Endpoint;
import io.twofold.transaction.deadlock.DeadlockDetector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Two transactions deadlock on a coordinator shard that does not run the detector. */
final class DetectorOutageTest extends ScriptedCluster {
  private static final ShardId OTHER_COORDINATOR = ShardId.of(Role.COORDINATOR, 1);

  @BeforeEach
  void startTwoCoordinatorShards() {
    coordinatorShardCount = 2;
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
  }

  @Test
  void cycleIsBrokenWhileTheDetectorsShardHasALeader() {
    checkCycleEndsWithOneVictim();
  }

  @Test
  @ExpectedToFail(
      value = "entry 16: the only detector runs on the leader of coordinator shard 0",
      withExceptions = MultipleFailuresError.class)
  void cycleIsBrokenWhileTheDetectorsShardHasNoLeader() {
    network.drop(Messages.matchEndpoint(Endpoint.RAFT, DeadlockDetector.SHARD));
    world.runFor(2_000);

    checkCycleEndsWithOneVictim();
  }

  private void checkCycleEndsWithOneVictim() {
    String older = beginWith(createIdOn(OTHER_COORDINATOR), first.readForUpdate());
    String younger = beginWith(createIdOn(OTHER_COORDINATOR), second.readForUpdate());

    CompletableFuture<Reply> olderReply = submitCommit(older, second);
    CompletableFuture<Reply> youngerReply = submitCommit(younger, first);

    List<ErrorCode> codes =
        Stream.of(olderReply, youngerReply)
            .map(reply -> waitFor(reply).error())
            .filter(Objects::nonNull)
            .map(TransactionError::code)
            .toList();
    assertThat(codes).isSubsetOf(ErrorCode.DEADLOCK, ErrorCode.LOCK_TIMEOUT);
    assertSoftly(softly -> softly.assertThat(codes).containsExactly(ErrorCode.DEADLOCK));
  }

  private CompletableFuture<Reply> submitCommit(String handle, Tally tally) {
    return submit(new Request.Commit(handle, 0, List.of(tally.increment()), 1_000));
  }
}
