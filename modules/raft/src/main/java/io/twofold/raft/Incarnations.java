package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The highest known incarnation of each node's replica (R22). Immutable.
 *
 * <p>An incarnation lasts from one probed start to the next, through any restarts that a sync
 * marker covers. A replica whose number is below the known one has run on another disk since.
 */
record Incarnations(SortedMap<Integer, Long> numbersByNode) {
  static final long NONE = 0;
  static final Incarnations EMPTY = new Incarnations(Collections.emptySortedMap());

  static Incarnations decode(ByteReader reader) {
    SortedMap<Integer, Long> numbers = new TreeMap<>();
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      numbers.put(reader.readVarintAsInt(), reader.readLong());
    }
    return new Incarnations(numbers);
  }

  void encode(ByteWriter writer) {
    writer.writeVarint(numbersByNode.size());
    numbersByNode.forEach((nodeId, number) -> writer.writeVarint(nodeId).writeLong(number));
  }

  long get(int nodeId) {
    return numbersByNode.getOrDefault(nodeId, NONE);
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
}
