package io.twofold.cli.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twofold.backup.BackupWriter;
import io.twofold.backup.DataFile;
import io.twofold.backup.Manifest;
import io.twofold.backup.RenewalTimer;
import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.TwofoldException;
import io.twofold.transfer.ExecutorRenewalTimer;
import io.twofold.transfer.ExportDirectory;
import io.twofold.transfer.ProgressLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold backup}. */
@Command(name = "backup", description = "Take a consistent backup of a running cluster.")
@SuppressWarnings("NullAway.Init")
public final class BackupCommand implements Callable<Integer> {
  private static final Pattern PENDING_CHANGE =
      Pattern.compile("a change of table \\S+ is pending");

  /** The delays between the attempts double from 2 s, and so last about two minutes together. */
  private static final int MAX_ATTEMPT_COUNT = 7;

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
      Manifest manifest = takeBackup(client, executor, new ExecutorRenewalTimer(scheduler));
      ExportDirectory.reportUnfinishedImports(manifest.catalog());
      if (manifest.salvage() != null) {
        System.err.println(manifest.salvage().describeLosses());
      }
      output.print(describeBackup(manifest));
    }
    return 0;
  }

  /** A snapshot lacks a table whose DDL is pending, and would itself delay that DDL. */
  private Manifest takeBackup(TwofoldClient client, Executor executor, RenewalTimer timer)
      throws IOException {
    ProgressLog progress = new ProgressLog();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return BackupWriter.takeBackup(
            message -> client.await(client.exchangeBackupMessage(message)),
            directory,
            executor,
            timer,
            (copiedCount, shardCount) ->
                progress.report(() -> "copied " + copiedCount + " of " + shardCount + " shards"));
      } catch (TwofoldException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT
            || e.getError().code() != ErrorCode.SNAPSHOT_LOST
            || !PENDING_CHANGE.matcher(e.getError().message()).find()) {
          throw e;
        }
        System.err.printf(
            "Starting again in %d s: %s%n", 1 << attemptCount, e.getError().message());
        Uninterruptibles.sleepUninterruptibly(1L << attemptCount, TimeUnit.SECONDS);
      }
    }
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
