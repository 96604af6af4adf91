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
import io.twofold.transfer.FileDryRun;
import io.twofold.transfer.FileImport;
import io.twofold.transfer.FormatOptions;
import io.twofold.transfer.ImportAbort;
import io.twofold.transfer.ImportTarget;
import io.twofold.transfer.InputFile;
import io.twofold.transfer.SequenceImport;
import io.twofold.transfer.TransactionBatchWriter;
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
      "All input is checked against the schema before anything is written. A conflict with a key,",
      "an index or a constraint is found later. To resume, run the same command again.",
      "An export goes only into empty tables and collections, and becomes visible all at once."
    })
@SuppressWarnings("NullAway.Init")
public final class ImportCommand implements Callable<Integer> {

  @Mixin private ClusterOption cluster;

  @Parameters(
      arity = "0..1",
      paramLabel = "INPUT",
      description = "A file, with --table or --collection; or the directory of an export.")
  private @Nullable Path input;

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
      names = "--run-id",
      paramLabel = "TEXT",
      description = "A new value makes a file that was imported before count as a new import.")
  private String runId = "";

  @Option(
      names = "--id-prefix",
      paramLabel = "PREFIX",
      description = "For a single file and a token with a scope: a prefix of that token's ids.")
  private String idPrefix = "";

  @Option(
      names = "--abort",
      description = "End the unfinished import of an export, and empty its tables and collections.")
  private boolean aborts;

  @Option(
      names = "--yes",
      description =
          "With --abort: also end an import of release 0.4.0, whose stores may hold other data.")
  private boolean isConfirmed;

  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException {
    int targetCount = (table == null ? 0 : 1) + (collection == null ? 0 : 1);
    if (aborts) {
      return abortImports(targetCount > 0);
    }
    if (input == null) {
      throw new CommandException("give the file or the export's directory to import, or --abort");
    }
    if (!Files.exists(input)) {
      throw new CommandException(input + " does not exist");
    }
    if (targetCount != (Files.isDirectory(input) ? 0 : 1)) {
      throw new CommandException(
          "give a file with either --table or --collection, or an export's directory alone");
    }
    if (targetCount == 0 && !runId.isEmpty()) {
      throw new CommandException(
          "--run-id applies only to a single file. To load an export again, drop its tables and collections");
    }
    FileImport.Counts counts;
    try (TwofoldClient client = cluster.connect()) {
      counts =
          targetCount == 0
              ? new ExportImport(client, new ExportDirectory(input), format, replaces).importAll()
              : importFile(client, input);
    }
    long skippedCount = counts.skipped();
    if (skippedCount > 0) {
      System.err.println(
          "An earlier run had imported "
              + skippedCount
              + " of the records. To write them again, "
              + (targetCount == 0
                  ? "drop their tables and collections first."
                  : "use --replace with a new --run-id."));
    }
    output.print(new TreeMap<>(Map.of("imported", counts.imported(), "skipped", skippedCount)));
    return 0;
  }

  private int abortImports(boolean hasTarget) throws IOException {
    if (hasTarget || (input != null && !Files.isDirectory(input))) {
      throw new CommandException(
          "--abort takes at most an export's directory. The batches of a single file are ordinary transactions, which stay committed");
    }
    try (TwofoldClient client = cluster.connect()) {
      ExportDirectory export = input == null ? null : new ExportDirectory(input);
      output.print(
          Map.of("aborted_imports", new ImportAbort(client).abortImports(export, isConfirmed)));
    }
    return 0;
  }

  private FileImport.Counts importFile(TwofoldClient client, Path path) throws IOException {
    Catalog catalog = client.await(client.getCatalog());
    ExternalLimits limits = ExternalLimits.fetchLimits(client);
    ImportTarget target =
        table != null
            ? new ImportTarget.Table(
                catalog, table, replaces, format.createFieldParser(false), limits)
            : new ImportTarget.DocumentCollection(
                catalog, requireNonNull(collection), replaces, false, limits);
    InputFile file = format.openFile(path, target);
    SequenceImport sequences = new SequenceImport(client, catalog);
    long recordCount = FileImport.validateRecords(file, target, sequences);
    String options = format.describe(path, replaces, runId);
    TransactionBatchWriter writer = new TransactionBatchWriter(client, idPrefix);
    new FileDryRun(client, writer, file, target, options).checkRecords(recordCount);
    sequences.advanceSequences();
    return FileImport.writeRecords(file, target, options, writer);
  }
}
