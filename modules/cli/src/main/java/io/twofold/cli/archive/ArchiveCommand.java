package io.twofold.cli.archive;

import io.twofold.archive.format.Archive;
import io.twofold.archive.restore.ArchiveVerifier;
import io.twofold.archive.restore.StateDigester;
import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.ArchiveStores;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveVerification;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.Settings;
import io.twofold.server.json.ArchiveJson;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold archive}. */
@Command(
    name = "archive",
    description = "Back the cluster up continuously, to a directory or an S3 bucket.")
public final class ArchiveCommand {
  private static final int VERIFIER_THREAD_COUNT = 8;

  @Command(name = "start", description = "Start or resume the archive, or change its retention.")
  void startArchive(
      @Option(
              names = "--to",
              required = true,
              paramLabel = "DIRECTORY_OR_S3_URL",
              description = "A directory that every node has at this path, or s3://BUCKET/PREFIX.")
          String location,
      @Option(
              names = "--retention",
              paramLabel = "DURATION",
              description = "How far back a restore can go. Default: unchanged, or 14d.")
          @Nullable String retention,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output)
      throws IOException {
    StoreUrl url = ArchiveStores.parseLocation(location);
    try (TwofoldClient client = cluster.connect()) {
      Optional<LocalCluster> local = cluster.findLocalCluster();
      Supplier<ArchiveStatus> start =
          () -> client.await(client.getArchive().startArchive(url.toString(), retention, null));
      output.print(
          ArchiveJson.listFields(
              url instanceof StoreUrl.S3 && local.isPresent() && !isRunningElsewhere(client, url)
                  ? BucketKeys.startWithKeys(
                      client, local.get().getConfigFile(), System.getenv(), start)
                  : start.get()));
    }
  }

  @Command(
      name = "stop",
      description =
          "Stop the archive, or accept the loss that a diverged one shows. Its restore points remain.")
  void stopArchive(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    try (TwofoldClient client = cluster.connect()) {
      output.print(ArchiveJson.listFields(client.await(client.getArchive().stopArchive(null))));
    }
  }

  @Command(
      name = "status",
      description =
          "Show the times that can be restored. Exits with 1 unless the archive is current or stopped.")
  int printStatus(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    try (TwofoldClient client = cluster.connect()) {
      ArchiveStatus status = client.await(client.getArchive().getArchiveStatus());
      output.print(ArchiveJson.listFields(status));
      return status.isLagging() ? 1 : 0;
    }
  }

  @Command(
      name = "verify",
      description =
          "Read every object that a restore point needs. Exits with 1 if one is damaged or missing.")
  int verifyArchive(
      @Option(
              names = "--deep",
              description =
                  "Also replay the log of each base, and compare the result with the next base.")
          boolean isDeep,
      @Option(
              names = "--archive",
              paramLabel = "DIRECTORY_OR_S3_URL",
              description = "Verify this archive in this process, without a cluster.")
          @Nullable String location,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output)
      throws IOException {
    if ((location != null) == cluster.isGiven()) {
      throw new CommandException("give one of --dir, --connect and --archive");
    }
    ArchiveVerification verification;
    if (location != null) {
      verification = verifyWithoutCluster(ArchiveStores.parseLocation(location), isDeep);
    } else {
      try (TwofoldClient client = cluster.connect()) {
        verification = client.await(client.getArchive().verifyArchive(isDeep));
      }
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("point_count", verification.pointCount());
    fields.put("byte_count", verification.byteCount());
    fields.put(
        "problems", output.isJson() ? verification.problems() : verification.problems().size());
    output.print(fields);
    if (!output.isJson()) {
      verification.problems().forEach(output::printLine);
    }
    return verification.problems().isEmpty() ? 0 : 1;
  }

  /** The start would be refused, and must not replace the keys of the archive that runs. */
  private static boolean isRunningElsewhere(TwofoldClient client, StoreUrl url) {
    ArchiveStatus status = client.await(client.getArchive().getArchiveStatus());
    return BucketKeys.isRunning(status) && !url.toString().equals(status.url());
  }

  private static ArchiveVerification verifyWithoutCluster(StoreUrl url, boolean isDeep)
      throws IOException {
    try (WorkDirectory directory =
            new WorkDirectory(Path.of(System.getProperty("java.io.tmpdir")));
        ObjectStore store = new ArchiveStores(null).openStore(url);
        StorageEngine engine = ArchiveRestore.openEngine(directory.getPath(), Settings.DEFAULTS);
        ExecutorService workers = Executors.newFixedThreadPool(VERIFIER_THREAD_COUNT)) {
      StateDigester digester =
          new StateDigester(
              engine,
              ArchiveRestore.createMemoryPlan(),
              Files.getFileStore(directory.getPath())::getUsableSpace);
      return new ArchiveVerifier(Archive.open(store, url), isDeep ? digester : null)
          .verifyArchive(workers)
          .join();
    }
  }
}
