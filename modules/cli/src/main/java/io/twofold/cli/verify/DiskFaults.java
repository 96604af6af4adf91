package io.twofold.cli.verify;

import io.twofold.configuration.CommandException;
import io.twofold.localcluster.LocalCluster;
import io.twofold.raft.log.LogRepair;
import io.twofold.raft.log.SharedLog;
import io.twofold.runtime.process.Waiting;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Damages the data directories of a local cluster's nodes, and restarts those nodes. */
record DiskFaults(LocalCluster cluster, Path imageDirectory) {
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(3);

  void restartWithEmptyDisks(List<String> nodeNames) throws IOException {
    nodeNames.forEach(cluster::kill);
    for (String name : nodeNames) {
      Directories.deleteRecursively(cluster.getDataDirectory(name));
    }
    nodeNames.forEach(cluster::start);
  }

  /** Copies the disks of killed nodes, runs them during {@code delay}, and then rolls them back. */
  void restartWithOldDisks(List<String> nodeNames, Runnable delay) throws IOException {
    cluster.awaitReady();
    nodeNames.forEach(cluster::kill);
    Files.createDirectories(imageDirectory);
    for (String name : nodeNames) {
      Directories.copyRecursively(cluster.getDataDirectory(name), imageDirectory.resolve(name));
    }
    cluster.startAll();
    delay.run();
    nodeNames.forEach(cluster::kill);
    for (String name : nodeNames) {
      Directories.deleteRecursively(cluster.getDataDirectory(name));
      Files.move(imageDirectory.resolve(name), cluster.getDataDirectory(name));
    }
    nodeNames.forEach(cluster::start);
  }

  /** Awaits the end of an earlier repair, during which further damage would stop the node. */
  void restartWithDamagedLog(String nodeName) throws IOException {
    cluster.awaitReady();
    Path dataDirectory = cluster.getDataDirectory(nodeName);
    if (!Waiting.waitUntil(
        REPAIR_TIMEOUT,
        () -> Files.notExists(dataDirectory.resolve(LogRepair.RECOVERING_MARKER)))) {
      throw new CommandException(nodeName + " did not finish the repair of its log");
    }
    cluster.kill(nodeName);
    Path oldestSegment =
        Directories.list(dataDirectory.resolve(SharedLog.DIRECTORY)).stream()
            .filter(file -> file.toString().endsWith(".wal"))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    try (RandomAccessFile file = new RandomAccessFile(oldestSegment.toFile(), "rw")) {
      int firstByte = file.read();
      file.seek(0);
      file.write(~firstByte);
    }
    cluster.start(nodeName);
  }
}
