package io.twofold.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The process's standard output. It records the write error that {@link PrintStream} discards. */
final class StandardOutput extends OutputStream {
  private static final int FILE_TYPE_MASK = 0170000;
  private static final Set<Integer> PIPE_AND_SOCKET_TYPES = Set.of(0010000, 0140000);

  private final OutputStream descriptor = new FileOutputStream(FileDescriptor.out);
  private volatile @Nullable IOException failure;

  private StandardOutput() {}

  /** Replaces {@code System#out}. */
  static StandardOutput install() {
    StandardOutput output = new StandardOutput();
    System.setOut(new PrintStream(output, true, System.out.charset()));
    return output;
  }

  /** Returns the error of a failed write. EPIPE is none, since the reader chose to stop. */
  Optional<IOException> findFailure() {
    return Optional.ofNullable(failure);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      descriptor.write(bytes, offset, length);
    } catch (IOException e) {
      if (!isPipeOrSocket()) {
        failure = e;
      }
      throw e;
    }
  }

  /** Java exposes no errno, but a write to these fails only once the reader has closed its end. */
  private static boolean isPipeOrSocket() {
    try {
      int mode = (Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      return PIPE_AND_SOCKET_TYPES.contains(mode & FILE_TYPE_MASK);
    } catch (IOException _) {
      // The descriptor is closed.
      return false;
    }
  }
}
