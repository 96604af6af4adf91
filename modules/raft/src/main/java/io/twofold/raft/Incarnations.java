package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The highest known incarnation of each node's replica (R22). Immutable.
 *
 * <p>An incarnation lasts from one probed start to the next, through any restarts that a sync
 * marker covers. A replica whose number is below the known one has run on another disk since.
 *
 * <p>Every message carries its sender's numbers (R37), which rarely change. They are encoded once,
 * so a message costs its sender one copy and its receiver one comparison.
 */
final class Incarnations {
  static final long NONE = 0;
  static final Incarnations EMPTY = new Incarnations(Collections.emptySortedMap());

  private final SortedMap<Integer, Long> numbersByNode;
  private final byte[] encoding;

  private Incarnations(SortedMap<Integer, Long> numbersByNode) {
    this.numbersByNode = numbersByNode;
    ByteWriter writer = new ByteWriter().writeVarint(numbersByNode.size());
    numbersByNode.forEach((nodeId, number) -> writer.writeVarint(nodeId).writeLong(number));
    this.encoding = writer.toByteArray();
  }

  static Incarnations decode(ByteReader reader) {
    SortedMap<Integer, Long> numbers = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      numbers.put(reader.readVarintAsInt(), reader.readLong());
    }
    return new Incarnations(numbers);
  }

  /** Returns the instance {@code expected}, without allocating, if the input equals it. */
  static Incarnations decode(ByteReader reader, Incarnations expected) {
    int length = expected.encoding.length;
    int start = reader.position();
    if (reader.remaining() >= length
        && Arrays.equals(expected.encoding, 0, length, reader.array(), start, start + length)) {
      reader.skip(length);
      return expected;
    }
    return decode(reader);
  }

  void encode(ByteWriter writer) {
    writer.writeRaw(encoding);
  }

  long get(int nodeId) {
    return numbersByNode.getOrDefault(nodeId, NONE);
  }

  /** Returns a value that differs between any two sets of numbers, which are random. */
  long computeDigest() {
    return numbersByNode.values().stream().reduce(0L, (digest, number) -> 31 * digest + number);
  }

  /** Returns the nodes whose numbers are higher here than in {@code other}. */
  List<Integer> listNodesAbove(Incarnations other) {
    return numbersByNode.keySet().stream().filter(id -> get(id) > other.get(id)).toList();
  }

  Incarnations raise(int nodeId, long number) {
    SortedMap<Integer, Long> numbers = new TreeMap<>(numbersByNode);
    numbers.merge(nodeId, number, Math::max);
    return new Incarnations(numbers);
  }

  Incarnations merge(Incarnations other) {
    SortedMap<Integer, Long> numbers = new TreeMap<>(numbersByNode);
    other.numbersByNode.forEach((nodeId, number) -> numbers.merge(nodeId, number, Math::max));
    return new Incarnations(numbers);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Incarnations that && Arrays.equals(encoding, that.encoding);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoding);
  }
}
