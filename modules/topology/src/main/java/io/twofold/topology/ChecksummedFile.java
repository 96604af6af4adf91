package io.twofold.topology;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A small file that is replaced atomically and ends with its CRC. Every method blocks. */
public record ChecksummedFile(Disk disk, String directory, String name) {
  public boolean exists() throws IOException {
    return disk.list(directory).contains(name);
  }

  /** Returns the contents, or null if the file is absent or fails its checksum. */
  public @Nullable ByteReader read() throws IOException {
    if (!exists()) {
      return null;
    }
    try (DiskFile file = disk.open(getPath())) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, contents);
      int length = contents.capacity() - Integer.BYTES;
      boolean isIntact =
          length >= 0
              && contents.getInt(length) == Checksums.computeCrc(contents.array(), 0, length);
      return isIntact ? new ByteReader(contents.array(), 0, length) : null;
    }
  }

  public void write(Message message) throws IOException {
    ByteWriter contents = new ByteWriter();
    message.encode(contents);
    contents.writeInt(Checksums.computeCrc(contents.array(), 0, contents.size()));
    String temporaryPath = getPath() + ".new";
    if (disk.list(directory).contains(name + ".new")) {
      disk.delete(temporaryPath);
    }
    try (DiskFile file = disk.open(temporaryPath)) {
      file.write(0, ByteBuffer.wrap(contents.array(), 0, contents.size()));
      file.sync();
    }
    disk.rename(temporaryPath, getPath());
    disk.syncDirectory(directory);
  }

  public void delete() throws IOException {
    if (exists()) {
      disk.delete(getPath());
      disk.syncDirectory(directory);
    }
  }

  public String getPath() {
    return directory.isEmpty() ? name : directory + "/" + name;
  }
}
