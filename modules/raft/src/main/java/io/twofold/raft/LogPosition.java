package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/** The term and index of an entry. A log that ends at a greater position is more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  public static LogPosition max(LogPosition first, LogPosition second) {
    return first.reaches(second) ? first : second;
  }

  public static LogPosition decode(ByteReader reader) {
    return new LogPosition(reader.readVarint(), reader.readVarint());
  }

  public void encode(ByteWriter writer) {
    writer.writeVarint(term).writeVarint(index);
  }

  public boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "index " + index + " of term " + term;
  }
}
