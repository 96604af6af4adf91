package io.twofold.cli.transfer;

import static io.twofold.cli.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.cli.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.cli.transfer.ExportLayout.OUTCOMES;
import static io.twofold.cli.transfer.ExportLayout.SCHEMAS;
import static io.twofold.cli.transfer.ExportLayout.SCHEMA_SUFFIX;
import static io.twofold.cli.transfer.ExportLayout.TABLES;
import static java.util.Objects.requireNonNull;

import io.twofold.cli.ClusterOption;
import io.twofold.cli.CommandException;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Settings;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.SchemaJson;
import io.twofold.topology.TopologySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      names = "--run-id",
      paramLabel = "TEXT",
      description = "A new value makes a file that was imported before count as a new import.")
  private String runId = "";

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
    long importedCount = 0;
    long skippedCount = 0;
    try (TwofoldClient client = cluster.connect()) {
      List<FileImport> imports =
          targetCount == 0 ? prepareExport(client) : List.of(prepareInputFile(client));
      // No id may run while its data arrives, nor be reported as committed before that is whole.
      importOutcomes(client, false);
      for (FileImport fileImport : imports) {
        FileImport.Counts counts = fileImport.writeRecords();
        importedCount += counts.imported();
        skippedCount += counts.skipped();
      }
      importOutcomes(client, true);
    }
    if (skippedCount > 0) {
      System.err.println(
          "An earlier run had imported "
              + skippedCount
              + " of the records. To write them again, use --replace with a new --run-id.");
    }
    output.print(new TreeMap<>(Map.of("imported", importedCount, "skipped", skippedCount)));
    return 0;
  }

  private FileImport prepareInputFile(TwofoldClient client) throws IOException {
    Catalog catalog = client.await(client.getCatalog());
    return prepareFile(
        client,
        input,
        table != null
            ? new ImportTarget.Table(catalog, table, replaces, format.createFieldParser(false))
            : createCollectionTarget(client, catalog, requireNonNull(collection)),
        "");
  }

  /** Validates an export, and creates its tables and collections, which may exist unchanged. */
  private List<FileImport> prepareExport(TwofoldClient client) throws IOException {
    ExportDirectory export = new ExportDirectory(input);
    export.validate();
    String exportDigest = export.computeDigest();
    for (Path file : export.listFiles(SCHEMAS, SCHEMA_SUFFIX).values()) {
      try {
        client.createTable(
            SchemaJson.readExportedTable(JsonInput.parse("schema", Files.readAllBytes(file))));
      } catch (TwofoldException e) {
        throw new CommandException(file + ": " + e.getMessage(), e);
      }
    }
    Map<String, Path> collectionFiles = export.listFiles(COLLECTIONS, DATA_SUFFIX);
    collectionFiles.keySet().forEach(client::createCollection);
    Catalog catalog = client.await(client.getCatalog());
    List<FileImport> imports = new ArrayList<>();
    for (Map.Entry<String, Path> file : export.listFiles(TABLES, DATA_SUFFIX).entrySet()) {
      ImportTarget target =
          new ImportTarget.Table(catalog, file.getKey(), replaces, format.createFieldParser(true));
      imports.add(prepareFile(client, file.getValue(), target, exportDigest));
    }
    for (Map.Entry<String, Path> file : collectionFiles.entrySet()) {
      ImportTarget target = createCollectionTarget(client, catalog, file.getKey());
      imports.add(prepareFile(client, file.getValue(), target, exportDigest));
    }
    return imports;
  }

  private void importOutcomes(TwofoldClient client, boolean isDataImported) {
    if (Files.exists(input.resolve(OUTCOMES))) {
      new OutcomeFiles(input.resolve(OUTCOMES)).importInto(client, isDataImported);
    }
  }

  private ImportTarget createCollectionTarget(TwofoldClient client, Catalog catalog, String name) {
    Settings settings = new Settings(client.await(client.getStatus()).settings());
    return new ImportTarget.DocumentCollection(
        catalog, name, replaces, settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0);
  }

  private FileImport prepareFile(
      TwofoldClient client, Path path, ImportTarget target, String exportDigest)
      throws IOException {
    return FileImport.prepare(
        client,
        format.openFile(path, target),
        target,
        format.describe(path, replaces, runId) + exportDigest);
  }
}
