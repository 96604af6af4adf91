package io.twofold.cli.transfer;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.transfer.ExternalLimits;
import io.twofold.transfer.FileImport;
import io.twofold.transfer.FormatOptions;
import io.twofold.transfer.ImportTarget;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes an export's data files as releases up to 0.3.0 did, which left only the batch ids. */
public final class LegacyFileImport {
  @Mixin private FormatOptions format;

  @Option(names = "--replace")
  private boolean replaces;

  @Option(names = "--run-id")
  private String runId = "";

  private LegacyFileImport() {}

  /** Imports the table {@code stock} and the collection {@code trips}, which must exist. */
  public static void importFiles(TwofoldClient client, Path export, String option)
      throws IOException {
    CommandLine.populateCommand(new LegacyFileImport(), option).writeFiles(client, export);
  }

  private void writeFiles(TwofoldClient client, Path export) throws IOException {
    Catalog catalog = client.await(client.getCatalog());
    ExternalLimits limits = ExternalLimits.fetchLimits(client);
    writeFile(
        client,
        export.resolve("tables/stock.jsonl"),
        new ImportTarget.Table(catalog, "stock", replaces, format.createFieldParser(true), limits));
    writeFile(
        client,
        export.resolve("collections/trips.jsonl"),
        new ImportTarget.DocumentCollection(catalog, "trips", replaces, true, limits));
  }

  private void writeFile(TwofoldClient client, Path file, ImportTarget target) throws IOException {
    FileImport.prepare(
            client, format.openFile(file, target), target, format.describe(file, replaces, runId))
        .writeRecords();
  }
}
