package io.twofold.runtime;

/** The result of a read that may not use the disk. */
public enum ReadResult {
  PRESENT,
  ABSENT,
  UNKNOWN
}
