package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private static final Reply OVERLOADED = createReply(Status.RETRY, ErrorCode.OVERLOADED);

  private final RetryBudget budget = new RetryBudget(0);

  @Test
  void allowsABurstAndThenAFixedRate() {
    assertThat(countRetries(OVERLOADED, 0)).isEqualTo(RetryBudget.MAX_TOKENS);
    assertThat(countRetries(OVERLOADED, 1_000_500_000)).isEqualTo(RetryBudget.TOKENS_PER_SECOND);
  }

  @Test
  void onlyARetryThatEndsItsTransactionAllowsMore() {
    countRetries(OVERLOADED, 0);
    budget.recordRetry(OVERLOADED, OVERLOADED);
    assertThat(countRetries(OVERLOADED, 0)).isZero();
    budget.recordRetry(OVERLOADED, createReply(Status.ABORTED, ErrorCode.CHECK_FAILED));
    assertThat(countRetries(OVERLOADED, 0)).isEqualTo(RetryBudget.TOKENS_PER_SUCCESS);
  }

  @Test
  void deadlockVictimsNeedNoToken() {
    countRetries(OVERLOADED, 0);
    assertThat(countRetries(createReply(Status.RETRY, ErrorCode.DEADLOCK), 0)).isEqualTo(5_000);
  }

  private long countRetries(Reply refusal, long nowNanos) {
    return IntStream.range(0, 5_000).filter(unused -> budget.tryRetry(refusal, nowNanos)).count();
  }

  private static Reply createReply(Status status, ErrorCode code) {
    return Reply.ofError("id", status, new TransactionError(code, "scripted"));
  }
}
