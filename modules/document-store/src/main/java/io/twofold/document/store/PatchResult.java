package io.twofold.document.store;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Outline;
import io.twofold.document.json.Patch;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a patch does to a document's records. Computing it uses no state of the store, so a worker
 * can do that. One instance serves many patches, one after another.
 */
final class PatchResult {
  /** The work to replay an edit other than an append, as a number of bytes read. */
  private static final int EDIT_REPLAY_COST = 256;

  /** Below this patch cost, an append never reads the body only to rewrite its record. */
  private static final int MIN_FORCED_REWRITE_COST = 1 << 20;

  enum Kind {
    NOT_COMPUTED,
    /** The patch does not apply. */
    INVALID,
    /** The head alone does not determine the result. */
    NEEDS_BODY,
    /** The document has no body after the patch. */
    ABSENT,
    /** The body record is unchanged. */
    HEAD_ONLY,
    /** {@link #bodyBytes} extends the body record. */
    SUFFIX,
    /** {@link #bodyBytes} is the new body record. */
    RECORD,
    /** {@link #largeRecord} is the new body record. */
    LARGE_RECORD
  }

  Kind kind = Kind.NOT_COMPUTED;

  /** The head after the patch. */
  final Head head = new Head();

  ByteWriter bodyBytes = new ByteWriter();
  byte @Nullable [] largeRecord;

  private final Draft draft = new Draft(Outline.ABSENT);
  private final EditCursor cursor = new EditCursor();
  private final int maxUnstagedBytes;

  /** A patch above {@code maxUnstagedBytes} rewrites the body record. */
  PatchResult(int maxUnstagedBytes) {
    this.maxUnstagedBytes = maxUnstagedBytes;
  }

  /**
   * Computes the records of {@code version} from those of the version before.
   *
   * @param body null if it has not been read
   */
  PatchResult compute(Head oldHead, @Nullable JsonTree body, Patch patch, long version) {
    return computeRecords(oldHead, body, patch, version, true);
  }

  /** Like {@link #compute} without a body, but never needs it only to rewrite its record. */
  PatchResult computeForLostBody(Head oldHead, Patch patch, long version) {
    return computeRecords(oldHead, null, patch, version, false);
  }

  private PatchResult computeRecords(
      Head oldHead, @Nullable JsonTree body, Patch patch, long version, boolean mayRewrite) {
    head.copyFrom(oldHead).version = version;
    bodyBytes.truncate(0);
    draft.reset(oldHead.size, oldHead.arrays);
    if (body != null) {
      draft.loadBody(body);
    }
    try {
      kind = draft.tryApplyOnly(patch, cursor) ? encodeDraft(patch, mayRewrite) : Kind.NEEDS_BODY;
    } catch (EditException _) {
      kind = Kind.INVALID;
    }
    if (kind == Kind.RECORD && bodyBytes.size() > maxUnstagedBytes) {
      kind = Kind.LARGE_RECORD;
      largeRecord = bodyBytes.toByteArray();
      bodyBytes = new ByteWriter();
    }
    // Releases the body.
    draft.reset(0, null);
    return this;
  }

  /** Appends the draft's edits to the body record, or rewrites it once edits outweigh the body. */
  private Kind encodeDraft(Patch patch, boolean mayRewrite) {
    boolean isNewBody = !draft.dependsOnOriginal();
    boolean mustRewrite =
        mayRewrite
            && !isNewBody
            && (head.patchCost > Math.max(MIN_FORCED_REWRITE_COST, head.size)
                || patch.size() > maxUnstagedBytes);
    if (mustRewrite && !draft.hasBody()) {
      return Kind.NEEDS_BODY;
    }
    if (!draft.exists()) {
      head.clear();
      return Kind.ABSENT;
    }
    if (!draft.hasEdits()) {
      return Kind.HEAD_ONLY;
    }
    // The cursor is at the last edit. Unless that has a time, the store stamps the head.
    head.writeTimeMs = cursor.getWriteTimeMs();
    head.cold = null;
    head.hasLongId |= cursor.hasLongId();
    if (isNewBody) {
      head.patchCost = 0;
      head.endsWithAppend = false;
      head.isRelocated = false;
    }
    if (!mustRewrite) {
      encodeEdits();
    }
    head.size = draft.getSize();
    head.arrays = draft.getArrays();
    if (!mustRewrite && (head.patchCost <= head.size / 2 || !draft.hasBody())) {
      return isNewBody ? Kind.RECORD : Kind.SUFFIX;
    }
    head.patchCost = 0;
    head.endsWithAppend = false;
    head.isRelocated = false;
    bodyBytes.truncate(0);
    new Edit.Replace(requireNonNull(draft.read(""))).encode(bodyBytes);
    return Kind.RECORD;
  }

  /** Encodes the edits to follow the body record, and adds what they cost a reader to the head. */
  private void encodeEdits() {
    String lastAppendPath = head.getLastAppendPath();
    // The bytes of the record that patchCost does not count. Those beyond the body are superseded.
    int unchargedBytes = draft.dependsOnOriginal() ? head.size : 0;
    for (draft.viewEdits(cursor); cursor.advance(); ) {
      String appendPath = cursor.getAppendPath();
      boolean isValueUncharged = appendPath != null || cursor.discardsBody();
      unchargedBytes += isValueUncharged ? cursor.getValueSize() : 0;
      if (appendPath != null && appendPath.equals(lastAppendPath)) {
        cursor.encodeValue(bodyBytes.writeByte(DocumentFormat.REPEATED_APPEND));
      } else {
        cursor.encodeEdit(bodyBytes);
        head.patchCost +=
            isValueUncharged
                ? cursor.getPath().length()
                : EDIT_REPLAY_COST + cursor.getPath().length() + cursor.getValueSize();
      }
      lastAppendPath = appendPath;
    }
    head.patchCost += Math.max(0, unchargedBytes - draft.getSize());
    head.endsWithAppend = lastAppendPath != null;
  }
}
