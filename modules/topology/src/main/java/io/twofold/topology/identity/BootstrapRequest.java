package io.twofold.topology.identity;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Disk;
import io.twofold.topology.ChecksummedFile;
import java.io.IOException;

/**
 * The operator's permission to found a cluster, once (R21). It is a file in the data directory of
 * the first node, so that a directory which is wiped or not mounted holds none. Every method
 * blocks.
 */
public final class BootstrapRequest {

  public static final long NO_DEADLINE = Long.MAX_VALUE;
  public static final String FILE_NAME = "founding-request";

  private final ChecksummedFile file;

  public BootstrapRequest(Disk disk) {
    file = new ChecksummedFile(disk, "", FILE_NAME);
  }

  /** Permits a founding until the Unix time {@code deadlineMs}. */
  public void write(long deadlineMs) throws IOException {
    file.write(writer -> writer.writeLong(deadlineMs));
  }

  /**
   * Like {@link #write}, but keeps a request with a later deadline. The caller has verified that
   * the directory is no copy, which is recorded and trusted until {@code deadlineMs}.
   */
  public void extendTo(long deadlineMs) throws IOException {
    ByteReader contents = file.read();
    long latestDeadlineMs =
        contents == null ? deadlineMs : Math.max(deadlineMs, contents.readLong());
    file.write(writer -> writer.writeLong(latestDeadlineMs).writeLong(deadlineMs));
  }

  /**
   * Returns whether {@link #extendTo} has been called with a deadline after {@code wallClockMs}.
   */
  boolean isOriginalAt(long wallClockMs) throws IOException {
    ByteReader contents = file.read();
    if (contents == null) {
      return false;
    }
    var _ = contents.readLong();
    return contents.hasRemaining() && wallClockMs < contents.readLong();
  }

  boolean isValidAt(long wallClockMs) throws IOException {
    ByteReader contents = file.read();
    return contents != null && wallClockMs < contents.readLong();
  }

  void delete() throws IOException {
    file.delete();
  }
}
