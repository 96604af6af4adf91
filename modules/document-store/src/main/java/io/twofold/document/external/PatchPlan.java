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

  /** Uses nothing of the loop, so that a worker can run it. */
  static PatchPlan compute(
      DocumentDatabase database,
      RecordState state,
      @Nullable StoredDocument document,
      List<Edit> patch) {
    Draft draft = new Draft(state.outline());
    if (document != null) {
      draft.loadBody(new JsonTree(document.text()));
    }
    try {
      for (Edit edit : patch) {
        if (!draft.tryApply(edit)) {
          return new NeedsBody();
        }
      }
      EncodedPatch encoded = database.encodePatch(draft.getEdits(), state.storedSize(), document);
      return encoded == null ? new NeedsBody() : new Ready(encoded, draft.getOutline());
    } catch (EditException e) {
      return new Invalid(e);
    }
  }
}
