package io.twofold.storage;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorted key-value data that changes only by whole checkpoints. Thread-safe, with one writer at a
 * time.
 */
public interface Database extends AutoCloseable {
  /** Opens the newest committed state. Later commits do not change what it returns. */
  Checkpoint openCheckpoint() throws IOException;

  /**
   * Begins a change of the current state.
   *
   * @param deletedRanges deleted before the writer's records apply. Unlike those, the deletions can
   *     survive a failed or interrupted commit. That is harmless to a caller that replays its log
   *     before it reads, because the replay deletes the same ranges again.
   * @param mayDropFiles whether the space of those ranges may be freed at once, which also changes
   *     what checkpoints that are already open return for them
   */
  CheckpointWriter beginUpdate(List<KeyRange> deletedRanges, boolean mayDropFiles)
      throws IOException;

  /**
   * Begins a state that will hold the writer's records and nothing else.
   *
   * @param maxGrowthBytes the writer throws {@link DiskFullException} once it exceeds the size of
   *     the current state by more than this. At 0 it uses the engine's compaction workspace, so
   *     this call throws that while another database does.
   */
  CheckpointWriter beginReplacement(long maxGrowthBytes) throws IOException;

  /**
   * Ends any earlier file replacement, and deletes its files unless {@code files} has their
   * identities. Returns null, and deletes all, if the missing files exceed {@code maxGrowthBytes}.
   */
  @Nullable FileReplacement tryBeginFileReplacement(
      List<DatabaseExport.ExportedFile> files, long maxGrowthBytes) throws IOException;

  /** Deletes the files of an interrupted {@link FileReplacement}, unless another one is open. */
  void deleteReceivedFiles() throws IOException;

  /**
   * Hints whether the database serves reads, which need more frequent compactions. Does not block.
   */
  default void setServesReads(boolean servesReads) {}

  /** Returns the side log of the current state. */
  SideLog openSideLog();

  /** Returns the files of the newest committed state. The caller closes them. */
  DatabaseExport exportFiles() throws IOException;

  /**
   * Copies the newest committed state of {@code source}, a database of the same engine. The mirror
   * outlasts a reopening, but not the next mirror or a replacement.
   *
   * @throws IOException also if {@code id} does not exceed that of the last mirror
   */
  Mirror createMirror(long id, Database source) throws IOException;

  @Nullable Mirror findMirror(long id) throws IOException;

  /** Returns whether updates should wait, because each would make reads slower still. */
  boolean isCompactionBehind() throws IOException;

  /**
   * Frees the disk space of deleted and overwritten records, unless an open checkpoint may need
   * them. May run beside a writer, and may take as long as rewriting the database.
   */
  void reclaimSpace() throws IOException;

  /** Keeps the number of files proportional to their size. May run beside a writer. */
  default void mergeSmallFiles() throws IOException {}

  /** An estimate of what the files hold. */
  record Usage(long sizeBytes, long keyCount) {}

  /** Does not block. */
  Usage getUsage();

  /**
   * Rewrites all files, and returns false if deletions remain in them, as for an open checkpoint.
   */
  boolean compactDeletions() throws IOException;

  /** Waits for calls in progress. Later calls, on checkpoints and writers too, fail. */
  @Override
  void close();
}
