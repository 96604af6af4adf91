package io.twofold.document.participant;

import io.twofold.document.participant.DocumentBranch.Access;
import io.twofold.document.store.PatchValidator;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.transaction.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rejects a request's last write to a document that the store could not hold afterwards (R9). */
final class PatchValidation {
  private final DocumentParticipant participant;
  private final PatchValidator validator;
  private final Map<ByteKey, Integer> lastWriteIndexes = new HashMap<>();
  private @Nullable TransactionError firstRejection;

  PatchValidation(
      DocumentParticipant participant,
      PatchValidator validator,
      List<Command> commands,
      DocumentCommand[] decodedCommands) {
    this.participant = participant;
    this.validator = validator;
    for (int index = 0; index < decodedCommands.length; index++) {
      if (decodedCommands[index] instanceof DocumentCommand.Write write) {
        lastWriteIndexes.put(write.key(), commands.get(index).operationIndex());
      }
    }
  }

  /** Passes the first rejection, or null, to {@code callback} unless the attempt ends before. */
  void run(DocumentBranch branch, Consumer<@Nullable TransactionError> callback) {
    Countdown.runAll(
        branch.accesses,
        this::validateDraft,
        () -> {
          if (branch.isActive()) {
            callback.accept(firstRejection);
          }
        });
  }

  private void validateDraft(Access access, Runnable onValidated) {
    Integer index = lastWriteIndexes.get(access.key);
    if (index == null) {
      onValidated.run();
      return;
    }
    validator.validatePatch(
        access.key,
        access.version,
        List.copyOf(access.draft.getEdits()),
        obstacle -> {
          if (obstacle != null
              && (firstRejection == null || index < firstRejection.operationIndex())) {
            String message =
                participant.describeKey(access.key)
                    + " cannot be changed: "
                    + obstacle.getMessage();
            firstRejection = new TransactionError(obstacle.getCode(), message, index);
          }
          onValidated.run();
        });
  }
}
