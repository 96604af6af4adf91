package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.MessageGroup;
import io.twofold.transaction.ParticipantRequest.Commit;
import io.twofold.transaction.ParticipantRequest.Execute;
import io.twofold.transaction.lock.LockTable;

/**
 * Loads into the CPU cache what the next requests will read: the stored values of Executes, and the
 * branches of Commits. Requests that are handled one by one take their misses one by one, while a
 * short loop of reads overlaps them (journal/flat-row.md).
 */
final class RequestPreloader<A extends Branch> {
  private static final int MAX_COMMAND_COUNT = 4;

  private final Participant<A> participant;
  private final BranchTable<A> branches;
  private final LockTable lockTable;
  private final long[] lockTokens = new long[2 * Commit.MAX_COUNT];

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  RequestPreloader(Participant<A> participant, BranchTable<A> branches, LockTable lockTable) {
    this.participant = participant;
    this.branches = branches;
    this.lockTable = lockTable;
  }

  /** Preloads the present and the next members of {@code batch}, and returns their number. */
  int preloadMembers(ExecuteBatch batch) {
    ExecuteBatch lookahead = new ExecuteBatch().moveTo(batch);
    CommandCursor commands = new CommandCursor();
    int count = 0;
    do {
      announceCommands(commands.wrap(lookahead.commands()));
    } while (++count < MessageGroup.MAX_SIZE && lookahead.advance());
    checksum = lockTable.preloadAnnounced();
    participant.preloadAnnounced();
    return count;
  }

  private void announceCommands(CommandCursor commands) {
    for (; commands.hasCommand() && commands.index() < MAX_COMMAND_COUNT; commands.advance()) {
      lockTable.announceKey(participant.announceCommand(commands.bytes()));
    }
  }

  void preload(MessageGroup messages) {
    // As fields, these views would retain an inbox buffer until the next group arrives.
    ParticipantRequest.Decoder decoder = new ParticipantRequest.Decoder();
    CommandCursor commands = new CommandCursor();
    ByteSlice commandList = new ByteSlice();
    int commitCount = 0;
    while (messages.hasNext()) {
      ByteReader message = messages.readNext();
      if (Execute.readCommands(message, commandList)) {
        announceCommands(commands.wrap(commandList));
      } else if (decoder.decode(message) instanceof Commit commit) {
        for (boolean hasCommit = true;
            hasCommit && commitCount < lockTokens.length;
            hasCommit = commit.advance()) {
          lockTokens[commitCount++] = commit.lockToken();
        }
      }
    }
    long sum = 0;
    for (int index = 0; index < commitCount; index++) {
      A branch = branches.findByLockToken(lockTokens[index]);
      if (branch != null) {
        lockTable.announceRelease(branch);
        sum += branch.preload();
      }
    }
    checksum = sum + lockTable.preloadAnnounced();
    participant.preloadAnnounced();
  }
}
