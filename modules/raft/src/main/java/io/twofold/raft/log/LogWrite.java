package io.twofold.raft.log;

import org.jspecify.annotations.Nullable;

/** A record on its way to the disk. The writer fills in where it went. */
final class LogWrite {
  final LogRecord logRecord;

  /** The group that waits for this write, if any. */
  final @Nullable SharedGroupLog group;

  /** The group's count of writes, this one included. */
  final long writeNumber;

  long position;
  int size;

  LogWrite(LogRecord logRecord, @Nullable SharedGroupLog group, long writeNumber) {
    this.logRecord = logRecord;
    this.group = group;
    this.writeNumber = writeNumber;
  }
}
