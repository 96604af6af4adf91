package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies that a database could hold the body after each edit of a patch, without encoding those
 * bodies. Each consists of parts of the final body and of values that later edits remove. So all
 * are storable if the final body together with the removed values is.
 */
final class IntermediateBodyCheck {
  private final DocumentDatabase database;

  /** Each is encoded as a body with only that value, at its path. */
  private final List<EncodedPatch> removedValues = new ArrayList<>();

  /** For each of {@link #removedValues}, the index of the last edit whose result has it. */
  private final List<Integer> lastEditIndexes = new ArrayList<>();

  private int editCount;
  private int firstUnverifiedIndex = Integer.MAX_VALUE;

  IntermediateBodyCheck(DocumentDatabase database) {
    this.database = database;
  }

  /** Is {@link Draft#tryApply(Edit)} for the patch's next edit. */
  boolean tryApply(Draft draft, Edit edit) {
    byte[] removedValue =
        editCount > 0 && !(edit instanceof Edit.Append) && draft.hasBody()
            ? draft.read(edit.path())
            : null;
    if (!draft.tryApply(edit)) {
      return false;
    }
    if (removedValue != null) {
      recordRemoval(edit.path(), removedValue);
    }
    if (draft.getSize() > Limits.MAX_DOCUMENT_BYTES
        || (!edit.discardsBody()
            && draft.hasBody()
            && draft.exists()
            && database.getValueMapping().hasConvertedAncestor(edit.path(), draft))) {
      recordUnverified(editCount);
    }
    editCount++;
    return true;
  }

  /** Returns {@code plan}, unless it is ready and the result of one of its edits is unverified. */
  PatchPlan checkPlan(PatchPlan plan, int collectionId) {
    if (!(plan instanceof PatchPlan.Ready ready)) {
      return plan;
    }
    if (editCount > 1 && database.restrictsStructure(collectionId, ready.patch())) {
      recordUnverified(0);
    } else if (!removedValues.isEmpty()) {
      int storableCount = database.countStorableValues(collectionId, ready.patch(), removedValues);
      if (storableCount < removedValues.size()) {
        recordUnverified(lastEditIndexes.get(storableCount));
      }
    }
    return firstUnverifiedIndex < editCount
        ? new PatchPlan.Invalid(
            new EditException(
                ErrorCode.TOO_LARGE, "the result must be validated outside its write group"),
            firstUnverifiedIndex)
        : plan;
  }

  private void recordRemoval(String path, byte[] value) {
    try {
      List<Edit> patch = List.of(new Edit.Assign(path, value));
      removedValues.add(requireNonNull(database.encodePatch(patch, 0, StoredDocument.MISSING)));
      lastEditIndexes.add(editCount - 1);
    } catch (EditException _) {
      recordUnverified(editCount - 1);
    }
  }

  private void recordUnverified(int editIndex) {
    firstUnverifiedIndex = Math.min(firstUnverifiedIndex, editIndex);
  }
}
