package io.twofold.simulator;

import static java.util.Objects.requireNonNull;

import io.twofold.backup.Backup;
import io.twofold.backup.BackupWriter;
import io.twofold.checker.workload.ImportObserver;
import io.twofold.model.TwofoldException;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Takes backups while imports run, and has an {@link ImportObserver} check those that complete. */
record ImportBackups(SimulatedCluster cluster, ImportObserver observer, Timeline timeline) {
  private static final int MAX_PAUSE_MS = 1_500;
  private static final int CALL_TIMEOUT_MS = 1_000;

  /** Runs the world for {@code durationMs}. A backup that is under way then fails. */
  void runFor(long durationMs) {
    SimulatedWorld world = cluster.world();
    long endMs = world.nowMs() + durationMs;
    while (world.nowMs() < endMs) {
      world.runFor(Math.min(endMs - world.nowMs(), 1 + world.random().nextInt(MAX_PAUSE_MS)));
      if (world.nowMs() < endMs) {
        tryBackup(endMs);
      }
    }
  }

  private void tryBackup(long endMs) {
    try {
      Path directory = Files.createTempDirectory("twofold-simulation");
      try {
        BackupWriter.takeBackup(
            message -> exchangeMessage(message, endMs),
            directory,
            Runnable::run,
            (_, _) -> () -> {},
            (_, _) -> {});
        checkBackup(Backup.open(directory));
      } catch (TwofoldException _) {
        timeline.count("import.backups_failed");
      } finally {
        Directories.deleteRecursively(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] exchangeMessage(byte[] message, long endMs) {
    SimulatedWorld world = cluster.world();
    CompletableFuture<byte[]> answer =
        cluster.callGateway(service -> service.exchangeBackupMessage(message));
    if (!world.tryRunUntil(Math.clamp(endMs - world.nowMs(), 0, CALL_TIMEOUT_MS), answer::isDone)
        || answer.isCompletedExceptionally()) {
      throw TwofoldException.unavailable("the node did not answer the backup");
    }
    return answer.resultNow();
  }

  private void checkBackup(Backup backup) throws IOException {
    List<Integer> values = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    backup.readRows(
        (table, row) -> {
          if (table.equals(ImportObserver.STORE_NAME)) {
            values.add((int) requireNonNull(row.get(ImportObserver.VALUE_COLUMN)).asLong());
          }
        });
    backup.readDocuments(
        (collection, _, json) -> {
          if (collection.equals(ImportObserver.STORE_NAME)) {
            values.add(Integer.parseInt(json));
          }
        });
    backup.readOutcomes((id, _) -> ids.add(id));
    observer.checkBackup(values, ids);
    timeline.count("import.backups_checked");
  }
}
