package io.twofold.document.store.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Limits;
import io.twofold.replication.index.IndexKeyspaces;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The keys of document indexes.
 *
 * <p>An index's <em>prefix</em> is {@link DocumentFormat#INDEX_KEYSPACE}, the collection id and the
 * index id. A <em>value key</em> adds a value of {@link ScalarCodec} for each path, a zero byte,
 * and whether a value is null. An <em>entry key</em> adds the document's name. So it names its
 * document without the index's definition.
 */
public final class EntryKeys {
  public static final IndexKeyspaces KEYSPACES =
      new IndexKeyspaces(
          DocumentFormat.INDEX_KEYSPACE,
          DocumentFormat.INDEX_STATE_KEYSPACE,
          EntryKeys::toPrefix,
          EntryKeys::getPrefixEnd);

  private static final byte VALUES_END = 0;

  private EntryKeys() {}

  public static boolean isEntryKey(byte[] recordKey) {
    return recordKey[0] == DocumentFormat.INDEX_KEYSPACE;
  }

  static byte[] encodePrefix(int collectionId, int indexId) {
    return new ByteWriter(8)
        .writeByte(DocumentFormat.INDEX_KEYSPACE)
        .writeVarint(collectionId)
        .writeVarint(indexId)
        .toByteArray();
  }

  public static int decodeCollectionId(byte[] key) {
    return skipIds(key, 0).readVarintAsInt();
  }

  /** Returns the lowest document key in the collection of {@code key}'s index. */
  public static ByteKey toCollectionKey(ByteKey key) {
    return DocumentKeys.encode(decodeCollectionId(key.bytes()), "");
  }

  static int decodeIndexId(byte[] key) {
    return skipIds(key, 1).readVarintAsInt();
  }

  /** Returns the prefix of the index that an entry, a value key or a state belongs to. */
  public static byte[] toPrefix(byte[] key) {
    return encodePrefix(decodeCollectionId(key), decodeIndexId(key));
  }

  /** Returns a key above all entries that start with {@code key}, which ends between two parts. */
  public static byte[] getPrefixEnd(byte[] key) {
    return new ByteWriter(key.length + 1).writeRaw(key).writeByte(0xFF).toByteArray();
  }

  /**
   * Returns the value key of the encoded {@code values}. Past {@link Limits#MAX_INDEXED_BYTES} a
   * digest replaces their end, so equality and all comparisons with shorter values stay exact.
   */
  public static byte[] toValueKey(byte[] prefix, ByteWriter values) {
    int length = Math.min(values.size(), Limits.MAX_INDEXED_BYTES);
    ByteWriter key = new ByteWriter().writeRaw(prefix).writeRaw(values.array(), 0, length);
    if (length < values.size()) {
      key.writeRaw(computeDigest(values).getBytes(UTF_8));
    }
    return key.writeByte(VALUES_END).writeBoolean(ScalarCodec.containsNull(values)).toByteArray();
  }

  /** Returns whether a range has exactly the entries of one value key. */
  static boolean isValueRange(byte[] fromKey, byte[] toKey) {
    return Arrays.equals(toKey, getPrefixEnd(fromKey))
        && fromKey.length > toPrefix(fromKey).length + 2
        && fromKey[fromKey.length - 2] == VALUES_END;
  }

  public static boolean hasNullValue(byte[] valueKey) {
    return valueKey[valueKey.length - 1] != 0;
  }

  public static ByteKey toEntryKey(byte[] valueKey, ByteKey documentKey) {
    ByteReader name = new ByteReader(documentKey.bytes());
    name.readVarint();
    return new ByteKey(
        new ByteWriter(valueKey.length + name.remaining())
            .writeRaw(valueKey)
            .writeRaw(name.array(), name.position(), name.remaining())
            .toByteArray());
  }

  /** Returns the value key with which {@code key}, an entry key or a value key, starts. */
  public static byte[] getValueKey(byte[] key) {
    return Arrays.copyOf(key, findNameOffset(key));
  }

  public static ByteKey toDocumentKey(byte[] entryKey) {
    int offset = findNameOffset(entryKey);
    ByteWriter key = new ByteWriter();
    DocumentKeys.encode(
        decodeCollectionId(entryKey), entryKey, offset, entryKey.length - offset, key);
    return new ByteKey(key.toByteArray());
  }

  private static int findNameOffset(byte[] key) {
    int offset = skipIds(key, 2).position();
    while (key[offset] != VALUES_END) {
      offset++;
    }
    return offset + 2;
  }

  /** Returns a reader of what follows the keyspace and the first {@code idCount} ids. */
  private static ByteReader skipIds(byte[] key, int idCount) {
    ByteReader reader = new ByteReader(key);
    reader.skip(1);
    for (int count = 0; count < idCount; count++) {
      reader.readVarint();
    }
    return reader;
  }

  private static String computeDigest(ByteWriter values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(values.array(), 0, values.size());
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
