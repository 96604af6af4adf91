package io.twofold.replication;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.state.LeaderState;
import org.jspecify.annotations.Nullable;

/**
 * Adds a leader's changed {@link Dependencies} to each of its batches, with one write. A change
 * starts no batch, because only later writes can rest on it (R39).
 */
final class DependencyWriter {
  /** The appended bytes after which the stored value is rewritten as one chunk. */
  private static final InternalLimit MAX_APPENDED_BYTES =
      new InternalLimit("appended_dependency_bytes", 16 << 10, 32);

  private static final byte[] KEY = {Dependencies.KEYSPACE};

  final Dependencies dependencies = new Dependencies();

  private final LeaderState state;
  private final EventLoop loop;
  private final ByteSlice key = ByteSlice.of(KEY);
  private final ByteSlice value = new ByteSlice();
  private final ByteWriter buffer = new ByteWriter();
  private long appendedBytes;
  private boolean hasRequestedStoredValue;

  /** Whether {@link #dependencies} includes what earlier leaders stored, and so may replace it. */
  private boolean hasMergedStoredValue;

  DependencyWriter(LeaderState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
    state.excludeFromCache(Dependencies.KEYSPACE);
  }

  /** Writes to the open batch. */
  void writeChanges() {
    if (!dependencies.hasChanged()) {
      return;
    }
    buffer.truncate(0);
    dependencies.takeChanges(buffer);
    if (hasMergedStoredValue && appendedBytes > loop.getLimit(MAX_APPENDED_BYTES)) {
      appendedBytes = 0;
      state.put(key, ByteSlice.of(dependencies.toBytes()));
    } else {
      appendedBytes += buffer.size();
      state.append(key, value.wrap(buffer));
    }
    if (!hasRequestedStoredValue) {
      hasRequestedStoredValue = true;
      loop.execute(() -> state.get(KEY, this::mergeStoredValue));
    }
  }

  private void mergeStoredValue(byte @Nullable [] stored) {
    dependencies.mergeChunks(requireNonNull(stored));
    appendedBytes = stored.length;
    hasMergedStoredValue = true;
  }
}
