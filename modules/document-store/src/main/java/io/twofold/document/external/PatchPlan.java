package io.twofold.document.external;

import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Outline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a patch does to one state of a record. */
sealed interface PatchPlan {
  record Ready(EncodedPatch patch, Outline outline) implements PatchPlan {}

  record NeedsBody() implements PatchPlan {}

  record Invalid(EditException cause) implements PatchPlan {}

  /**
   * Returns the patched draft, or null if that needs {@code body}. The text's size is not limited
   * here: the database may spell it differently than at the vote, and a commit must apply (R9).
   */
  private static @Nullable Draft tryDraft(
      Outline outline, @Nullable JsonTree body, List<Edit> patch) {
    Draft draft = new Draft(outline, Integer.MAX_VALUE);
    if (body != null) {
      draft.loadBody(body);
    }
    for (Edit edit : patch) {
      if (!draft.tryApply(edit)) {
        return null;
      }
    }
    return draft;
  }

  /** Uses nothing of the loop, so that a worker can run it. */
  static PatchPlan compute(
      DocumentDatabase database,
      RecordState state,
      @Nullable StoredDocument document,
      List<Edit> patch) {
    try {
      Draft draft =
          tryDraft(state.outline(), document == null ? null : new JsonTree(document.text()), patch);
      if (draft == null) {
        return new NeedsBody();
      }
      EncodedPatch encoded = database.encodePatch(draft.getEdits(), state.storedSize(), document);
      return encoded == null ? new NeedsBody() : new Ready(encoded, draft.getOutline());
    } catch (EditException e) {
      return new Invalid(e);
    }
  }
}
