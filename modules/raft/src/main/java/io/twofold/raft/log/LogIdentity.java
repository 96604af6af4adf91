package io.twofold.raft.log;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The file that gives the log's format version, its node and its random id. */
final class LogIdentity {
  private static final String FILE_NAME = "identity";
  static final String PATH = Segment.DIRECTORY + "/" + FILE_NAME;

  /** All versions have the same frames, but each has records that earlier releases cannot apply. */
  private static final int FORMAT_VERSION = 4;

  private static final int CHECKED_SIZE = 16;

  private record Contents(int formatVersion, long logId) {}

  private LogIdentity() {}

  /** Returns whether a log exists that only release 0.1.0 has opened. */
  static boolean isLegacy(Disk disk, int nodeId) throws IOException {
    return exists(disk) && load(disk, nodeId).formatVersion == 1;
  }

  static long loadId(Disk disk, int nodeId) throws IOException {
    return load(disk, nodeId).logId;
  }

  /** Returns the id of the existing log, or creates the file with {@code newLogId}. */
  static long loadOrCreate(Disk disk, int nodeId, long newLogId) throws IOException {
    if (exists(disk) || !Segment.listSequences(disk).isEmpty()) {
      Contents stored = load(disk, nodeId);
      if (stored.formatVersion < FORMAT_VERSION) {
        store(disk, nodeId, stored.logId);
      }
      return stored.logId;
    }
    store(disk, nodeId, newLogId);
    return newLogId;
  }

  private static void store(Disk disk, int nodeId, long logId) throws IOException {
    ByteWriter writer = new ByteWriter();
    writer.writeInt(FORMAT_VERSION).writeInt(nodeId).writeLong(logId);
    writer.writeInt(Checksums.computeCrc(writer.array(), 0, CHECKED_SIZE));
    try (DiskFile file = disk.open(PATH + ".new")) {
      file.write(0, ByteBuffer.wrap(writer.toByteArray()));
      file.sync();
    }
    disk.rename(PATH + ".new", PATH);
    disk.syncDirectory(Segment.DIRECTORY);
  }

  private static boolean exists(Disk disk) throws IOException {
    return disk.list(Segment.DIRECTORY).contains(FILE_NAME);
  }

  private static Contents load(Disk disk, int nodeId) throws IOException {
    if (!exists(disk)) {
      throw new LogDamagedException(PATH + " is missing");
    }
    byte[] bytes = new byte[CHECKED_SIZE + Integer.BYTES];
    try (DiskFile file = disk.open(PATH)) {
      file.read(0, ByteBuffer.wrap(bytes));
    }
    ByteReader reader = new ByteReader(bytes);
    int formatVersion = reader.readInt();
    int storedNodeId = reader.readInt();
    long logId = reader.readLong();
    if (reader.readInt() != Checksums.computeCrc(bytes, 0, CHECKED_SIZE)) {
      throw new LogDamagedException(PATH + " fails its checksum");
    }
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "the log has format version " + formatVersion + ", expected at most " + FORMAT_VERSION);
    }
    if (storedNodeId != nodeId) {
      throw new IOException("the log belongs to node " + storedNodeId + ", not to node " + nodeId);
    }
    return new Contents(formatVersion, logId);
  }
}
