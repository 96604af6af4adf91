package io.twofold.transaction;

import io.twofold.runtime.Preloading;
import java.util.ArrayList;
import java.util.List;

/** The {@link Preloading} of a participant's requests: attempts to commit, and values to read. */
final class RequestPreloader<A extends Attempt> {
  private final AttemptTable<A> attempts;
  private final Participant<A> participant;

  RequestPreloader(AttemptTable<A> attempts, Participant<A> participant) {
    this.attempts = attempts;
    this.participant = participant;
  }

  int preload(List<ParticipantRequest> requests) {
    List<Command> commands = new ArrayList<>(requests.size());
    List<A> committing = new ArrayList<>(requests.size());
    for (ParticipantRequest request : requests) {
      if (request instanceof ParticipantRequest.Commit commit) {
        long lockToken = participant.guessLockToken(commit.voteToken());
        A attempt =
            lockToken == LockToken.NONE
                ? attempts.find(commit.attempt())
                : attempts.guess(lockToken);
        if (attempt != null) {
          committing.add(attempt);
        }
      } else if (request instanceof ParticipantRequest.Execute execute
          && !execute.commands().isEmpty()) {
        commands.add(execute.commands().getFirst());
      }
    }
    int checksum = 0;
    for (A attempt : committing) {
      checksum += attempt.getId().coordinatorShard() + attempt.preloadLastHold();
    }
    for (A attempt : committing) {
      checksum += participant.preload(attempt);
    }
    participant.preloadValues(commands);
    return checksum;
  }
}
