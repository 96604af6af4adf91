package io.twofold.coordinator;

import io.twofold.coordinator.Calls.Call;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import java.util.List;

/** A transaction that arrives whole, so that the coordinator can retry it by itself. */
final class OneShotTransaction extends Transaction {
  private static final int MAX_RETRY_DELAY_MS = 20;

  private final Call call;
  private int retryCount;

  OneShotTransaction(Coordinator coordinator, Call call) {
    super(coordinator, call.key, call.request().fingerprint());
    this.call = call;
    this.activeCall = call;
    this.admissionPermit = coordinator.admission.acquirePermit();
  }

  void run() {
    attempt.runStep(call.request().work(), true, call.deadlineMs);
  }

  @Override
  boolean isCommitting() {
    return true;
  }

  /** Any change counts, since the gateway binds the request again unseen by the client. */
  @Override
  boolean endIfSchemaChanged() {
    if (coordinator.catalogFence.admits(call.request().work())) {
      return false;
    }
    endWithoutOutcome(Coordinator.STALE_CATALOG);
    return true;
  }

  @Override
  public void onStepSucceeded(List<ShardResult> results) {
    commit(results);
  }

  @Override
  public void onRefused(TransactionError error) {
    coordinator.inspector.onRefused(this, error);
    boolean isTransient = error.code() == ErrorCode.DEADLOCK || error.code() == ErrorCode.LOCK_LOST;
    if (!isTransient || coordinator.loop.nowMs() >= call.deadlineMs) {
      refuse(error);
      return;
    }
    if (coordinator.catalogFence.isNewerCatalogKnown(call.request().work())) {
      endWithoutOutcome(Coordinator.STALE_CATALOG);
      return;
    }
    coordinator.retryCounter.increment();
    discardAttempt();
    Attempt retry = createAttempt();
    attempt = retry;
    coordinator.loop.schedule(
        Math.min(retryCount++, MAX_RETRY_DELAY_MS),
        () -> {
          if (!hasEnded() && retry.equals(attempt)) {
            run();
          }
        });
  }
}
