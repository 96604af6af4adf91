package io.twofold.replication;

import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;

/**
 * The highest committed log position of each shard, and the highest catalog version, that one
 * shard's records may rest on (R39). Recording allocates nothing. Confined to one thread.
 *
 * <p>A position with index 0 stands for the first entry of its term. The stored value is a sequence
 * of chunks, which merge by their maxima, so a leader appends only what has changed:
 *
 * <pre>
 * chunk = format version, catalog version, count, count * (shard code, term, index)
 * </pre>
 */
public final class Dependencies implements Message {
  /** The keyspace, in every shard, of the single stored value. */
  public static final byte KEYSPACE = 0x21;

  private static final int FORMAT_VERSION = 1;

  private final BitSet changedShardCodes = new BitSet();

  /** The term and then the index of each shard code. */
  private long[] positions = new long[0];

  private long catalogVersion;
  private boolean hasChanged;

  /** Records that the shard with {@code shardCode} has committed {@code index} in {@code term}. */
  public void recordPosition(int shardCode, long term, long index) {
    if (tryRaisePosition(shardCode, term, index)) {
      changedShardCodes.set(shardCode);
      hasChanged = true;
    }
  }

  public void recordCatalogVersion(long version) {
    if (version > catalogVersion) {
      catalogVersion = version;
      hasChanged = true;
    }
  }

  public long getTerm(int shardCode) {
    return 2 * shardCode < positions.length ? positions[2 * shardCode] : 0;
  }

  public long getIndex(int shardCode) {
    return 2 * shardCode < positions.length ? positions[2 * shardCode + 1] : 0;
  }

  public long getCatalogVersion() {
    return catalogVersion;
  }

  /** Writes the position of one shard, for the receiver's {@link #readPosition}. */
  public ByteWriter writePosition(int shardCode, ByteWriter writer) {
    return writer.writeVarint(getTerm(shardCode)).writeVarint(getIndex(shardCode));
  }

  /** Records a position of {@link #writePosition}. */
  public void readPosition(int shardCode, ByteReader reader) {
    recordPosition(shardCode, reader.readVarint(), reader.readVarint());
  }

  /** Records everything in {@code chunks}, which is a stored value or from {@link #toBytes}. */
  public void mergeChunks(byte[] chunks) {
    readChunks(
        chunks,
        this::recordCatalogVersion,
        (position, shardCode) -> recordPosition(shardCode, position.term(), position.index()));
  }

  /** Passes on each position in {@code chunks} with its shard code, the superseded ones too. */
  public static void forEachPosition(byte[] chunks, ObjIntConsumer<LogPosition> consumer) {
    readChunks(chunks, _ -> {}, consumer);
  }

  /** Writes one chunk, which may have several positions for each shard code. */
  public static void encodePositions(
      Collection<Map.Entry<Integer, LogPosition>> positions, ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeVarint(0)
        .writeList(
            positions,
            (entry, output) -> entry.getValue().encode(output.writeVarint(entry.getKey())));
  }

  private static void readChunks(
      byte[] chunks,
      LongConsumer catalogVersionConsumer,
      ObjIntConsumer<LogPosition> positionConsumer) {
    ByteReader reader = new ByteReader(chunks);
    while (reader.hasRemaining()) {
      int formatVersion = reader.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new DecodingException(
            "a shard's dependencies have format version %d, expected %d"
                .formatted(formatVersion, FORMAT_VERSION));
      }
      catalogVersionConsumer.accept(reader.readVarint());
      for (int count = reader.readVarintAsInt(); count > 0; count--) {
        int shardCode = reader.readVarintAsInt();
        positionConsumer.accept(LogPosition.decode(reader), shardCode);
      }
    }
  }

  /** Writes one chunk with every position. */
  @Override
  public void encode(ByteWriter writer) {
    BitSet shardCodes = new BitSet();
    for (int code = 0; 2 * code < positions.length; code++) {
      shardCodes.set(code, getTerm(code) > 0);
    }
    encodeChunk(shardCodes, writer);
  }

  /** Raises a position without marking it as changed, and returns whether it was lower. */
  boolean tryRaisePosition(int shardCode, long term, long index) {
    if (2 * shardCode >= positions.length) {
      positions = Arrays.copyOf(positions, 4 * shardCode + 2);
    }
    long knownTerm = positions[2 * shardCode];
    if (term < knownTerm || (term == knownTerm && index <= positions[2 * shardCode + 1])) {
      return false;
    }
    positions[2 * shardCode] = term;
    positions[2 * shardCode + 1] = index;
    return true;
  }

  boolean hasChanged() {
    return hasChanged;
  }

  /** Writes one chunk with what has changed since the last call. */
  void takeChanges(ByteWriter writer) {
    encodeChunk(changedShardCodes, writer);
    changedShardCodes.clear();
    hasChanged = false;
  }

  private void encodeChunk(BitSet shardCodes, ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeVarint(catalogVersion)
        .writeVarint(shardCodes.cardinality());
    for (int code = shardCodes.nextSetBit(0); code >= 0; code = shardCodes.nextSetBit(code + 1)) {
      writePosition(code, writer.writeVarint(code));
    }
  }
}
