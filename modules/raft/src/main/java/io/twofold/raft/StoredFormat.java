package io.twofold.raft;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;

/** The version byte that begins each value that Raft stores. */
final class StoredFormat {
  private static final int VERSION = 4;

  private StoredFormat() {}

  static ByteWriter createWriter() {
    return new ByteWriter().writeByte(VERSION);
  }

  static ByteReader createReader(byte[] bytes, String valueName) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version < 1 || version > VERSION) {
      throw new DecodingException(
          valueName + " has format version " + version + ", expected 1 to " + VERSION);
    }
    return reader;
  }

  /** Returns whether a hard state ends with the fields of R22, which version 1 lacks. */
  static boolean hasIncarnations(byte[] bytes) {
    return bytes[0] >= 2;
  }

  /**
   * Returns whether a hard state ends with the location of its sync marker, which version 2 lacks.
   */
  static boolean hasSyncMarkerLocation(byte[] bytes) {
    return bytes[0] >= 3;
  }
}
