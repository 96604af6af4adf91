package io.twofold.document.json;

import static java.util.Objects.requireNonNull;

import io.twofold.document.json.Outline.KnownArray;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a body with edits on top, which stay encoded. It starts from the version's {@link
 * Outline}, and needs the version's text only for what the outline cannot answer.
 */
public final class Draft {
  private final int maxSize;

  /** Holds the edits. Its bytes before {@link #patchEnd} never change, since patches view them. */
  private byte[] patchBytes = Patch.EMPTY.bytes();

  private int patchStart;
  private int patchEnd;
  private int editCount;

  /** Whether the edits apply to a body that exists, and do not discard it. */
  private boolean dependsOnOriginal;

  private int size;

  /** The outline's arrays after the edits, or null if they must be found in the text. */
  private @Nullable List<KnownArray> arrays;

  private @Nullable JsonTree tree;

  /** The total length of the paths at which {@link #read} has found a value. */
  private long readPathBytes;

  public Draft(Outline outline) {
    this(outline, Limits.MAX_DOCUMENT_BYTES);
  }

  /** Creates a draft whose text may grow to {@code maxSize}. */
  public Draft(Outline outline, int maxSize) {
    this.maxSize = maxSize;
    reset(outline.size(), outline.arrays());
  }

  /** Starts again, without edits, from a version with the given parts of an outline. */
  public void reset(int originalSize, @Nullable List<KnownArray> originalArrays) {
    patchBytes = Patch.EMPTY.bytes();
    patchStart = 0;
    patchEnd = 0;
    editCount = 0;
    dependsOnOriginal = originalSize > 0;
    size = originalSize;
    arrays = originalArrays;
    readPathBytes = 0;
    tree = null;
  }

  public boolean hasEdits() {
    return editCount > 0;
  }

  /** Returns a patch that turns the original version into this draft. */
  public Patch getPatch() {
    return new Patch(patchBytes, patchStart, patchEnd, editCount);
  }

  /** Moves {@code cursor} before the first edit of {@link #getPatch}. */
  public EditCursor viewEdits(EditCursor cursor) {
    return cursor.wrap(patchBytes, patchStart, patchEnd - patchStart);
  }

  public int getSize() {
    return size;
  }

  public boolean exists() {
    return size > 0;
  }

  /** Returns false if the original body is absent or discarded. */
  public boolean dependsOnOriginal() {
    return dependsOnOriginal;
  }

  /** Returns whether {@link #read} and every edit work without {@link #loadBody}. */
  public boolean hasBody() {
    return tree != null || !dependsOnOriginal;
  }

  /** Supplies the original version's body. The draft takes ownership of it. */
  public void loadBody(JsonTree body) {
    tree = body;
    for (EditCursor edit = viewEdits(new EditCursor()); edit.advance(); ) {
      body.apply(edit.decodeEdit());
    }
    if (hasEdits()) {
      compactNodes();
    }
    size = body.getSize();
  }

  /**
   * Unloads and returns the original version's body, or returns null if it is unloaded or edited.
   */
  public @Nullable JsonTree takeUneditedBody() {
    if (hasEdits() || !dependsOnOriginal) {
      return null;
    }
    JsonTree body = tree;
    unloadBody();
    return body;
  }

  /** Releases the body, which {@link #loadBody} can supply again. */
  public void unloadBody() {
    tree = null;
  }

  /**
   * Applies the edit at a cursor and copies it, or throws {@link EditException}. After TOO_LARGE
   * the draft must be discarded, and after any other code it is unchanged.
   *
   * @param prefix if the edit becomes the only one, the patch's array is exactly this and the edit
   * @return false, with nothing changed, if the edit needs {@link #loadBody} first
   */
  public boolean tryApply(EditCursor edit, ByteWriter prefix) {
    if (!tryChangeBody(edit)) {
      return false;
    }
    if (!hasEdits()) {
      patchStart = prefix.size();
      patchEnd = patchStart;
      patchBytes = new byte[patchStart + edit.getSize()];
      System.arraycopy(prefix.array(), 0, patchBytes, 0, patchStart);
    }
    int newEnd = patchEnd + edit.getSize();
    if (newEnd > patchBytes.length) {
      patchBytes = Arrays.copyOf(patchBytes, Math.max(newEnd, patchEnd + patchEnd / 2));
    }
    edit.copyEdit(patchBytes, patchEnd);
    patchEnd = newEnd;
    editCount++;
    return true;
  }

  /** As {@link #tryApply(EditCursor, ByteWriter)}. */
  public boolean tryApply(Edit edit) {
    EditCursor cursor = new EditCursor().wrap(Patch.of(List.of(edit)));
    cursor.advance();
    return tryApply(cursor, new ByteWriter(0));
  }

  /**
   * Applies the draft's only edits, without copying them. After false or an {@link EditException},
   * the draft must be reset.
   */
  public boolean tryApplyOnly(Patch patch, EditCursor cursor) {
    int position = patch.start();
    for (cursor.wrap(patch); cursor.advance(); ) {
      if (!tryChangeBody(cursor)) {
        return false;
      }
      patchStart = hasEdits() ? patchStart : position;
      position += cursor.getSize();
      patchBytes = patch.bytes();
      patchEnd = position;
      editCount++;
    }
    return true;
  }

  private boolean tryChangeBody(EditCursor edit) {
    int appendedSize =
        arrays != null && edit.getType() == Edit.Type.APPEND
            ? Outline.computeAppendedSize(size, arrays, edit.getPath(), edit.getValueSize())
            : -1;
    if (edit.discardsBody()) {
      reset(0, edit.getType() == Edit.Type.DELETE ? List.of() : null);
      size = edit.getValueSize();
    } else if (appendedSize >= 0 && tree == null) {
      size = appendedSize;
      arrays = Outline.moveAppendedFirst(requireNonNull(arrays), edit.getPath(), edit.paths);
    } else if (hasBody()) {
      Edit decoded = edit.decodeEdit();
      try {
        getTree().apply(decoded);
      } finally {
        compactNodes();
      }
      size = getTree().getSize();
      arrays = arrays == null ? null : Outline.recordEdit(arrays, decoded, edit.paths);
    } else {
      return false;
    }
    if (size > maxSize) {
      throw new EditException(
          ErrorCode.TOO_LARGE,
          "the size would be %d bytes, the limit is %d".formatted(size, maxSize));
    }
    return true;
  }

  /** Returns the compact text at {@code path}, or null. Requires {@link #hasBody}. */
  public byte @Nullable [] read(String path) {
    byte[] value = getTree().read(path);
    readPathBytes += value == null ? 0 : path.length();
    compactNodes();
    return value;
  }

  /** An attempt retains many drafts, so each keeps no more nodes than its commands have bytes. */
  private void compactNodes() {
    getTree().compactNodes(patchEnd - patchStart + readPathBytes);
  }

  /** Returns the size of what {@link #read} would return. Requires {@link #hasBody}. */
  public int measure(String path) {
    return getTree().measure(path);
  }

  /** As {@link JsonTree#listAncestorsWithMember}. Requires {@link #hasBody}. */
  public List<String> listAncestorsWithMember(String path, List<String> names) {
    return getTree().listAncestorsWithMember(path, names);
  }

  private JsonTree getTree() {
    if (tree == null && !dependsOnOriginal) {
      loadBody(new JsonTree(null));
    }
    return requireNonNull(tree);
  }

  /** Returns the outline's arrays after the edits. If the last is an append, its array is first. */
  public List<KnownArray> getArrays() {
    if (arrays == null) {
      arrays = Outline.ofText(read("")).arrays();
      String appendPath = null;
      EditCursor edit = viewEdits(new EditCursor());
      while (edit.advance()) {
        appendPath = edit.getAppendPath();
      }
      if (appendPath != null) {
        arrays = Outline.moveAppendedFirst(arrays, appendPath, edit.paths);
      }
    }
    return arrays;
  }

  public Outline getOutline() {
    return new Outline(size, getArrays());
  }
}
