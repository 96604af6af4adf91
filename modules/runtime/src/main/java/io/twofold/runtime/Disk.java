package io.twofold.runtime;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A directory tree with blocking operations, for use on worker threads and during start-up.
 *
 * <p>Paths are relative and use {@code /}. File contents are durable after {@link DiskFile#sync},
 * and creations, renames and deletions after {@link #syncDirectory}.
 */
public interface Disk {
  String LOG_DIRECTORY = "log";
  String CHECKPOINT_DIRECTORY = "checkpoints";

  /** The directories that a node must write, each of which may be a volume of its own. */
  List<String> VOLUME_DIRECTORIES = List.of("", LOG_DIRECTORY, CHECKPOINT_DIRECTORY, "metadata");

  /** What {@code mkfs} leaves in the root directory of a new volume. No listing includes it. */
  String LOST_AND_FOUND = "lost+found";

  /** Returns whether {@code exception} reports a full file system or an exhausted quota. */
  static boolean isNoSpaceError(IOException exception) {
    return Errno.ENOSPC.matchesMessage(exception.getMessage())
        || Errno.EDQUOT.matchesMessage(exception.getMessage());
  }

  /** Opens a file, creating it and its parent directories if they are absent. */
  DiskFile open(String path) throws IOException;

  /**
   * Like {@link #open}, for a file that is written in order, synced often and rarely read. A write
   * may also zero up to 4 KiB after its end.
   */
  default DiskFile openLog(String path) throws IOException {
    return open(path);
  }

  /** Returns the sorted names in a directory, or an empty list if it is absent. */
  List<String> list(String directory) throws IOException;

  /** Renames atomically, replacing {@code target}. */
  void rename(String source, String target) throws IOException;

  void delete(String path) throws IOException;

  void syncDirectory(String directory) throws IOException;

  /** Returns the free space of the volume that holds {@code directory}, or would hold it. */
  long getUsableBytes(String directory) throws IOException;

  /**
   * Starts a synced write to the volume of {@code directory}, and does not block. A lack of space
   * counts as success. The caller starts one probe of a directory at a time.
   */
  CompletableFuture<?> probeVolume(String directory);

  /** Runs a step of the node's start. A real disk repeats it while it fails for lack of space. */
  default <T> T runStartStep(NoSpaceRetry.Step<T> step) throws IOException {
    return step.run();
  }
}
