package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Lists with one result for each command of a request. A write's result is empty. */
public final class CommandResults {
  public static final byte[] EMPTY = {};

  /** The lists of short requests that only write, by size. */
  private static final List<List<byte[]>> EMPTY_LISTS =
      IntStream.range(0, 16).mapToObj(count -> Collections.nCopies(count, EMPTY)).toList();

  private CommandResults() {}

  /** Returns a list of {@code count} empty results, which is usually shared. */
  public static List<byte[]> listEmpty(int count) {
    return count < EMPTY_LISTS.size() ? EMPTY_LISTS.get(count) : Collections.nCopies(count, EMPTY);
  }

  public static ByteWriter encode(List<byte[]> results, ByteWriter writer) {
    writer.writeVarint(results.size());
    for (int index = 0; index < results.size(); index++) {
      writer.writeShared(results.get(index));
    }
    return writer;
  }

  public static List<byte[]> decode(ByteReader reader) {
    int count = reader.readVarintAsInt();
    List<byte[]> results = null;
    for (int index = 0; index < count; index++) {
      int length = reader.readVarintAsInt();
      if (results == null && length > 0) {
        results = new ArrayList<>(listEmpty(index));
      }
      if (results != null) {
        results.add(reader.readBytes(length));
      }
    }
    return results != null ? results : listEmpty(count);
  }

  public static long countBytes(List<byte[]> results) {
    long byteCount = 0;
    for (int index = 0; index < results.size(); index++) {
      byteCount += results.get(index).length;
    }
    return byteCount;
  }
}
