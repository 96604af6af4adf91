package io.twofold.document.external;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Outline;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.DocumentStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record of a {@link DocumentDatabase}.
 *
 * @param text the body as compact text, or null if it is absent
 * @param storedSize the size of the body in the database's format
 * @param isEditable false if writing {@code text} back would change the type of a stored value
 * @param hasLongId whether the {@code _id} is a long that fits an int
 */
public record StoredDocument(
    long version,
    byte[] attachment,
    byte @Nullable [] text,
    int storedSize,
    Outline outline,
    boolean isEditable,
    long writeTimeMs,
    boolean hasLongId) {
  public static final StoredDocument MISSING =
      new StoredDocument(DocumentDatabase.NO_RECORD, DocumentStore.NO_ATTACHMENT, null, 0);

  public StoredDocument(long version, byte[] attachment, byte @Nullable [] text, int storedSize) {
    this(version, attachment, text, storedSize, Outline.ofText(text), true, WriteTimes.NONE, false);
  }

  public StoredDocument withWriteTime(long timeMs) {
    return new StoredDocument(
        version, attachment, text, storedSize, outline, isEditable, timeMs, hasLongId);
  }

  public StoredDocument withLongId() {
    return new StoredDocument(
        version, attachment, text, storedSize, outline, isEditable, writeTimeMs, true);
  }

  /** Its outline has no arrays, so that an append needs the body too, and is refused. */
  public StoredDocument toUneditable() {
    return new StoredDocument(
        version,
        attachment,
        text,
        storedSize,
        new Outline(outline.size(), List.of()),
        false,
        writeTimeMs,
        hasLongId);
  }

  /** Returns a copy of the body with {@code edits} applied. */
  public JsonTree editBody(List<Edit> edits) {
    JsonTree body = new JsonTree(text);
    edits.forEach(body::apply);
    return body;
  }
}
