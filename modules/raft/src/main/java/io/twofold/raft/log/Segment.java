package io.twofold.raft.log;

import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One file of the log.
 *
 * @param capacity the pre-written size; a frame that does not fit extends the file
 */
record Segment(long sequence, DiskFile file, long capacity) {
  static final String DIRECTORY = Disk.LOG_DIRECTORY;
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{12})\\.wal");

  static Segment open(Disk disk, long sequence) throws IOException {
    DiskFile file = disk.openLog(formatPath(sequence));
    return new Segment(sequence, file, file.size());
  }

  static List<Long> listSequences(Disk disk) throws IOException {
    return disk.list(DIRECTORY).stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .map(matcher -> Long.parseLong(matcher.group(1)))
        .toList();
  }

  static String formatPath(long sequence) {
    return String.format(Locale.ROOT, "%s/%012d.wal", DIRECTORY, sequence);
  }

  String path() {
    return formatPath(sequence);
  }

  /** Returns {@code length} bytes, which are 0 beyond the end of the file. */
  byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.read(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }
}
