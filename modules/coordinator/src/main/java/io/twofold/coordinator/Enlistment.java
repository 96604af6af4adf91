package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteSlice;
import io.twofold.transaction.Command;
import io.twofold.transaction.LockToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an {@link Attempt} knows about one of its participants. */
final class Enlistment {
  final ShardId participant;
  long lockToken = LockToken.NONE;

  /** Whether it has yet to answer the attempt's latest request. */
  boolean isAwaited;

  boolean hasWritten;
  boolean hasVoted;

  /** Whether it has revealed state that no prepare has made durable. */
  boolean hasRead;

  /** Its commands in the running step, if it has any. */
  Work.@Nullable Part part;

  /** The results of {@link #part}, or none if all are empty. */
  List<byte[]> results = List.of();

  boolean hasWithheldResults;

  Enlistment(ShardId participant) {
    this.participant = participant;
  }

  ByteSlice getCommands() {
    return part == null
        ? Command.encodeList(List.of())
        : new ByteSlice().wrap(part.array(), part.offset(), part.length());
  }

  /** Ends the step, and adds its results that are not empty to {@code stepResults}. */
  void drainResultsTo(List<ShardResult> stepResults) {
    if (!results.isEmpty()) {
      List<Command> commands = requireNonNull(part).decodeCommands();
      for (int index = 0; index < results.size(); index++) {
        if (results.get(index).length > 0) {
          stepResults.add(
              new ShardResult(commands.get(index).operationIndex(), results.get(index)));
        }
      }
      results = List.of();
    }
    part = null;
    hasWithheldResults = false;
  }
}
