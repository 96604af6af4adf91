package io.twofold.document.json;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a body with edits on top. It starts from the version's {@link Outline}, and needs
 * the version's text only for what the outline cannot answer.
 */
public final class Draft {
  /** Immutable while it has at most one edit, as it mostly does. */
  private List<Edit> edits = List.of();

  private final boolean isOriginalAbsent;
  private final int maxSize;

  /** The outline after the edits, or null if it must be derived from {@link #tree}. */
  private @Nullable Outline outline;

  private @Nullable JsonTree tree;

  public Draft(Outline outline) {
    this(outline, Limits.MAX_DOCUMENT_BYTES);
  }

  /** Creates a draft whose text may grow to {@code maxSize}. */
  public Draft(Outline outline, int maxSize) {
    this.maxSize = maxSize;
    this.outline = outline;
    this.isOriginalAbsent = !outline.exists();
  }

  /** Returns a patch that turns the original version into this draft. */
  public List<Edit> getEdits() {
    return edits;
  }

  public int getSize() {
    return tree != null ? tree.getSize() : requireNonNull(outline).size();
  }

  public boolean exists() {
    return getSize() > 0;
  }

  /** Returns whether {@link #read} and every edit work without {@link #loadBody}. */
  public boolean hasBody() {
    return tree != null || isOriginalAbsent;
  }

  /** Supplies the original version's body. The draft takes ownership of it. */
  public void loadBody(JsonTree body) {
    tree = body;
    edits.forEach(body::apply);
  }

  /** Releases the body, which {@link #loadBody} can supply again. */
  public void unloadBody() {
    if (exists()) {
      outline = outline != null ? outline : new Outline(getSize(), List.of());
      tree = null;
    }
  }

  /**
   * Applies an edit, or throws {@link EditException}, after which the draft must be discarded.
   *
   * @return false, with nothing changed, if the edit needs {@link #loadBody} first
   */
  public boolean tryApply(Edit edit) {
    Outline next =
        outline != null && edit instanceof Edit.Append append ? outline.applyAppend(append) : null;
    if (edit.discardsBody()) {
      edits = List.of();
      tree = new JsonTree(null);
    }
    if (next == null && !hasBody()) {
      return false;
    }
    if (next == null || tree != null) {
      getTree().apply(edit);
    }
    if (next == null && outline != null) {
      next = outline.recordEdit(edit, getSize());
    }
    outline = next;
    addEdit(edit);
    if (getSize() > maxSize) {
      throw new EditException(
          ErrorCode.TOO_LARGE,
          "the size would be %d bytes, the limit is %d".formatted(getSize(), maxSize));
    }
    return true;
  }

  /** Returns the compact text at {@code path}, or null. Requires {@link #hasBody}. */
  public byte @Nullable [] read(String path) {
    return getTree().read(path);
  }

  /** Returns the size of what {@link #read} would return. Requires {@link #hasBody}. */
  public int measure(String path) {
    return getTree().measure(path);
  }

  private void addEdit(Edit edit) {
    if (edits.isEmpty()) {
      edits = List.of(edit);
      return;
    }
    if (edits.size() == 1) {
      edits = new ArrayList<>(edits);
    }
    edits.add(edit);
  }

  private JsonTree getTree() {
    if (tree == null && isOriginalAbsent) {
      loadBody(new JsonTree(null));
    }
    return requireNonNull(tree);
  }

  /** Returns the outline after the edits. If the last is an append, its array is listed first. */
  public Outline getOutline() {
    if (outline == null) {
      outline = Outline.ofText(read(""));
      if (edits.getLast() instanceof Edit.Append append) {
        outline = outline.withAppendedArray(append.path(), outline.size());
      }
    }
    return outline;
  }
}
