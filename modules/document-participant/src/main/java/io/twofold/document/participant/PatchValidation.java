package io.twofold.document.participant;

import io.twofold.document.store.PatchValidator;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.transaction.CommandCursor;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rejects a request's last write to a document that the store could not hold afterwards (R9). */
final class PatchValidation {
  private final DocumentBranch branch;
  private final PatchValidator validator;
  private final Map<ByteKey, Integer> lastWriteIndexes = new HashMap<>();
  private @Nullable TransactionError firstRejection;

  PatchValidation(DocumentBranch branch, PatchValidator validator) {
    this.branch = branch;
    this.validator = validator;
    CommandView command = new CommandView();
    CommandCursor commands = new CommandCursor().moveTo(branch.getCommands());
    for (commands.rewind(); commands.hasCommand(); commands.advance()) {
      if (command.wrap(commands.bytes()).isWrite()) {
        lastWriteIndexes.put(command.copyKey(), commands.operationIndex());
      }
    }
  }

  /** Passes the first rejection, or null, to {@code callback} unless the attempt ends before. */
  void run(Consumer<@Nullable TransactionError> callback) {
    Countdown.runAll(
        branch.listDocuments(),
        this::validateDraft,
        () -> {
          if (branch.isActive()) {
            callback.accept(firstRejection);
          }
        });
  }

  private void validateDraft(DocumentHold hold, Runnable onValidated) {
    Integer index = lastWriteIndexes.get(hold.key);
    if (index == null) {
      onValidated.run();
      return;
    }
    validator.validatePatch(
        hold.key,
        hold.version,
        hold.getDraft().getPatch().decodeEdits(),
        obstacle -> {
          if (obstacle != null
              && (firstRejection == null || index < firstRejection.operationIndex())) {
            String message =
                branch.participant.describeKey(hold.key)
                    + " cannot be changed: "
                    + obstacle.getMessage();
            firstRejection = new TransactionError(obstacle.getCode(), message, index);
          }
          onValidated.run();
        });
  }
}
