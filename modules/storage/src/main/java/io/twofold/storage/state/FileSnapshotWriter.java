package io.twofold.storage.state;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.EventLoop;
import io.twofold.storage.Database;
import io.twofold.storage.DiskFullException;
import io.twofold.storage.FileReplacement;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Writes the {@link FileChunk}s of a store's incoming snapshots. Its calls block. Thread-safe. */
final class FileSnapshotWriter {
  /** The files of an interrupted transfer are deleted after one to two such intervals. */
  private static final long RETENTION_INTERVAL_MS = 600_000;

  private final Database database;
  private final Counter receivedByteCounter;
  private volatile boolean hasRecentChunk = true;

  /** Whether the last files could not be installed, so that the next snapshot needs entries. */
  private volatile boolean declinesOffer;

  FileSnapshotWriter(Database database, StorageResources resources) {
    this.database = database;
    this.receivedByteCounter = resources.getMeters().counter("twofold.storage.received.file.bytes");
  }

  void startCleaner(EventLoop loop, DiskTasks diskTasks) {
    DiskTasks.Task<Boolean> cleaner =
        () -> {
          if (!hasRecentChunk) {
            database.deleteReceivedFiles();
          }
          hasRecentChunk = false;
          return true;
        };
    loop.schedule(
        RETENTION_INTERVAL_MS,
        () ->
            diskTasks.runIfOpen(
                () ->
                    diskTasks.writeTransfer(
                        cleaner,
                        _ -> startCleaner(loop, diskTasks),
                        () -> startCleaner(loop, diskTasks))));
  }

  /** Returns null to ask for entries. */
  @Nullable FileReplacement tryAcceptOffer(FileChunk.Offer offer, long maxGrowthBytes)
      throws IOException {
    if (declinesOffer || offer.files().isEmpty()) {
      declinesOffer = false;
      database.deleteReceivedFiles();
      return null;
    }
    return database.tryBeginFileReplacement(offer.files(), maxGrowthBytes);
  }

  static byte[] encodeResponse(FileChunk.Offer offer, FileReplacement replacement) {
    BitSet response = replacement.getMissingFiles();
    response.set(offer.files().size());
    return response.toByteArray();
  }

  boolean tryWrite(FileReplacement replacement, FileChunk.Fragment fragment) throws IOException {
    hasRecentChunk = true;
    receivedByteCounter.increment(fragment.bytes().length());
    try {
      return replacement.tryWrite(fragment.fileIndex(), fragment.offset(), fragment.bytes());
    } catch (DiskFullException e) {
      deleteFiles(replacement);
      throw e;
    }
  }

  /** Installs the files if they hold the checkpoint with {@code metadata}. */
  boolean tryCommit(FileReplacement replacement, byte[] metadata) throws IOException {
    boolean isCommitted = false;
    try {
      isCommitted =
          replacement.tryCommit(
              checkpoint -> Arrays.equals(CheckpointHeader.read(checkpoint).metadata(), metadata));
      return isCommitted;
    } finally {
      declinesOffer = !isCommitted;
      if (!isCommitted) {
        deleteFiles(replacement);
      }
    }
  }

  private void deleteFiles(FileReplacement replacement) throws IOException {
    replacement.close();
    database.deleteReceivedFiles();
  }
}
