package io.twofold.storage.state;

import io.twofold.runtime.Invariants;
import io.twofold.storage.Database;
import io.twofold.storage.KeyValue;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a replacement for a store's state from a {@link SnapshotReader}'s chunks. One call is
 * outstanding at a time. The old state stays intact until {@link #finish} succeeds.
 *
 * <p>A chunk that finds the disk full cannot be repeated, because its file is incomplete. The
 * installer then frees its files and never calls back, so the transfer times out and starts again.
 */
public final class SnapshotInstaller {
  private final Database database;
  private final long maxGrowthBytes;
  private final DiskTasks diskTasks;
  private final BiConsumer<SharedCheckpoint, List<byte[]>> onReplaced;
  private boolean busy;
  private boolean ended;

  // Owned by the worker during a call.
  private @Nullable HeaderWriter writer;
  private int nextChunkIndex;

  /** Known once the last chunk is written. */
  private @Nullable BitSet transientKeyspaces;

  private record InstalledState(SharedCheckpoint checkpoint, List<byte[]> transientKeys) {}

  SnapshotInstaller(
      Database database,
      long maxGrowthBytes,
      DiskTasks diskTasks,
      BiConsumer<SharedCheckpoint, List<byte[]>> onReplaced) {
    this.database = database;
    this.maxGrowthBytes = maxGrowthBytes;
    this.diskTasks = diskTasks;
    this.onReplaced = onReplaced;
  }

  public void writeChunk(byte[] chunk, Runnable onWritten) {
    beginCall();
    diskTasks.writeTransfer(
        () -> writeEntries(SnapshotChunk.decode(chunk)),
        _ -> {
          endCall();
          if (!ended) {
            onWritten.run();
          }
        },
        () -> {
          endCall();
          abort();
        });
  }

  /** Replaces the state, atomically and durably. It can no longer be aborted. */
  public void finish(byte[] metadata, Runnable onInstalled, Runnable onDiskFull) {
    beginCall();
    ended = true;
    diskTasks.writeTransfer(
        () -> commitReplacement(metadata),
        installed -> {
          endCall();
          onReplaced.accept(installed.checkpoint(), installed.transientKeys());
          onInstalled.run();
        },
        () -> {
          endCall();
          onDiskFull.run();
        });
  }

  public void abort() {
    ended = true;
    closeWriterIfEnded();
  }

  private void beginCall() {
    Invariants.check(
        !busy && !ended, "a snapshot installer takes one call at a time until it ends");
    busy = true;
  }

  private void endCall() {
    busy = false;
    closeWriterIfEnded();
  }

  private void closeWriterIfEnded() {
    if (ended && !busy && writer != null) {
      diskTasks.cleanUp(writer::close);
      writer = null;
    }
  }

  private SnapshotChunk writeEntries(SnapshotChunk chunk) throws IOException {
    if (chunk.index() != nextChunkIndex) {
      throw new IOException("expected snapshot chunk " + nextChunkIndex + ", got " + chunk.index());
    }
    if (writer == null) {
      writer = new HeaderWriter(database.beginReplacement(maxGrowthBytes), CheckpointHeader.EMPTY);
    }
    for (KeyValue entry : chunk.entries()) {
      writer.put(entry.key(), entry.value());
    }
    nextChunkIndex++;
    transientKeyspaces = chunk.isLast() ? chunk.transientKeyspaces() : null;
    return chunk;
  }

  private InstalledState commitReplacement(byte[] metadata) throws IOException {
    if (writer == null || transientKeyspaces == null) {
      throw new IOException("snapshot is incomplete after " + nextChunkIndex + " chunks");
    }
    writer.writeHeader(metadata, transientKeyspaces);
    writer.commit();
    SharedCheckpoint checkpoint = SharedCheckpoint.open(database);
    return new InstalledState(checkpoint, checkpoint.loadTransientKeys());
  }
}
