package io.twofold.storage;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable state of a {@link Database}. Thread-safe. Damaged data throws. */
public interface Checkpoint extends AutoCloseable {
  /** Returns the value, or null, of each of {@code keys}. */
  List<byte @Nullable []> getAll(List<byte[]> keys) throws IOException;

  /**
   * Returns the first entries of a range, stopping after {@code maxCount} entries or once they
   * exceed {@code maxBytes}.
   */
  Page scan(KeyRange range, ScanOrder order, int maxCount, int maxBytes) throws IOException;

  default Page scan(KeyRange range, int maxCount, int maxBytes) throws IOException {
    return scan(range, ScanOrder.ASCENDING, maxCount, maxBytes);
  }

  @Override
  void close();
}
