package io.twofold.cli.transfer;

import io.twofold.backup.DataFile;
import io.twofold.backup.Manifest;
import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Role;
import io.twofold.transfer.ExecutorRenewalTimer;
import io.twofold.transfer.ExportDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold backup}. */
@Command(name = "backup", description = "Take a consistent backup of a running cluster.")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster;
  @Mixin private OutputOption output;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "B",
      description = "The backup's directory, which must be absent or empty.")
  private Path directory;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      description = "The number of shards to copy at a time. Default: 2.")
  private int parallelism = 2;

  @Override
  public Integer call() throws IOException {
    if (parallelism < 1) {
      throw new CommandException("--parallelism is " + parallelism + ", expected at least 1");
    }
    // Closing the client ends a renewal that is in progress.
    try (ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
        TwofoldClient client = cluster.connect();
        ExecutorService executor = Executors.newFixedThreadPool(parallelism)) {
      Manifest manifest =
          BackupAttempts.takeBackup(
              message -> client.await(client.exchangeBackupMessage(message)),
              directory,
              executor,
              new ExecutorRenewalTimer(scheduler));
      ExportDirectory.reportUnfinishedImports(manifest.catalog());
      if (manifest.salvage() != null) {
        System.err.println(manifest.salvage().describeLosses());
      }
      output.print(describeBackup(manifest));
    }
    return 0;
  }

  static Map<String, Object> describeBackup(Manifest manifest) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("backup_time", Instant.ofEpochMilli(manifest.timeMs()).toString());
    fields.put("rows", manifest.countEntries(Role.ROW));
    fields.put("documents", manifest.countEntries(Role.DOCUMENT));
    fields.put("outcomes", manifest.countEntries(Role.COORDINATOR));
    fields.put("backup_bytes", manifest.files().stream().mapToLong(DataFile::byteCount).sum());
    if (manifest.salvage() != null) {
      fields.put("losses", manifest.salvage().losses());
    }
    return fields;
  }
}
