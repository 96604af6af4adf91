package io.twofold.document.external;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Outline;
import io.twofold.document.store.DocumentStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record of a {@link DocumentDatabase}.
 *
 * @param text the body as compact text, or null if it is absent
 * @param encodedBody the body in the database's format, which may have types that JSON lacks
 */
public record StoredDocument(
    long version, byte[] attachment, byte @Nullable [] text, byte[] encodedBody, Outline outline) {
  public static final StoredDocument MISSING =
      new StoredDocument(
          DocumentDatabase.NO_RECORD, DocumentStore.NO_ATTACHMENT, null, new byte[0]);

  public StoredDocument(
      long version, byte[] attachment, byte @Nullable [] text, byte[] encodedBody) {
    this(version, attachment, text, encodedBody, Outline.ofText(text));
  }

  /** Returns a copy of the body with {@code edits} applied. */
  public JsonTree editBody(List<Edit> edits) {
    JsonTree body = new JsonTree(text);
    edits.forEach(body::apply);
    return body;
  }
}
