package io.twofold.document.external;

import static java.util.Objects.requireNonNull;

import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.JsonValidator;
import io.twofold.document.json.Outline;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a patch does to one state of a record. The computations use nothing of the loop, so that a
 * worker can run them.
 */
sealed interface PatchPlan {
  /**
   * A patch that applies.
   *
   * @param edits the new edits in the database's spelling, so that a flush changes no read
   */
  record Ready(EncodedPatch patch, Outline outline, List<Edit> edits) implements PatchPlan {}

  record NeedsBody() implements PatchPlan {}

  /** A patch that applies, but whose result the database cannot store. No vote has this plan. */
  record Unstorable(EditException cause, Outline outline, List<Edit> edits) implements PatchPlan {}

  /** Up to {@code validCount} edits of the patch precede the failure. */
  record Invalid(EditException cause, int validCount) implements PatchPlan {}

  /** Plans the flush of edits that are in the log. */
  static PatchPlan compute(
      DocumentDatabase database,
      RecordState state,
      @Nullable StoredDocument document,
      List<Edit> unflushed) {
    return compute(database, state, document, unflushed, List.of(), false, Draft::tryApply);
  }

  /**
   * Plans {@code patch}, which follows the edits {@code unflushed}.
   *
   * @param isVote whether to enforce the limits on new input. A commit must apply even if an
   *     earlier release has voted for it (R9), and so must a restore.
   * @param editor applies an edit of {@code patch}, as {@link Draft#tryApply(Edit)} does
   */
  static PatchPlan compute(
      DocumentDatabase database,
      RecordState state,
      @Nullable StoredDocument document,
      List<Edit> unflushed,
      List<Edit> patch,
      boolean isVote,
      BiPredicate<Draft, Edit> editor) {
    PatchPlan plan =
        computeWithMapping(
            database,
            state,
            document,
            unflushed,
            patch,
            isVote,
            editor,
            database.getValueMapping());
    // An earlier release has voted for edits inside a value that the database respells as a scalar.
    return plan instanceof Invalid && !isVote && patch.size() > 1
        ? computeWithMapping(
            database, state, document, unflushed, patch, false, editor, ValueMapping.VERBATIM)
        : plan;
  }

  /** {@code editMapping} spells the value of each edit. The result has the database's spelling. */
  private static PatchPlan computeWithMapping(
      DocumentDatabase database,
      RecordState state,
      @Nullable StoredDocument document,
      List<Edit> unflushed,
      List<Edit> patch,
      boolean isVote,
      BiPredicate<Draft, Edit> editor,
      ValueMapping editMapping) {
    ValueMapping mapping = database.getValueMapping();
    Draft draft = new Draft(state.outline(), Integer.MAX_VALUE);
    if (document != null) {
      draft.loadBody(new JsonTree(document.text()));
    }
    int validCount = 0;
    try {
      if (!unflushed.stream().allMatch(edit -> draft.tryApply(edit))) {
        return new NeedsBody();
      }
      List<Edit> edits = new ArrayList<>(patch.size());
      for (Edit given : patch) {
        Edit edit = normalizeEdit(editMapping, given, isVote);
        if ((isVote && !mapping.validateEdit(given, draft)) || !editor.test(draft, edit)) {
          return new NeedsBody();
        }
        if (isVote && document != null && !document.isEditable() && draft.dependsOnOriginal()) {
          throw new EditException(
              ErrorCode.TYPE_MISMATCH,
              "an edit would change the type of another value in the database; put the whole document");
        }
        edits.add(edit);
        validCount++;
      }
      if (!edits.isEmpty()
          && !edits.getLast().discardsBody()
          && draft.hasBody()
          && draft.exists()) {
        // Edits of an object's members can turn it into a value of another type.
        Edit result = new Edit.Replace(requireNonNull(draft.read("")));
        Edit normalized = normalizeEdit(mapping, result, isVote);
        if (!normalized.equals(result) && draft.tryApply(normalized)) {
          edits = List.of(normalized);
        }
      }
      if (isVote && draft.getSize() > Limits.MAX_DOCUMENT_BYTES) {
        throw createLimitError(
            "the size would be %d bytes, the limit is %d"
                .formatted(draft.getSize(), Limits.MAX_DOCUMENT_BYTES));
      }
      List<Edit> effectiveEdits = new ArrayList<>();
      Change.appendEdits(effectiveEdits, unflushed);
      Change.appendEdits(effectiveEdits, edits);
      EncodedPatch encoded;
      try {
        encoded = database.encodePatch(effectiveEdits, state.storedSize(), document);
      } catch (EditException e) {
        return isVote ? new Invalid(e, validCount) : new Unstorable(e, draft.getOutline(), edits);
      }
      return encoded == null ? new NeedsBody() : new Ready(encoded, draft.getOutline(), edits);
    } catch (EditException e) {
      return new Invalid(e, validCount);
    }
  }

  /** Returns this plan, unless the indexes of a collection refuse it or need the body to tell. */
  default PatchPlan checkIndexes(DocumentDatabase database, int collectionId) {
    try {
      return this instanceof Ready ready && !database.tryCheckIndexes(collectionId, ready.patch)
          ? new NeedsBody()
          : this;
    } catch (EditException e) {
      return new Invalid(e, Integer.MAX_VALUE);
    }
  }

  /** Returns {@code edit} itself if the database keeps the spelling of its value. */
  private static Edit normalizeEdit(ValueMapping mapping, Edit edit, boolean isVote) {
    if (!(edit instanceof Edit.WithValue write)) {
      return edit;
    }
    byte[] value =
        isVote ? mapping.normalize(write.value()) : mapping.normalizeIfStorable(write.value());
    if (Arrays.equals(value, write.value())) {
      return edit;
    }
    if (isVote) {
      try {
        int parentDepth = JsonPointers.validate(edit.path());
        JsonValidator.validate(
            value,
            0,
            value.length,
            parentDepth + (edit instanceof Edit.Append ? 1 : 0),
            new ByteWriter(0));
      } catch (TwofoldException e) {
        throw createLimitError(e.getMessage());
      }
    }
    return write.withValue(value);
  }

  private static EditException createLimitError(@Nullable String problem) {
    return new EditException(ErrorCode.TOO_LARGE, "in the database's spelling, " + problem);
  }
}
