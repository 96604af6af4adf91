package io.twofold.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.transfer.ExportDirectory;
import io.twofold.transfer.ExportImport;
import io.twofold.transfer.ExternalLimits;
import io.twofold.transfer.FileImport;
import io.twofold.transfer.FormatOptions;
import io.twofold.transfer.ImportTarget;
import io.twofold.transfer.OutcomeLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold import}. */
@Command(
    name = "import",
    description = {
      "Load rows, documents or a whole export into a running cluster.",
      "All input is checked before anything is written. To resume, run the same command again."
    })
@SuppressWarnings("NullAway.Init")
public final class ImportCommand implements Callable<Integer> {

  @Mixin private ClusterOption cluster;

  @Parameters(
      paramLabel = "INPUT",
      description = "A file, with --table or --collection; or the directory of an export.")
  private Path input;

  @Option(names = "--table", paramLabel = "NAME", description = "The table to load rows into.")
  private @Nullable String table;

  @Option(
      names = "--collection",
      paramLabel = "NAME",
      description = "The collection to load lines of {\"key\", \"value\"} into.")
  private @Nullable String collection;

  @Mixin private FormatOptions format;

  @Option(
      names = "--replace",
      description = "Overwrite a row or document that exists. Default: stop with an error.")
  private boolean replaces;

  @Option(
      names = "--keep-extra-keys",
      description = "Import an export although this cluster has keys that it lacks.")
  private boolean keepsExtraKeys;

  @Option(
      names = "--run-id",
      paramLabel = "TEXT",
      description = "A new value makes a file that was imported before count as a new import.")
  private String runId = "";

  @Option(
      names = "--run-id-unused",
      description =
          "Declare that no import of release 0.3.0 or earlier used --run-id in this cluster.")
  private boolean isRunIdUnused;

  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException {
    int targetCount = (table == null ? 0 : 1) + (collection == null ? 0 : 1);
    if (!Files.exists(input)) {
      throw new CommandException(input + " does not exist");
    }
    if (targetCount != (Files.isDirectory(input) ? 0 : 1)) {
      throw new CommandException(
          "give a file with either --table or --collection, or an export's directory alone");
    }
    FileImport.Counts counts;
    try (TwofoldClient client = cluster.connect()) {
      counts = targetCount == 0 ? importExport(client) : importFile(client);
    }
    long skippedCount = counts.skipped();
    if (skippedCount > 0) {
      System.err.println(
          "An earlier run had imported "
              + skippedCount
              + " of the records. To write them again, use --replace with a new --run-id.");
    }
    output.print(new TreeMap<>(Map.of("imported", counts.imported(), "skipped", skippedCount)));
    return 0;
  }

  private FileImport.Counts importFile(TwofoldClient client) throws IOException {
    Catalog catalog = client.await(client.getCatalog());
    ExternalLimits limits = ExternalLimits.fetchLimits(client);
    ImportTarget target =
        table != null
            ? new ImportTarget.Table(
                catalog, table, replaces, format.createFieldParser(false), limits)
            : new ImportTarget.DocumentCollection(
                catalog, requireNonNull(collection), replaces, false, limits);
    return FileImport.prepare(
            client, format.openFile(input, target), target, format.describe(input, replaces, runId))
        .writeSingleFile();
  }

  private FileImport.Counts importExport(TwofoldClient client) throws IOException {
    try (TwofoldClient clientWithoutResends = cluster.createBuilder().resend(false).connect()) {
      return new ExportImport(
              client,
              new OutcomeLookup(client, clientWithoutResends),
              new ExportDirectory(input),
              new ExportImport.Options(format, replaces, keepsExtraKeys, runId, isRunIdUnused))
          .importAll();
    }
  }
}
