package io.twofold.document.store;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.DocumentFormat.Head;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a patch does to a document's records. Computing it uses no state of the store. */
sealed interface PatchResult {
  /** The work to replay an edit other than an append, as a number of bytes read. */
  int EDIT_REPLAY_COST = 256;

  /** Below this patch cost, an append never reads the body only to rewrite its record. */
  int MIN_FORCED_REWRITE_COST = 1 << 20;

  /** The patch does not apply. */
  record Invalid() implements PatchResult {}

  /** The head alone does not determine the result. */
  record NeedsBody() implements PatchResult {}

  /** The document has no body after the patch. */
  record Absent() implements PatchResult {}

  /**
   * The document has a body after the patch.
   *
   * @param bodyBytes the new body record or a suffix of it, or null if it is unchanged
   */
  record Present(Head head, byte @Nullable [] bodyBytes, boolean isSuffix) implements PatchResult {}

  /**
   * Computes the records of {@code version} from those of the version before.
   *
   * @param body null if it has not been read
   * @param maxSuffixBytes a larger patch rewrites the body record
   */
  static PatchResult compute(
      Head head,
      @Nullable JsonTree body,
      List<Edit> patch,
      long version,
      long maxSuffixBytes,
      MessageEncoder encoder) {
    Draft draft = new Draft(head.outline());
    if (body != null) {
      draft.loadBody(body);
    }
    try {
      for (int i = 0; i < patch.size(); i++) {
        if (!draft.tryApply(patch.get(i))) {
          return new NeedsBody();
        }
      }
    } catch (EditException e) {
      return new Invalid();
    }
    boolean isNewBody =
        !head.outline().exists()
            || (!patch.isEmpty() && draft.getEdits().getFirst().discardsBody());
    boolean mustRewrite =
        !isNewBody
            && (head.patchCost() > Math.max(MIN_FORCED_REWRITE_COST, head.outline().size())
                || Edit.estimateSize(patch) > maxSuffixBytes);
    if (mustRewrite && !draft.hasBody()) {
      return new NeedsBody();
    }
    if (!draft.exists()) {
      return new Absent();
    }
    return draft.getEdits().isEmpty()
        ? new Present(
            new Head(
                version,
                head.patchCost(),
                head.endsWithAppend(),
                head.isRelocated(),
                head.outline()),
            null,
            false)
        : encodeDraft(isNewBody ? Head.ABSENT : head, draft, version, mustRewrite, encoder);
  }

  /** Appends the draft's edits to the body record, or rewrites it once edits outweigh the body. */
  private static Present encodeDraft(
      Head head, Draft draft, long version, boolean mustRewrite, MessageEncoder encoder) {
    List<Edit> edits = draft.getEdits();
    String lastAppendPath = head.getLastAppendPath();
    long patchCost = head.patchCost() + computePatchCost(edits, lastAppendPath);
    if (mustRewrite || (patchCost > draft.getSize() / 2 && draft.hasBody())) {
      byte[] record = new Edit.Replace(requireNonNull(draft.read(""))).toBytes();
      return new Present(new Head(version, 0, false, false, draft.getOutline()), record, false);
    }
    return new Present(
        new Head(
            version,
            (int) patchCost,
            edits.getLast() instanceof Edit.Append,
            head.isRelocated(),
            draft.getOutline()),
        encoder.encode(writer -> DocumentFormat.encodeEdits(edits, lastAppendPath, writer)),
        head.outline().exists());
  }

  /** Returns what stored edits cost a reader beyond the document's own text. */
  private static long computePatchCost(List<Edit> edits, @Nullable String lastAppendPath) {
    long cost = 0;
    String appendPath = lastAppendPath;
    for (Edit edit : edits) {
      cost +=
          switch (edit) {
            case Edit.Assign(String path, byte[] value) ->
                EDIT_REPLAY_COST + path.length() + value.length;
            case Edit.Unset(String path) -> EDIT_REPLAY_COST + path.length();
            // A repeated path is not stored again.
            case Edit.Append append ->
                append.path().equals(appendPath) ? 0 : append.path().length();
            case Edit.Replace _, Edit.Delete _ -> 0;
          };
      appendPath = edit instanceof Edit.Append append ? append.path() : null;
    }
    return cost;
  }
}
