package io.twofold.document.external;

import io.twofold.document.json.Edit;
import io.twofold.document.json.PathCache;
import io.twofold.document.store.Document;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * A successful compare-and-set of an {@link ExternalDocumentStore}.
 *
 * @param result the document afterwards, without a value
 */
record Change(ByteKey key, List<Edit> patch, Document result) implements Message {
  static Change decode(ByteReader reader) {
    return new Change(
        new ByteKey(reader.readBytes()),
        reader.readList(Edit::decode),
        Document.decodeStoredFields(reader, new PathCache()));
  }

  /** Returns the edits that a record with {@code recordVersion} lacks. */
  static List<Edit> listEditsAfter(long recordVersion, List<Change> changes) {
    List<Edit> edits = new ArrayList<>();
    for (Change change : changes) {
      if (change.version() > recordVersion) {
        appendEdits(edits, change.patch);
      }
    }
    return edits;
  }

  /** Adds {@code laterEdits} to {@code edits}, and drops all that precede a replaced body. */
  static void appendEdits(List<Edit> edits, List<Edit> laterEdits) {
    for (Edit edit : laterEdits) {
      // A deleted record has no version, so the edits before its deletion must not be repeated.
      boolean hasLongId = !edits.isEmpty() && edits.getFirst().hasLongId();
      if (edit.discardsBody()) {
        edits.clear();
      }
      edits.add(
          hasLongId && edit instanceof Edit.Replace(byte[] value, long writeTimeMs, _)
              ? new Edit.Replace(value, writeTimeMs, true)
              : edit);
    }
  }

  long version() {
    return result.version();
  }

  /** Returns whether the database must learn of this change, which it need not of an attachment. */
  boolean needsFlush() {
    return !patch.isEmpty() || !result.hasAttachment();
  }

  @Override
  public void encode(ByteWriter writer) {
    result.encodeStoredFields(writer.writeBytes(key.bytes()).writeList(patch, Edit::encode));
  }
}
