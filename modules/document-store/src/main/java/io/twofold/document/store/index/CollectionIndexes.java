package io.twofold.document.store.index;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.cold.ColdPointer;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Patch;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.TableIndexes;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a collection's indexes. Immutable. */
public final class CollectionIndexes {
  static final CollectionIndexes NONE = new CollectionIndexes(0, TableIndexes.NONE);

  private final List<DocumentIndex> indexes;
  private final int nextId;
  private final IndexUpdate emptyUpdate;

  public CollectionIndexes(int collectionId, TableIndexes definitions) {
    indexes =
        definitions.definitions().stream()
            .map(definition -> new DocumentIndex(collectionId, definition))
            .toList();
    nextId = definitions.nextId();
    emptyUpdate = new IndexUpdate(definitions.version(), List.of(), List.of());
  }

  public long getVersion() {
    return emptyUpdate.indexVersion();
  }

  /** Returns the update of a write that changes no entry. */
  public IndexUpdate getEmptyUpdate() {
    return emptyUpdate;
  }

  public List<DocumentIndex> getAll() {
    return indexes;
  }

  /** Returns the index that has {@code key}, or null if that was dropped or is not known yet. */
  public @Nullable DocumentIndex findIndex(byte[] key) {
    int indexId = EntryKeys.decodeIndexId(key);
    return indexes.stream()
        .filter(index -> index.definition().id() == indexId)
        .findAny()
        .orElse(null);
  }

  boolean isDropped(byte[] prefix) {
    return EntryKeys.decodeIndexId(prefix) < nextId && findIndex(prefix) == null;
  }

  /** Returns whether the remaining edits of {@code edits} may change an entry. */
  public boolean isAffectedBy(EditCursor edits) {
    while (edits.advance()) {
      for (int i = 0; i < indexes.size(); i++) {
        if (indexes.get(i).isAffectedBy(edits)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns how a patch changes the entries of a document, or throws {@link EditException}.
   *
   * @param oldText the stored body, or null if there is none
   */
  public IndexUpdate computeUpdate(
      ByteKey documentKey, byte @Nullable [] oldText, Patch patch, ValueMapping mapping) {
    JsonTree body = new JsonTree(oldText);
    return computeUpdate(documentKey, body, listEntries(documentKey, body), patch, mapping);
  }

  /** Needs no text, if {@code cold} has this version and {@code patch} discards the body. */
  public IndexUpdate computeColdUpdate(ByteKey documentKey, ColdBody cold, Patch patch) {
    List<ByteKey> oldKeys =
        cold.valueKeys().stream()
            .map(valueKey -> EntryKeys.toEntryKey(valueKey.bytes(), documentKey))
            .toList();
    return computeUpdate(documentKey, new JsonTree(null), oldKeys, patch, ValueMapping.VERBATIM);
  }

  /** Returns what the head of a document with {@code text} has once it is at {@code pointer}. */
  public ColdBody createColdBody(ByteKey documentKey, byte[] text, ColdPointer pointer) {
    List<ByteKey> valueKeys =
        listEntries(documentKey, new JsonTree(text)).stream()
            .map(entryKey -> new ByteKey(EntryKeys.getValueKey(entryKey.bytes())))
            .toList();
    return new ColdBody(pointer, getVersion(), valueKeys);
  }

  private IndexUpdate computeUpdate(
      ByteKey documentKey,
      JsonTree body,
      List<ByteKey> oldKeys,
      Patch patch,
      ValueMapping mapping) {
    patch.decodeEdits().forEach(body::apply);
    List<ByteKey> newKeys = listEntries(documentKey, normalizeBody(body, mapping));
    return new IndexUpdate(
        getVersion(),
        newKeys.stream().filter(key -> !oldKeys.contains(key)).toList(),
        oldKeys.stream().filter(key -> !newKeys.contains(key)).toList());
  }

  /** Returns an edited body as its store would read it back. */
  public static JsonTree normalizeBody(JsonTree body, ValueMapping mapping) {
    byte[] text = mapping.equals(ValueMapping.VERBATIM) ? null : body.read("");
    try {
      return text == null ? body : new JsonTree(mapping.normalize(text));
    } catch (EditException _) {
      // The store's validation rejects this write before the vote (R9).
      return body;
    }
  }

  private List<ByteKey> listEntries(ByteKey documentKey, JsonTree body) {
    return indexes.stream()
        .<ByteKey>flatMap(index -> Stream.ofNullable(index.findEntry(documentKey, body)))
        .toList();
  }
}
