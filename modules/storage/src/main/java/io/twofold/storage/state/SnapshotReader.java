package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint as an offer of its files, and then either {@link FileChunk}s or {@link
 * SnapshotChunk}s. Entries are slower and cannot resume, but hold no deleted data, so they fit
 * where the files do not. One call is outstanding at a time.
 */
public final class SnapshotReader {
  private final SharedCheckpoint checkpoint;
  private final DiskTasks diskTasks;
  private final int chunkBytes;
  private final FileSnapshotReader fileReader;
  private boolean isOffered;
  private boolean sendsFiles;

  /** The keys still to read. Owned by the worker during a call. */
  private KeyRange remaining = KeyRange.USER_KEYS;

  private int nextChunkIndex;
  private boolean exhausted;
  private boolean closed;

  SnapshotReader(
      SharedCheckpoint checkpoint,
      DiskTasks diskTasks,
      int chunkBytes,
      FileSnapshotReader fileReader) {
    this.fileReader = fileReader;
    this.chunkBytes = chunkBytes;
    this.checkpoint = checkpoint;
    this.diskTasks = diskTasks;
  }

  /** Returns that of a later checkpoint once the receiver has accepted the files. */
  public byte[] getMetadata() {
    return sendsFiles
        ? fileReader.getMetadata()
        : requireNonNull(checkpoint.getHeader().metadata());
  }

  /** Takes the {@link SnapshotInstaller#getResponse}, before the second chunk is read. */
  public void setResponse(byte[] response) {
    sendsFiles = fileReader.trySelectFiles(response);
    if (sendsFiles) {
      diskTasks.release(checkpoint);
    } else {
      fileReader.close();
    }
  }

  /** Reads the next chunk, or null after the last. No callback follows {@link #close}. */
  public void readChunk(Consumer<byte @Nullable []> callback) {
    if (!isOffered) {
      isOffered = true;
      fileReader.readOffer(callback);
    } else if (sendsFiles) {
      fileReader.readFragment(callback);
    } else {
      readEntries(callback);
    }
  }

  private void readEntries(Consumer<byte @Nullable []> callback) {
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
      fileReader.close();
      if (!sendsFiles) {
        diskTasks.release(checkpoint);
      }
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
