package io.twofold.storage.state;

import io.twofold.runtime.Invariants;
import io.twofold.storage.Database;
import io.twofold.storage.FileReplacement;
import io.twofold.storage.KeyValue;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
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
  private final FileSnapshotWriter fileWriter;
  private boolean busy;
  private boolean ended;

  // Owned by the worker during a call.
  private @Nullable HeaderWriter writer;
  private int nextChunkIndex;
  private @Nullable FileReplacement replacement;
  private byte[] response = {};

  /** Known once the last chunk is written. */
  private @Nullable BitSet transientKeyspaces;

  private record InstalledState(SharedCheckpoint checkpoint, List<byte[]> transientKeys) {}

  SnapshotInstaller(
      Database database,
      long maxGrowthBytes,
      DiskTasks diskTasks,
      FileSnapshotWriter fileWriter,
      BiConsumer<SharedCheckpoint, List<byte[]>> onReplaced) {
    this.database = database;
    this.maxGrowthBytes = maxGrowthBytes;
    this.diskTasks = diskTasks;
    this.fileWriter = fileWriter;
    this.onReplaced = onReplaced;
  }

  /** Returns the answer to the first chunk, once that is written. */
  public byte[] getResponse() {
    return response;
  }

  public void writeChunk(byte[] chunk, Runnable onWritten) {
    beginCall();
    diskTasks.writeTransfer(
        () -> tryWriteChunk(chunk),
        isWritten -> {
          ended |= !isWritten;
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
  public void finish(byte[] metadata, Runnable onInstalled, Runnable onFailed) {
    beginCall();
    ended = true;
    diskTasks.writeTransfer(
        () ->
            tryCommit(metadata)
                ? Optional.of(openInstalledState(metadata))
                : Optional.<InstalledState>empty(),
        installed -> {
          endCall();
          installed.ifPresentOrElse(
              state -> {
                onReplaced.accept(state.checkpoint(), state.transientKeys());
                onInstalled.run();
              },
              onFailed);
        },
        () -> {
          endCall();
          onFailed.run();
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
    if (ended && !busy && replacement != null) {
      diskTasks.cleanUp(replacement::close);
      replacement = null;
    }
    if (ended && !busy && writer != null) {
      diskTasks.cleanUp(writer::close);
      writer = null;
    }
  }

  /** The chunks may follow the response that an installer gave before a restart of this replica. */
  private boolean tryWriteChunk(byte[] encoded) throws IOException {
    if (!FileChunk.matchesFormat(encoded)) {
      if (replacement != null) {
        replacement.close();
        replacement = null;
        database.deleteReceivedFiles();
      }
      writeEntries(SnapshotChunk.decode(encoded));
      return true;
    }
    return switch (FileChunk.decode(encoded)) {
      case FileChunk.Offer offer -> {
        replacement = fileWriter.tryAcceptOffer(offer, maxGrowthBytes);
        if (replacement != null) {
          response = FileSnapshotWriter.encodeResponse(offer, replacement);
        }
        yield true;
      }
      case FileChunk.Fragment fragment ->
          replacement != null && fileWriter.tryWrite(replacement, fragment);
    };
  }

  private void writeEntries(SnapshotChunk chunk) throws IOException {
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
  }

  private boolean tryCommit(byte[] metadata) throws IOException {
    if (writer == null) {
      return replacement != null && fileWriter.tryCommit(replacement, metadata);
    }
    if (transientKeyspaces == null) {
      throw new IOException("snapshot is incomplete after " + nextChunkIndex + " chunks");
    }
    writer.writeHeader(metadata, transientKeyspaces);
    writer.commit();
    return true;
  }

  private InstalledState openInstalledState(byte[] metadata) throws IOException {
    SharedCheckpoint checkpoint = SharedCheckpoint.open(database);
    Invariants.check(
        Arrays.equals(checkpoint.getHeader().metadata(), metadata),
        "an installed snapshot has the metadata of its last chunk");
    return new InstalledState(checkpoint, checkpoint.loadTransientKeys());
  }
}
