package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The format of a record with the outcomes of many ids of one millisecond (R210). Its key is the
 * time prefix that those outcomes' own keys would share, so it expires with them. Its value is a
 * concatenation, in the order of the decisions, of:
 *
 * <pre>
 * length | the key after its time prefix | length | outcome
 * </pre>
 */
public final class OutcomeBlock {
  private static final int KEY_BYTES = CoordinatorKeys.TIME_PREFIX_BYTES;

  private OutcomeBlock() {}

  public static boolean isBlockKey(byte[] key) {
    return key.length == KEY_BYTES && key[0] == CoordinatorKeys.TIMED_OUTCOME;
  }

  static void appendOutcome(byte[] key, ByteWriter outcome, ByteWriter block) {
    int suffixLength = key.length - KEY_BYTES;
    block.writeVarint(suffixLength).writeRaw(key, KEY_BYTES, suffixLength).writeBytes(outcome);
  }

  /** Returns the encoded outcome of {@code key}, or null. */
  static byte @Nullable [] findOutcome(byte[] block, byte[] key) {
    ByteReader reader = new ByteReader(block);
    while (reader.hasRemaining()) {
      int suffixLength = reader.readVarintAsInt();
      int offset = reader.skip(suffixLength);
      if (Arrays.equals(block, offset, offset + suffixLength, key, KEY_BYTES, key.length)) {
        return reader.readBytes();
      }
      reader.skip(reader.readVarintAsInt());
    }
    return null;
  }

  /** Returns the outcomes in a record, which may be a block, as records of their own. */
  static List<ReplicatedStore.Entry> expandRecord(ReplicatedStore.Entry record) {
    if (!isBlockKey(record.key())) {
      return List.of(record);
    }
    List<ReplicatedStore.Entry> outcomes = new ArrayList<>();
    ByteReader reader = new ByteReader(record.value());
    ByteSlice suffix = new ByteSlice();
    while (reader.hasRemaining()) {
      reader.readBytes(suffix);
      byte[] key = Arrays.copyOf(record.key(), KEY_BYTES + suffix.length());
      System.arraycopy(suffix.array(), suffix.offset(), key, KEY_BYTES, suffix.length());
      outcomes.add(new ReplicatedStore.Entry(key, reader.readBytes()));
    }
    return outcomes;
  }
}
