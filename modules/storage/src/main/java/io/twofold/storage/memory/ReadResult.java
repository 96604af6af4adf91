package io.twofold.storage.memory;

/** The result of a read that may not use the disk. */
public enum ReadResult {
  PRESENT,
  ABSENT,
  UNKNOWN
}
