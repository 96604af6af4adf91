package io.twofold.document.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation.DocumentOperation;
import io.twofold.transaction.ParticipantRequest.Abort;
import io.twofold.transaction.ParticipantRequest.Confirm;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.ParticipantRequest.Mode;
import io.twofold.transaction.ParticipantResponse.Executed;
import io.twofold.transaction.ParticipantResponse.Refused;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that stay open while another program's write is found and accepted. */
final class ForeignWriteTest extends ParticipantFixture {
  private Executed firstRead;

  @BeforeEach
  void readFirstDocument() {
    runTransaction(put("a", "[1]"), put("b", "[1]"));
    firstRead = call(createRequest(Mode.LOCK, get("a", "")), Executed.class);
  }

  @Test
  void readsBeforeAndAfterTheWriteAreNotConfirmed() {
    store.acceptForeignWrite("[7]");
    Executed secondRead = call(createSecondRequest(Mode.LOCK, get("b", "")), Executed.class);

    Refused refusal =
        call(
            new Confirm(secondRead.attempt(), 3, secondRead.lockToken(), false, false),
            Refused.class);

    assertThat(refusal.error().code()).isEqualTo(ErrorCode.LOCK_LOST);
  }

  @Test
  void writeThatRestsOnAnEarlierReadIsRefusedAndItsRetryCommits() {
    store.acceptForeignWrite("[7]");

    Refused refusal = call(createSecondRequest(Mode.PREPARE, put("a", "[1,2]")), Refused.class);

    assertThat(refusal.error().code()).isEqualTo(ErrorCode.LOCK_LOST);
    send(new Abort(refusal.attempt()));
    assertThat(store.countIntents()).isZero();
    assertThat(runTransaction(get("a", ""), get("b", ""))).containsExactly("[7]", "[7]");
  }

  @Test
  void shardThatCannotCheckForForeignWritesConfirmsNothing() {
    store.outage = "the database is unreachable";

    Refused refusal =
        call(
            new Confirm(firstRead.attempt(), 2, firstRead.lockToken(), false, false),
            Refused.class);

    assertThat(refusal.error().code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private Execute createSecondRequest(Mode mode, DocumentOperation operation) {
    return createRequest(firstRead.attempt(), 2, firstRead.lockToken(), mode, operation);
  }
}
