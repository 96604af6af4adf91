package io.twofold.storage;

import java.io.IOException;
import java.util.function.Consumer;

/**
 * Records beside a database, for what can be derived from it again. They are not exported, may be
 * lost with a replacement, and do not change atomically with its state. For one thread.
 */
public interface SideLog {
  /** The size that no record exceeds. */
  int MAX_RECORD_BYTES = 1 << 20;

  void appendRecord(byte[] sideRecord) throws IOException;

  void sync() throws IOException;

  /** Passes on the records before the first torn or damaged one, and returns false after such. */
  boolean readRecords(Consumer<byte[]> visitor) throws IOException;

  void clear() throws IOException;
}
