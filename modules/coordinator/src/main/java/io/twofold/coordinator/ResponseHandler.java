package io.twofold.coordinator;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.coordinator.admission.CreditWindow;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import io.twofold.transaction.AttemptRef;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;

/** Passes the participants' messages to their attempts, and answers inquiries (R3). */
final class ResponseHandler implements MessageHandler {
  private final Coordinator coordinator;
  private final ReplicatedStore store;
  private final EventLoop loop;
  private final long term;
  private final ParticipantResponse.Decoder decoder = new ParticipantResponse.Decoder();
  private final Counter presumedAbortCounter;

  ResponseHandler(Coordinator coordinator, ReplicatedStore store, MeterRegistry meters) {
    this.coordinator = coordinator;
    this.store = store;
    loop = store.loop();
    term = store.term();
    presumedAbortCounter = meters.counter("twofold.coordinator.presumed.aborts");
  }

  @Override
  public void onMessage(int senderNodeId, ByteReader reader) {
    onResponse(senderNodeId, decoder.decode(reader));
  }

  @Override
  public void preload(MessageGroup messages) {
    coordinator.preloader.preloadResponses(messages);
  }

  private void onResponse(int senderNodeId, ParticipantResponse response) {
    response.recordDependencies(store.getDependencies());
    switch (response) {
      case ParticipantResponse.Executed executed -> onExecuted(executed);
      case ParticipantResponse.Committed committed ->
          coordinator.commitDelivery.onAcknowledged(committed);
      case ParticipantResponse.Credit credit -> coordinator.credits.recordProbeAnswer(credit);
      case ParticipantResponse.Inquire inquiry -> {
        if (inquiry.term() <= term && hasEnded(inquiry)) {
          answerInquiry(senderNodeId, inquiry);
        }
      }
      case ParticipantResponse.Waiting waiting -> {
        if (!coordinator.cohortRunner.tryRecordLockWait(waiting)) {
          passToAttempt(waiting);
        }
      }
      default -> passToAttempt(response);
    }
    coordinator.reportBacklog();
  }

  private void onExecuted(ParticipantResponse.Executed executed) {
    CohortRunner cohortRunner = coordinator.cohortRunner;
    int voteCount = 0;
    do {
      if (cohortRunner.tryAcceptVote(executed)) {
        voteCount++;
      } else {
        cohortRunner.decideVoted();
        passToAttempt(executed);
      }
    } while (executed.advance());
    cohortRunner.decideVoted();
    for (; voteCount > 0; voteCount--) {
      coordinator.credits.resumeWaiters(executed.participantCode());
    }
  }

  /** Returns whether an attempt has aborted, or has a durable commit (R204). */
  private boolean hasEnded(AttemptRef attempt) {
    return !coordinator.table.isRunning(attempt)
        && !(attempt.term() == term
            && coordinator.cohortRunner.waves.hasMember(attempt.sequence()));
  }

  private void passToAttempt(ParticipantResponse response) {
    Attempt attempt = coordinator.table.findAttempt(response);
    if (attempt != null) {
      attempt.onResponse(response);
      coordinator.credits.resumeWaiters(response.participant().code());
    }
  }

  /** Sends the decision of an attempt that has ended. */
  private void answerInquiry(int senderNodeId, ParticipantResponse.Inquire inquiry) {
    CreditWindow window = coordinator.credits.getWindow(inquiry.participant().code());
    if (inquiry.term() == term && window.hasLongQueue(loop.nowMs())) {
      // This term has sent the decision, and the inquirer asks again if that was lost.
      return;
    }
    Message decision =
        coordinator.commitDelivery.findCommit(inquiry.attempt(), inquiry.participant());
    if (decision == null) {

      // R3: an attempt that has ended without a commit record is aborted.
      presumedAbortCounter.increment();
      decision = new ParticipantRequest.Abort(inquiry.attempt(), term);
    } else if (!window.hasCredit(false)) {
      // The commit is probably queued, and CommitDelivery resends it if not.
      return;
    }
    loop.send(senderNodeId, Endpoint.PARTICIPANT.getAddress(inquiry.participant()), decision);
  }
}
