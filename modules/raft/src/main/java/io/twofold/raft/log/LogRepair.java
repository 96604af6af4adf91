package io.twofold.raft.log;

import io.twofold.runtime.Disk;
import io.twofold.runtime.NodeRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a log that is damaged at start-up by an empty one (R41). The node's replicas then
 * recover from their peers as after the loss of a disk, but from their own checkpoints on.
 *
 * <p>The old files are kept until {@link #finish}, in case the peers are damaged too. Two marker
 * files let a repair continue after a crash.
 */
public final class LogRepair {
  /** Calls {@link SharedLog#open}. */
  public interface LogOpener {
    SharedLog openLog() throws IOException;
  }

  /** The file in a data directory that exists until the replicas have recovered. */
  public static final String RECOVERING_MARKER = Segment.DIRECTORY + "/repair-recovering";

  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final String RENAMING_MARKER = Segment.DIRECTORY + "/repair-renaming";

  private static final String DAMAGED_SUFFIX = ".damaged";

  private final NodeRuntime runtime;
  private final Disk disk;
  private boolean isInProgress;

  public LogRepair(NodeRuntime runtime) {
    this.runtime = runtime;
    this.disk = runtime.disk();
  }

  /**
   * Opens the log, or its replacement. Blocks.
   *
   * @throws LogDamagedException if the log is the only copy, or is itself an unfinished replacement
   */
  public SharedLog openLog(Redundancy redundancy, LogOpener opener) throws IOException {
    if (listPaths().contains(RENAMING_MARKER)) {
      disk.runStartStep(
          () -> {
            renameDamagedFiles();
            return true;
          });
    }
    isInProgress = listPaths().contains(RECOVERING_MARKER);
    try {
      return opener.openLog();
    } catch (LogDamagedException e) {
      if (isInProgress || redundancy == Redundancy.ONLY_COPY) {
        throw e;
      }
      reportDamage("all replicas", e);
      disk.runStartStep(() -> disk.open(RENAMING_MARKER)).close();
      return openLog(redundancy, opener);
    }
  }

  /** Logs and counts the start of a repair. Thread-safe. */
  public void reportDamage(String replicaNames, LogDamagedException cause) {
    LOG.warn(
        "the write-ahead log is damaged, so {} will recover from peers: {}",
        replicaNames,
        cause.getDetail());
    runtime.meters().counter("twofold.log.repairs").increment();
  }

  /** Returns whether the files of a damaged log await {@link #finish}. */
  public boolean isInProgress() {
    return isInProgress;
  }

  /** Deletes the damaged log in the background. Every replica must have recovered. */
  public void finish() {
    isInProgress = false;
    Executor worker = runtime.createWorker("log-repair", 1);
    worker.execute(
        () -> {
          try {
            deleteDamagedFiles();
            LOG.info("all replicas have recovered, and the damaged log is deleted");
          } catch (IOException e) {
            runtime.halt(new IOException("cannot delete the damaged log", e));
          }
        });
  }

  private void renameDamagedFiles() throws IOException {
    disk.syncDirectory(Segment.DIRECTORY);
    List<String> logPaths = new ArrayList<>(List.of(LogIdentity.PATH, Redundancy.SEAL_PATH));
    Segment.listSequences(disk).forEach(sequence -> logPaths.add(Segment.formatPath(sequence)));
    logPaths.retainAll(listPaths());
    for (String path : logPaths) {
      disk.rename(path, path + DAMAGED_SUFFIX);
    }
    disk.syncDirectory(Segment.DIRECTORY);
    disk.rename(RENAMING_MARKER, RECOVERING_MARKER);
    disk.syncDirectory(Segment.DIRECTORY);
  }

  private void deleteDamagedFiles() throws IOException {
    for (String path : listPaths()) {
      if (path.endsWith(DAMAGED_SUFFIX)) {
        disk.delete(path);
      }
    }
    disk.syncDirectory(Segment.DIRECTORY);
    disk.delete(RECOVERING_MARKER);
    disk.syncDirectory(Segment.DIRECTORY);
  }

  private List<String> listPaths() throws IOException {
    return disk.list(Segment.DIRECTORY).stream()
        .map(name -> Segment.DIRECTORY + "/" + name)
        .toList();
  }
}
