package io.twofold.transaction;

import io.twofold.runtime.Preloading;
import java.util.ArrayList;
import java.util.List;

/** The {@link Preloading} of a participant's requests: attempts to commit, and values to read. */
final class RequestPreloader<A extends Branch> {
  private final BranchTable<A> branches;
  private final Participant<A> participant;

  RequestPreloader(BranchTable<A> branches, Participant<A> participant) {
    this.branches = branches;
    this.participant = participant;
  }

  int preload(List<ParticipantRequest> requests) {
    List<Command> commands = new ArrayList<>(requests.size());
    List<A> committing = new ArrayList<>(requests.size());
    for (ParticipantRequest request : requests) {
      if (request instanceof ParticipantRequest.Commit commit) {
        long lockToken = participant.guessLockToken(commit.voteToken());
        A branch =
            lockToken == LockToken.NONE
                ? branches.find(commit.attempt())
                : branches.guess(lockToken);
        if (branch != null) {
          committing.add(branch);
        }
      } else if (request instanceof ParticipantRequest.Execute execute
          && !execute.commands().isEmpty()) {
        commands.add(execute.commands().getFirst());
      }
    }
    int checksum = 0;
    for (A branch : committing) {
      checksum += branch.getId().coordinatorShard() + branch.preloadLastHold();
    }
    for (A branch : committing) {
      checksum += participant.preload(branch);
    }
    participant.preloadValues(commands);
    return checksum;
  }
}
