package io.twofold.document.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;

/** Document keys: the collection's id as a varint, then the key within the collection as UTF-8. */
public final class DocumentKeys {
  /** A lower bound of all keys. */
  public static final ByteKey MIN_KEY = new ByteKey(new byte[0]);

  private DocumentKeys() {}

  /** Encodes a key. The keys of a collection are contiguous, and an empty name is the lowest. */
  public static ByteKey encode(int collectionId, String name) {
    byte[] nameBytes = name.getBytes(UTF_8);
    ByteWriter writer = new ByteWriter(nameBytes.length + 10);
    encode(collectionId, nameBytes, 0, nameBytes.length, writer);
    return new ByteKey(writer.toByteArray());
  }

  public static void encode(
      int collectionId, byte[] name, int offset, int length, ByteWriter writer) {
    writer.writeVarint(collectionId).writeRaw(name, offset, length);
  }

  public static int getCollectionId(ByteKey key) {
    return new ByteReader(key.bytes()).readVarintAsInt();
  }

  public static String getName(ByteKey key) {
    ByteReader reader = new ByteReader(key.bytes());
    reader.readVarint();
    return new String(reader.array(), reader.position(), reader.remaining(), UTF_8);
  }

  /** Names a document in an error message. */
  public static String describeDocument(ByteKey key, String collectionName) {
    return "document '" + getName(key) + "' of collection " + collectionName;
  }

  /** Returns the lowest key above {@code key}, from which a scan continues. */
  public static ByteKey getSuccessor(ByteKey key) {
    return new ByteKey(Arrays.copyOf(key.bytes(), key.bytes().length + 1));
  }

  /** Returns a key above all keys of {@code key}'s collection and below those of the next one. */
  public static ByteKey getCollectionEnd(ByteKey key) {
    // No UTF-8 sequence contains 0xFF.
    return new ByteKey(
        new ByteWriter().writeVarint(getCollectionId(key)).writeByte(0xFF).toByteArray());
  }

  public static ShardId locate(ByteWriter key, ShardMap shardMap) {
    return shardMap.locateKey(Role.DOCUMENT, key.array(), 0, key.size());
  }

  public static ShardId locate(ByteKey key, ShardMap shardMap) {
    return shardMap.locateKey(Role.DOCUMENT, key.bytes(), 0, key.bytes().length);
  }
}
