package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private static final int BEGIN_COUNT = 5_000;
  private static final Reply OVERLOADED = createReply(Status.RETRY, ErrorCode.OVERLOADED);

  private final RetryBudget budget = new RetryBudget();

  @BeforeEach
  void useAllTokens() {
    budget.recordStep("hot", OVERLOADED, 0);
    assertThat(countBegins("hot", 0)).isEqualTo(RetryBudget.MAX_TOKENS);
  }

  @Test
  void allowsABurstAndThenAFixedRate() {
    assertThat(budget.findRefusal("hot", 0)).isEqualTo(OVERLOADED.error());
    assertThat(countBegins("hot", 1_000_500_000)).isEqualTo(RetryBudget.TOKENS_PER_SECOND);
  }

  @Test
  void onlyARetryThatEndsItsTransactionAllowsMore() {
    budget.recordStep("other", OVERLOADED, 0);
    budget.recordStep("other", OVERLOADED, 0);
    budget.recordStep("new", createReply(Status.ABORTED, ErrorCode.CHECK_FAILED), 0);
    assertThat(countBegins("hot", 0)).isZero();
    budget.recordStep("other", createReply(Status.ABORTED, ErrorCode.CHECK_FAILED), 0);
    assertThat(countBegins("hot", 0)).isEqualTo(RetryBudget.TOKENS_PER_SUCCESS);
  }

  @Test
  void newIdsAndDeadlockVictimsNeedNoToken() {
    assertThat(countBegins("new", 0)).isEqualTo(BEGIN_COUNT);
    budget.recordStep("hot", createReply(Status.RETRY, ErrorCode.DEADLOCK), 0);
    assertThat(countBegins("hot", 0)).isEqualTo(BEGIN_COUNT);
  }

  @Test
  void idWithAnotherErrorGetsAProbe() {
    budget.recordStep("other", createReply(Status.RETRY, ErrorCode.LOCK_TIMEOUT), 0);
    assertThat(countBegins("other", 0)).isOne();
  }

  @Test
  void forgetsRefusalsOnceTheOverloadHasEnded() {
    assertThat(countBegins("hot", 10_000_000_001L)).isEqualTo(BEGIN_COUNT);
  }

  private long countBegins(String id, long nowNanos) {
    return IntStream.range(0, BEGIN_COUNT)
        .filter(unused -> budget.findRefusal(id, nowNanos) == null)
        .count();
  }

  private static Reply createReply(Status status, ErrorCode code) {
    return Reply.ofError("id", status, new TransactionError(code, "scripted"));
  }
}
