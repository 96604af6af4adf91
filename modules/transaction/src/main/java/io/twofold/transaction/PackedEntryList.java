package io.twofold.transaction;

import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Function;

/**
 * An immutable list that decodes an element from its stored entry at each access. It retains no
 * object for each entry, since that would take several times the size of a small one (R31).
 */
public final class PackedEntryList<T> extends AbstractList<T> implements RandomAccess {
  /** Each entry starts below this offset. The heap would round a page's array up to regions. */
  private static final int CHUNK_BYTES = 64 << 10;

  /** An entry with a longer value is retained as it is, so that it is never copied. */
  private static final int MAX_PACKED_VALUE_BYTES = 1 << 10;

  private final List<byte[]> chunks = new ArrayList<>(1);

  private final List<Entry> largeEntries = new ArrayList<>(0);

  /**
   * For each entry, its chunk's index times {@link #CHUNK_BYTES} plus its offset in that chunk, or
   * the complement of its index in {@link #largeEntries}.
   */
  private final int[] positions;

  private final Function<Entry, T> decoder;

  private PackedEntryList(List<Entry> entries, Function<Entry, T> decoder) {
    this.decoder = decoder;
    this.positions = new int[entries.size()];
    ByteWriter chunk = new ByteWriter();
    for (int index = 0; index < positions.length; index++) {
      Entry entry = entries.get(index);
      if (entry.value().length > MAX_PACKED_VALUE_BYTES) {
        positions[index] = ~largeEntries.size();
        largeEntries.add(entry);
      } else {
        positions[index] = chunks.size() * CHUNK_BYTES + chunk.size();
        chunk.writeBytes(entry.key()).writeBytes(entry.value());
      }
      if (chunk.size() >= CHUNK_BYTES || index == positions.length - 1) {
        chunks.add(chunk.toByteArray());
        chunk.truncate(0);
      }
    }
  }

  /** Returns the list of {@code decoder} applied to each of {@code entries}. */
  public static <T> List<T> packEntries(List<Entry> entries, Function<Entry, T> decoder) {
    return entries.isEmpty() ? List.of() : new PackedEntryList<>(entries, decoder);
  }

  @Override
  public T get(int index) {
    if (positions[index] < 0) {
      return decoder.apply(largeEntries.get(~positions[index]));
    }
    ByteReader reader = new ByteReader(chunks.get(positions[index] / CHUNK_BYTES));
    reader.skip(positions[index] % CHUNK_BYTES);
    return decoder.apply(new Entry(reader.readBytes(), reader.readBytes()));
  }

  @Override
  public int size() {
    return positions.length;
  }
}
