package io.twofold.document.store.index;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.JsonPointers;
import io.twofold.document.json.JsonTree;
import io.twofold.model.TableIndexes;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An index of a collection. A document has an entry only if each path leads through objects to a
 * scalar.
 */
public record DocumentIndex(int collectionId, TableIndexes.Index definition) {
  public byte[] getPrefix() {
    return EntryKeys.encodePrefix(collectionId, definition.id());
  }

  public List<String> getPaths() {
    return definition.columns();
  }

  /** Returns the longest JSON Pointer whose value determines a document's entry. */
  public String getReadPath() {
    String common = getPaths().getFirst();
    for (String path : getPaths()) {
      common = JsonPointers.findCommonPrefix(common, JsonPointers.cutBeforeIndex(path));
    }
    return common;
  }

  /** Returns whether the edit at a cursor may change an entry. */
  boolean isAffectedBy(EditCursor edit) {
    return isAffectedBy(edit.getPath(), edit.getType() == Edit.Type.APPEND);
  }

  /** An append needs an array, so it cannot replace a value below {@code editPath}. */
  public boolean isAffectedBy(String editPath, boolean isAppend) {
    for (String path : getPaths()) {
      // In MongoDB, an object with such a member may be one value, which any sibling changes.
      int wrapperEnd = path.indexOf("/$");
      String valuePath = wrapperEnd < 0 ? path : path.substring(0, wrapperEnd);
      if ((!isAppend && JsonPointers.isPrefix(editPath, valuePath))
          || JsonPointers.isPrefix(valuePath, editPath)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the entry of a document, or null if it has none. */
  public @Nullable ByteKey findEntry(ByteKey documentKey, JsonTree body) {
    return findEntry(documentKey, body, "");
  }

  /** {@code value} is at {@code valuePath}, which is a prefix of {@link #getReadPath}. */
  public @Nullable ByteKey findEntry(ByteKey documentKey, JsonTree value, String valuePath) {
    ByteWriter values = new ByteWriter();
    for (String path : getPaths()) {
      String innerPath = path.substring(valuePath.length());
      byte[] text = value.read(innerPath);
      if (text == null
          || hasArrayAncestor(value, innerPath)
          || !ScalarCodec.tryEncodeScalar(text, values)) {
        return null;
      }
    }
    return EntryKeys.toEntryKey(EntryKeys.toValueKey(getPrefix(), values), documentKey);
  }

  /** {@code path} must have a value, so only a token that is an index can have entered an array. */
  private static boolean hasArrayAncestor(JsonTree root, String path) {
    for (int end = path.length(), start; end > 0; end = start) {
      start = path.lastIndexOf('/', end - 1);
      if (JsonPointers.isIndex(path.substring(start + 1, end))
          && root.isArray(path.substring(0, start))) {
        return true;
      }
    }
    return false;
  }
}
