package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A checkpoint as encoded {@link SnapshotChunk}s. One call is outstanding at a time. */
public final class SnapshotReader {
  private final SharedCheckpoint checkpoint;
  private final DiskTasks diskTasks;
  private final int chunkBytes;

  /** The keys still to read. Owned by the worker during a call. */
  private KeyRange remaining = KeyRange.USER_KEYS;

  private int nextChunkIndex;
  private boolean exhausted;
  private boolean closed;

  SnapshotReader(SharedCheckpoint checkpoint, DiskTasks diskTasks, int chunkBytes) {
    this.chunkBytes = chunkBytes;
    this.checkpoint = checkpoint;
    this.diskTasks = diskTasks;
  }

  public byte[] getMetadata() {
    return requireNonNull(checkpoint.getHeader().metadata());
  }

  /** Reads the next chunk, or null after the last. No callback follows {@link #close}. */
  public void readChunk(Consumer<byte @Nullable []> callback) {
    diskTasks.readTransfer(
        checkpoint,
        () -> exhausted ? Optional.<byte[]>empty() : Optional.of(encodeNextChunk()),
        chunk -> {
          if (!closed) {
            callback.accept(chunk.orElse(null));
          }
        });
  }

  public void close() {
    if (!closed) {
      closed = true;
      diskTasks.release(checkpoint);
    }
  }

  private byte[] encodeNextChunk() throws IOException {
    Page page = checkpoint.getData().scan(remaining, Integer.MAX_VALUE, chunkBytes);
    exhausted = !page.isFull();
    if (!exhausted) {
      remaining = remaining.startAfter(page.getLastKey());
    }
    return new SnapshotChunk(
            nextChunkIndex++,
            exhausted,
            checkpoint.getHeader().transientKeyspaces(),
            page.getEntries())
        .encode();
  }
}
