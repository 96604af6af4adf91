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
 *
 * <p>The first {@link #WINDOW_SIZE} requests of each message are preloaded with its group, and each
 * further window when its turn has come. No field keeps a view, which would retain an inbox buffer.
 */
final class RequestPreloader<A extends Branch> {
  static final int WINDOW_SIZE = 32;

  private static final int MAX_COMMAND_COUNT = 4;

  private final Participant<A> participant;
  private final BranchTable<A> branches;
  private final LockTable lockTable;
  private final long[] lockTokens = new long[2 * WINDOW_SIZE];
  private int commitCount;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  RequestPreloader(Participant<A> participant, BranchTable<A> branches, LockTable lockTable) {
    this.participant = participant;
    this.branches = branches;
    this.lockTable = lockTable;
  }

  void preload(MessageGroup messages) {
    ParticipantRequest.Decoder decoder = new ParticipantRequest.Decoder();
    CommandCursor commands = new CommandCursor();
    ByteSlice commandList = new ByteSlice();
    while (messages.hasNext()) {
      ByteReader message = messages.readNext();
      if (Execute.readCommands(message, commandList)) {
        announceCommands(commands.wrap(commandList));
      } else {
        switch (decoder.decode(message)) {
          case ExecuteBatch batch -> announceWindow(batch, commands);
          case Commit commit -> announceWindow(commit);
          default -> {}
        }
      }
    }
    preloadAnnounced();
  }

  /** Preloads the window that starts with the present member. */
  void preloadWindow(ExecuteBatch batch) {
    announceWindow(new ExecuteBatch().moveTo(batch), new CommandCursor());
    preloadAnnounced();
  }

  /** Preloads the window that starts with the present commit. */
  void preloadWindow(Commit commit) {
    announceWindow(new Commit().moveTo(commit));
    preloadAnnounced();
  }

  private void announceWindow(ExecuteBatch batch, CommandCursor commands) {
    int count = 0;
    do {
      announceCommands(commands.wrap(batch.commands()));
    } while (++count < WINDOW_SIZE && batch.advance());
  }

  private void announceCommands(CommandCursor commands) {
    for (; commands.hasCommand() && commands.index() < MAX_COMMAND_COUNT; commands.advance()) {
      lockTable.announceKey(participant.announceCommand(commands.bytes()));
    }
  }

  private void announceWindow(Commit commit) {
    if (commitCount > WINDOW_SIZE) {
      preloadAnnounced();
    }
    int endCount = commitCount + WINDOW_SIZE;
    do {
      lockTokens[commitCount++] = commit.lockToken();
    } while (commitCount < endCount && commit.advance());
  }

  private void preloadAnnounced() {
    long sum = 0;
    for (int index = 0; index < commitCount; index++) {
      A branch = branches.findByLockToken(lockTokens[index]);
      if (branch != null) {
        lockTable.announceRelease(branch);
        sum += branch.preload();
      }
    }
    commitCount = 0;
    checksum = sum + lockTable.preloadAnnounced();
    participant.preloadAnnounced();
  }
}
