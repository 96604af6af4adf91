package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchRequests;
import static io.twofold.simulator.scripted.Messages.matchResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.replication.Endpoint;
import io.twofold.simulation.Interceptor;
import io.twofold.transaction.CommitAcknowledger;
import io.twofold.transaction.ExecuteBatch;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantResponse.Committed;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A participant has a reply ready before its log is durable, and must hold it until then. */
final class LoggedReplyTest extends ScriptedCluster {
  private static final int OBSERVATION_MS = 3 * CommitAcknowledger.DELAY_MS;

  /** R222. */
  @ParameterizedTest
  @EnumSource
  void neitherAVoteNorItsRepetitionPrecedesTheDurablePrepare(StoreKind kind) {
    startCluster(kind);
    Interceptor batches = network.record(matchRequests(ExecuteBatch.class, first.shard()));
    Interceptor votes = network.record(matchResponses(Executed.class, first.shard()));
    Interceptor replication = holdParticipantReplication();
    CompletableFuture<Reply> reply = submit(ID, first.increment(), second.increment());
    waitUntilCaptured(batches);
    world.runFor(5);
    network.deliver(batches.messages().getFirst());
    world.runFor(OBSERVATION_MS);
    assertThat(votes.messages()).isEmpty();

    replication.release();
    assertThat(waitFor(reply).isCommitted()).isTrue();
    assertThat(votes.messages()).isNotEmpty();
    assertThat(readCounts(first, second)).containsOnly(1L);
  }

  /** R4. */
  @ParameterizedTest
  @EnumSource
  void noAcknowledgementPrecedesTheDurableCommit(StoreKind kind) {
    startCluster(kind);
    world.runFor(OBSERVATION_MS);
    Interceptor commits = network.hold(matchRequests(Commit.class, first.shard()));
    assertThat(waitFor(submit(ID, first.increment(), second.increment())).isCommitted()).isTrue();
    waitUntilCaptured(commits);
    Interceptor acknowledgements = network.record(matchResponses(Committed.class, first.shard()));
    Interceptor replication = holdParticipantReplication();
    commits.release();
    world.runFor(OBSERVATION_MS);
    assertThat(acknowledgements.messages()).isEmpty();

    replication.release();
    waitUntilCaptured(acknowledgements);
  }

  private Interceptor holdParticipantReplication() {
    return network.hold(matchEndpoint(Endpoint.RAFT, first.shard()));
  }
}
