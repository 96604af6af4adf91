package io.twofold.document.store.index;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;

/**
 * The entries that one write of a document adds and removes. The store does not interpret them.
 *
 * @param indexVersion the {@link TableIndexes#version} of the collection by which they were
 *     computed
 */
public record IndexUpdate(long indexVersion, List<ByteKey> addedKeys, List<ByteKey> removedKeys)
    implements Message {
  /** That of a collection that has never had an index. */
  public static final IndexUpdate NONE = new IndexUpdate(0, List.of(), List.of());

  public static IndexUpdate decode(ByteReader reader) {
    return new IndexUpdate(reader.readVarint(), decodeKeys(reader), decodeKeys(reader));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(indexVersion)
        .writeList(addedKeys, (key, output) -> output.writeBytes(key.bytes()))
        .writeList(removedKeys, (key, output) -> output.writeBytes(key.bytes()));
  }

  public boolean hasKeys() {
    return !addedKeys.isEmpty() || !removedKeys.isEmpty();
  }

  public IndexUpdate selectAdditions() {
    return removedKeys.isEmpty() ? this : new IndexUpdate(indexVersion, addedKeys, List.of());
  }

  public IndexUpdate selectRemovals() {
    return removedKeys.isEmpty() ? NONE : new IndexUpdate(indexVersion, List.of(), removedKeys);
  }

  /** Returns the update that undoes {@link #selectAdditions}. */
  public IndexUpdate revertAdditions() {
    return addedKeys.isEmpty() ? NONE : new IndexUpdate(indexVersion, List.of(), addedKeys);
  }

  private static List<ByteKey> decodeKeys(ByteReader reader) {
    return reader.readList(input -> new ByteKey(input.readBytes()));
  }
}
