package io.twofold.cli.admin;

import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.cli.archive.BucketKeys;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.ArchiveStores;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.ColdService;
import io.twofold.model.ColdStatus;
import io.twofold.objectstore.StoreUrl;
import io.twofold.server.json.ColdJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold cold}. */
@Command(name = "cold", description = "Keep old documents in a directory or an S3 bucket.")
public final class ColdCommand {
  @Command(
      name = "start",
      description =
          "Set the location, which holds the only copy of cold documents and never changes.")
  void startColdTier(
      @Option(
              names = "--to",
              paramLabel = "DIRECTORY_OR_S3_URL",
              description =
                  "A directory that every node has at this path, or s3://BUCKET/PREFIX. Default for a local cluster: its subdirectory cold.")
          @Nullable String location,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output)
      throws IOException {
    Optional<Path> configFile = cluster.findLocalCluster().map(LocalCluster::getConfigFile);
    if (location == null && configFile.isEmpty()) {
      throw new CommandException("--connect needs --to, a location that all nodes share");
    }
    StoreUrl url =
        ArchiveStores.parseLocation(
            location != null ? location : configFile.get().resolveSibling("cold").toString());
    try (TwofoldClient client = cluster.connect()) {
      Supplier<ColdStatus> start =
          () -> client.await(client.getColdTier().startColdTier(url.toString()));
      printStatus(
          url instanceof StoreUrl.S3 && configFile.isPresent()
              ? BucketKeys.startWithKeys(client, configFile.get(), System.getenv(), start)
              : start.get(),
          output);
    }
  }

  @Command(
      name = "status",
      description =
          "Count the cold documents. Exits with 1 if moves or deletions are overdue, or the store fails.")
  int showStatus(@Mixin ClusterOption cluster, @Mixin OutputOption output) {
    return callAndPrint(cluster, output, ColdService::getColdStatus).needsAttention() ? 1 : 0;
  }

  @Command(
      name = "unpin",
      description =
          "Give up the claim of a stopped archive or an abandoned cluster on old segments.")
  void deletePin(
      @Parameters(
              paramLabel = "NAME",
              description =
                  "One of the foreign_pins of `cold status`, or its part before the first dash for all of that holder.")
          String name,
      @Option(names = "--yes", description = "Confirm that its holder may lose its cold documents.")
          boolean isConfirmed,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output) {
    if (!isConfirmed) {
      throw new CommandException(
          "the holder of pin " + name + " would lose its cold documents; add --yes to confirm");
    }
    callAndPrint(cluster, output, cold -> cold.deletePin(name));
  }

  static ColdStatus callAndPrint(
      ClusterOption cluster,
      OutputOption output,
      Function<ColdService, CompletableFuture<ColdStatus>> call) {
    try (TwofoldClient client = cluster.connect()) {
      ColdStatus status = client.await(call.apply(client.getColdTier()));
      printStatus(status, output);
      return status;
    }
  }

  private static void printStatus(ColdStatus status, OutputOption output) {
    Map<String, @Nullable Object> fields = ColdJson.listFields(status);
    if (!output.isJson()) {
      fields.remove("collections");
    }
    output.print(fields);
    if (!output.isJson() && !status.collections().isEmpty()) {
      TextTable text = new TextTable("COLLECTION", "AFTER", "COLD DOCUMENTS", "COLD BYTES");
      status
          .collections()
          .forEach(
              each ->
                  text.addRow(each.name(), each.after(), each.coldDocuments(), each.coldBytes()));
      output.printLine("\n" + text.format());
    }
  }
}
