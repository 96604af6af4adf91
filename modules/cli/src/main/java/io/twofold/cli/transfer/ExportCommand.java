package io.twofold.cli.transfer;

import static io.twofold.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.transfer.ExportLayout.OUTCOMES;
import static io.twofold.transfer.ExportLayout.SCHEMAS;
import static io.twofold.transfer.ExportLayout.SCHEMA_SUFFIX;
import static io.twofold.transfer.ExportLayout.TABLES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.backup.Backup;
import io.twofold.backup.OutputDirectory;
import io.twofold.cli.OutputOption;
import io.twofold.cli.archive.ArchiveExportOptions;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.StoreName;
import io.twofold.objectstore.StoreUrl;
import io.twofold.server.json.JsonOutput;
import io.twofold.server.json.ReplyJson;
import io.twofold.server.json.SchemaJson;
import io.twofold.snapshot.cut.Salvage;
import io.twofold.storage.Directories;
import io.twofold.transfer.ExportDirectory;
import io.twofold.transfer.LineCounts;
import io.twofold.transfer.OutcomeFiles;
import io.twofold.transfer.ProgressLog;
import io.twofold.transfer.TraitOmissions;
import io.twofold.transfer.export.ExportedDocument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code twofold export}. */
@Command(
    name = "export",
    description =
        "Write a backup as JSON Lines, or a point of an archive as Parquet or JSON Lines.")
@SuppressWarnings("NullAway.Init")
public final class ExportCommand implements Callable<Integer> {
  @Option(
      names = "--backup",
      paramLabel = "B",
      description = "Export this backup, with its outcomes.")
  private @Nullable Path backupDirectory;

  @ArgGroup(exclusive = false, heading = "For an archive:%n")
  private @Nullable ArchiveExportOptions archive;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "E",
      description =
          "The export's directory, which must be absent or empty. For an archive it may also be an S3 URL, or an export to continue.")
  private String outputLocation;

  @Spec private CommandSpec command;
  @Mixin private ExtendedJsonOption extendedJson;
  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException {
    if ((archive == null) == (backupDirectory == null)) {
      throw new ParameterException(command.commandLine(), "give one of --backup and --archive");
    }
    if (archive != null) {
      output.print(archive.exportTo(outputLocation));
      return 0;
    }
    if (StoreUrl.hasScheme(outputLocation)) {
      throw new CommandException("the export of a backup needs a directory as --output");
    }
    Path directory = Path.of(outputLocation);
    Backup backup = extendedJson.interpretBackup(Backup.open(requireNonNull(backupDirectory)));
    Salvage salvage = backup.getManifest().salvage();
    if (salvage != null) {
      throw new CommandException(
          salvage.describeLosses()
              + "\nAn export would not record that. Restore it with --accept-loss, and export a backup of the new cluster.");
    }
    TraitOmissions.listOmissions(backup.getManifest().catalog(), Catalog.EMPTY)
        .forEach(command.commandLine().getErr()::println);
    try (var _ = OutputDirectory.claim(directory)) {
      writeFiles(backup, directory);
    }
    ExportDirectory.reportUnfinishedImports(backup.getManifest().catalog());
    output.print(BackupCommand.describeBackup(backup.getManifest()));
    return 0;
  }

  /** Writes into a subdirectory first, so that no reader takes a partial file for a whole one. */
  private static void writeFiles(Backup backup, Path directory) throws IOException {
    Catalog catalog = backup.getManifest().catalog();
    Path staging = directory.resolve("export-in-progress");
    Path schemas = Files.createDirectories(staging.resolve(SCHEMAS));
    for (Catalog.Table table : catalog.tables().values()) {
      Files.write(
          schemas.resolve(table.schema().name() + SCHEMA_SUFFIX),
          SchemaJson.encodeTable(table.getCheckedSchema().mapColumns(Column::toCopy)).toBytes(),
          StandardOpenOption.CREATE_NEW);
    }
    try (LineFiles files = new LineFiles(staging.resolve(TABLES), catalog.tables().keySet())) {
      backup.readRows((table, columns) -> files.writeLine(table, ReplyJson.encodeRow(columns)));
    }
    try (LineFiles files =
        new LineFiles(staging.resolve(COLLECTIONS), catalog.collections().keySet())) {
      Map<StoreName, ExpiryPolicy> policies = catalog.mapExpiryPolicies();
      backup.readTimedDocuments(
          (collection, key, json, writeTimeMs, hasLongId) -> {
            ExpiryPolicy policy = policies.get(StoreName.ofCollection(collection));
            files.writeLine(
                collection,
                new ExportedDocument(
                        key,
                        json.getBytes(UTF_8),
                        policy == null ? 0 : policy.resolveWriteTimeMs(writeTimeMs),
                        hasLongId)
                    .encodeJson());
          });
    }
    new OutcomeFiles(staging.resolve(OUTCOMES)).write(backup);
    new LineCounts(staging).write();
    // Outcomes move first, because an export of release 0.1.0 is complete without them.
    for (String name : List.of(OUTCOMES, SCHEMAS, TABLES, COLLECTIONS)) {
      Directories.syncWithFiles(staging.resolve(name));
      Files.move(staging.resolve(name), directory.resolve(name));
    }
    Files.delete(staging);
    Directories.sync(directory);
  }

  /** A JSON Lines file for each name. One is open at a time, since lines arrive grouped by name. */
  private static final class LineFiles implements AutoCloseable {
    private final Path directory;
    private final ProgressLog progress = new ProgressLog();
    private String openName = "";
    private @Nullable JsonGenerator generator;
    private long lineCount;

    LineFiles(Path directory, Set<String> names) throws IOException {
      this.directory = Files.createDirectory(directory);
      for (String name : names) {
        Files.createFile(directory.resolve(name + DATA_SUFFIX));
      }
    }

    void writeLine(String name, JsonOutput value) throws IOException {
      if (generator == null || !name.equals(openName)) {
        close();
        Path file = directory.resolve(name + DATA_SUFFIX);
        generator =
            JsonOutput.FACTORY
                .createGenerator(Files.newOutputStream(file, StandardOpenOption.APPEND))
                .setRootValueSeparator(null);
        openName = name;
        lineCount = 0;
      }
      value.writeTo(generator);
      generator.writeRaw('\n');
      lineCount++;
      progress.report(() -> "exported " + lineCount + " lines of " + name);
    }

    @Override
    public void close() throws IOException {
      if (generator != null) {
        generator.close();
      }
    }
  }
}
