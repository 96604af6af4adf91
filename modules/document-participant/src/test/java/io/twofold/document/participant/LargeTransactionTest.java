package io.twofold.document.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse;
import io.twofold.transaction.ParticipantResponse.Executed;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LargeTransactionTest extends ParticipantFixture {
  @Test
  void prepareAndCommitOfManyDocumentsSpanLoopIterations() {
    ParticipantRequest request =
        createRequest(
            Mode.PREPARE,
            IntStream.range(0, 10_000)
                .mapToObj(key -> put("k" + key, "1"))
                .toArray(Operation.DocumentOperation[]::new));

    sendWithoutWaiting(request);
    world.runUntil("the first intent is written", 100, () -> readIntent("k0").length > 0);
    assertThat(readIntent("k9999")).isEmpty();
    world.runFor(5);
    Executed vote = takeResponse(request.attempt(), Executed.class);

    sendWithoutWaiting(ParticipantRequest.Commit.create(vote.attempt(), vote.voteToken(), 0, 0));
    world.runUntil("the first intent is applied", 100, () -> readIntent("k0").length == 0);
    assertThat(readIntent("k9999")).isNotEmpty();
    world.runFor(100);
    takeResponse(vote.attempt(), ParticipantResponse.Committed.class);
    assertThat(IntStream.range(0, 10_000).mapToObj(key -> readBody("k" + key))).containsOnly("1");
  }
}
