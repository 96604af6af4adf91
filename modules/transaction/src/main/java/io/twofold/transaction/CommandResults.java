package io.twofold.transaction;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Lists with one result for each command of a request. A write's result is empty. */
public final class CommandResults {
  public static final byte[] EMPTY = {};

  /** The most common list. Since it is shared, it is in the CPU cache when a vote is sent. */
  private static final List<byte[]> ONE_EMPTY = List.of(EMPTY);

  private CommandResults() {}

  /** Returns {@code results}, or an equal list that is cheaper to keep. */
  static List<byte[]> intern(List<byte[]> results) {
    return results.size() == 1 && results.getFirst().length == 0 ? ONE_EMPTY : results;
  }

  public static ByteWriter encode(List<byte[]> results, ByteWriter writer) {
    writer.writeVarint(results.size());
    for (int index = 0; index < results.size(); index++) {
      writer.writeBytes(results.get(index));
    }
    return writer;
  }

  public static List<byte[]> decode(ByteReader reader) {
    int count = reader.readVarintAsInt();
    if (count == 1) {
      int length = reader.readVarintAsInt();
      return length == 0 ? ONE_EMPTY : List.of(reader.readRaw(length));
    }
    List<byte[]> results = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      results.add(reader.readBytes());
    }
    return results;
  }

  public static long countBytes(List<byte[]> results) {
    long byteCount = 0;
    for (int index = 0; index < results.size(); index++) {
      byteCount += results.get(index).length;
    }
    return byteCount;
  }
}
