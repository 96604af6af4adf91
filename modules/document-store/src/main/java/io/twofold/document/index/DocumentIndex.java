package io.twofold.document.index;

import static java.util.Objects.requireNonNull;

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
  String getReadPath() {
    String common = getPaths().getFirst();
    for (String path : getPaths()) {
      common = JsonPointers.findCommonPrefix(common, JsonPointers.cutBeforeIndex(path));
    }
    return common;
  }

  /**
   * Returns whether a replacement or removal of the value at {@code editPath} may change an entry.
   */
  public boolean isAffectedBy(String editPath) {
    for (String path : getPaths()) {
      // In MongoDB, an object with such a member may be one value, which any sibling changes.
      int wrapperEnd = path.indexOf("/$");
      String valuePath = wrapperEnd < 0 ? path : path.substring(0, wrapperEnd);
      if (JsonPointers.isPrefix(editPath, valuePath)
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
  @Nullable ByteKey findEntry(ByteKey documentKey, JsonTree value, String valuePath) {
    ByteWriter values = new ByteWriter();
    for (String path : getPaths()) {
      byte[] scalar = readScalar(value, path.substring(valuePath.length()));
      if (scalar == null) {
        return null;
      }
      ScalarCodec.encodeScalar(scalar, values);
    }
    return EntryKeys.toEntryKey(EntryKeys.toValueKey(getPrefix(), values), documentKey);
  }

  private static byte @Nullable [] readScalar(JsonTree root, String path) {
    byte[] text = root.read(path);
    return text != null && ScalarCodec.isScalar(text) && !hasArrayAncestor(root, path)
        ? text
        : null;
  }

  /** {@code path} must have a value, so only a token that is an index can have entered an array. */
  private static boolean hasArrayAncestor(JsonTree root, String path) {
    for (int end = path.length(), start; end > 0; end = start) {
      start = path.lastIndexOf('/', end - 1);
      if (JsonPointers.isIndex(path.substring(start + 1, end))
          && requireNonNull(root.read(path.substring(0, start)))[0] == '[') {
        return true;
      }
    }
    return false;
  }
}
