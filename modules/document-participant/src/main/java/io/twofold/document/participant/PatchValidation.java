package io.twofold.document.participant;

import io.twofold.document.json.EditException;
import io.twofold.document.json.Patch;
import io.twofold.document.store.PatchValidator;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.transaction.CommandCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rejects a request's write to a document that the store could not hold (R9). */
final class PatchValidation {
  private final DocumentBranch branch;
  private final PatchValidator validator;
  private final Map<ByteKey, List<Integer>> writeIndexes = new HashMap<>();
  private @Nullable TransactionError firstRejection;

  /** Covers the commands that {@code branch} has completed in its current request. */
  PatchValidation(DocumentBranch branch, PatchValidator validator) {
    this.branch = branch;
    this.validator = validator;
    CommandView command = new CommandView();
    CommandCursor commands = new CommandCursor().moveTo(branch.getCommands());
    for (commands.rewind(); commands.index() < branch.getCommands().index(); commands.advance()) {
      if (command.wrap(commands.bytes()).changesDocument()) {
        writeIndexes
            .computeIfAbsent(command.copyKey(), _ -> new ArrayList<>(1))
            .add(commands.operationIndex());
      }
    }
  }

  /** Passes the first rejection, or null, to {@code callback} unless the attempt ends before. */
  void run(List<DocumentHold> holds, Consumer<@Nullable TransactionError> callback) {
    for (DocumentHold hold : holds) {
      String refusal =
          writeIndexes.containsKey(hold.key)
              ? validator.findWriteRefusal(hold.key, hold.getDraft())
              : null;
      if (refusal != null) {
        String message =
            branch.participant.describeKey(hold.key) + " cannot be written: " + refusal;
        branch.refuse(new TransactionError(ErrorCode.UNAVAILABLE, message));
        return;
      }
    }
    Countdown.runAll(
        holds,
        this::validateDraft,
        () -> {
          if (branch.isActive()) {
            callback.accept(firstRejection);
          }
        });
  }

  private void validateDraft(DocumentHold hold, Runnable onValidated) {
    List<Integer> indexes = writeIndexes.get(hold.key);
    if (indexes == null) {
      onValidated.run();
      return;
    }
    Patch patch = hold.getDraft().getPatch();
    Consumer<PatchValidator.@Nullable Violation> callback =
        violation -> {
          if (violation != null) {
            // Both lists end with the same writes. A draft omits those before a replacement.
            int laterCount = patch.editCount() - 1 - violation.editIndex();
            int index = indexes.get(Math.max(0, indexes.size() - 1 - laterCount));
            recordRejection(hold.key, violation.cause(), index);
          }
          onValidated.run();
        };
    long version = hold.wasPresent ? hold.version : PatchValidator.ABSENT_VERSION;
    if (branch.isGroup()) {
      validator.validateGroupPatch(hold.key, version, patch, branch::isActive, callback);
    } else {
      validator.validatePatch(hold.key, version, patch, branch::isActive, callback);
    }
  }

  private void recordRejection(ByteKey key, EditException cause, int operationIndex) {
    if (firstRejection == null || operationIndex < firstRejection.operationIndex()) {
      String message =
          branch.participant.describeKey(key) + " cannot be changed: " + cause.getMessage();
      firstRejection = new TransactionError(cause.getCode(), message, operationIndex);
    }
  }
}
