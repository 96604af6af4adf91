package io.twofold.transfer;

import static io.twofold.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.transfer.ExportLayout.OUTCOMES;
import static io.twofold.transfer.ExportLayout.SCHEMAS;
import static io.twofold.transfer.ExportLayout.SCHEMA_SUFFIX;
import static io.twofold.transfer.ExportLayout.TABLES;

import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.SchemaJson;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files of an export that is about to be imported. */
public record ExportDirectory(Path path) {
  private static final int DIGEST_BYTES = 16;

  /** Throws {@link CommandException} unless the export is complete. */
  void validate() throws IOException {
    if (!Stream.of(SCHEMAS, TABLES, COLLECTIONS).map(path::resolve).allMatch(Files::isDirectory)) {
      throw new CommandException(
          "%s is not a complete export: it needs the directories %s, %s and %s"
              .formatted(path, SCHEMAS, TABLES, COLLECTIONS));
    }
    if (!Files.exists(path.resolve(OUTCOMES))) {
      System.err.println(
          "The export has no outcomes, so its transaction ids can apply again, its indexes and constraints are not added, and new collections get string keys. To keep them, export the backup with this release.");
      return;
    }
    OutcomeFiles outcomes = new OutcomeFiles(path.resolve(OUTCOMES));
    OutcomeFiles.Header header = outcomes.validate();
    reportUnfinishedImports(header.catalog());
    List<Path> requiredFiles = new ArrayList<>(List.of(outcomes.getIdsFile()));
    for (String name : header.catalog().tables().keySet()) {
      requiredFiles.add(path.resolve(TABLES).resolve(name + DATA_SUFFIX));
    }
    for (String name : header.catalog().collections().keySet()) {
      requiredFiles.add(path.resolve(COLLECTIONS).resolve(name + DATA_SUFFIX));
    }
    for (Path file : requiredFiles) {
      if (!Files.exists(file)) {
        throw new CommandException(
            "%s is missing, so the export's committed ids would lack their data. To import the other data alone, remove %s"
                .formatted(file, path.resolve(OUTCOMES)));
      }
    }
    if (header.hasLineCounts()) {
      new LineCounts(path).validate(requiredFiles);
    }
  }

  Optional<OutcomeFiles> findOutcomes() {
    return Optional.of(path.resolve(OUTCOMES)).filter(Files::exists).map(OutcomeFiles::new);
  }

  /**
   * Returns the changes that create what {@code catalog} lacks. Throws {@link CommandException} if
   * one of its tables differs by more than added columns and bounds, or a collection by its key
   * type.
   */
  List<SchemaChange> listCreations(Catalog catalog) throws IOException {
    List<SchemaChange> creations = new ArrayList<>();
    Catalog source =
        findOutcomes().map(files -> files.readSource().catalog()).orElse(Catalog.EMPTY);
    for (Path file : listFiles(SCHEMAS, SCHEMA_SUFFIX).values()) {
      TableSchema schema = readSchema(file);
      Catalog.Table existing = catalog.tables().get(schema.name());
      if (existing == null || existing.schema().equals(schema)) {
        creations.add(new SchemaChange.CreateTable(schema));
      } else if (!existing.schema().partitionKey().equals(schema.partitionKey())
          || !existing.schema().clusteringKey().equals(schema.clusteringKey())
          || !listComparedColumns(existing.schema(), existing, source)
              .containsAll(listComparedColumns(schema, existing, source))) {
        throw new CommandException(
            "%s: table %s already exists with a different definition"
                .formatted(file, schema.name()));
      }
    }
    for (String name : listFiles(COLLECTIONS, DATA_SUFFIX).keySet()) {
      Catalog.DocumentCollection exported = source.collections().get(name);
      Catalog.DocumentCollection existing = catalog.collections().get(name);
      if (exported != null && existing != null && existing.keyType() != exported.keyType()) {
        throw new CommandException(
            "collection %s already exists with key_type %s, but the export has key_type %s. Drop it, and the import creates it"
                .formatted(name, existing.keyType().getLabel(), exported.keyType().getLabel()));
      }
      creations.add(
          exported == null || existing != null
              ? new SchemaChange.CreateCollection(name)
              : new SchemaChange.CreateCollection(name, exported.keyType()));
    }
    return creations;
  }

  /**
   * Omits the bounds, and the defaults of the columns that {@code existing} holds as text. An
   * attachment records those defaults only from cluster version 7 on. Also omits each default that
   * PostgreSQL computes in {@code existing} or {@code source}, whose constant may be outdated.
   */
  private static List<Column> listComparedColumns(
      TableSchema schema, Catalog.Table existing, Catalog source) {
    Stream<Column> computedColumns =
        Stream.of(existing, source.tables().getOrDefault(schema.name(), existing))
            .flatMap(table -> table.schema().columns().stream())
            .filter(column -> column.traits().hasComputedDefault());
    Set<String> namesWithIgnoredDefault =
        Stream.concat(
                computedColumns,
                existing.schema().columns().stream().filter(column -> column.traits().isOpaque()))
            .map(Column::name)
            .collect(Collectors.toSet());
    return schema.columns().stream()
        .map(
            column ->
                Column.ofStored(
                        column.name(),
                        column.type(),
                        column.nullable(),
                        namesWithIgnoredDefault.contains(column.name())
                            ? null
                            : column.defaultValue(),
                        null,
                        null,
                        column.precision(),
                        column.scale())
                    .withMaxLength(column.maxLength()))
        .toList();
  }

  private static TableSchema readSchema(Path file) throws IOException {
    try {
      return SchemaJson.readExportedTable(JsonInput.parse("schema", Files.readAllBytes(file)));
    } catch (TwofoldException e) {
      throw new CommandException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the files of a subdirectory with a suffix, by their names without it. */
  Map<String, Path> listFiles(String subdirectory, String suffix) throws IOException {
    Map<String, Path> files = new TreeMap<>();
    for (Path file : Directories.list(path.resolve(subdirectory))) {
      String name = file.getFileName().toString();
      if (name.endsWith(suffix)) {
        files.put(name.substring(0, name.length() - suffix.length()), file);
      }
    }
    return files;
  }

  /** Returns the files of the tables, and then those of the collections. */
  Map<StoreName, Path> listDataFiles() throws IOException {
    Map<StoreName, Path> files = new LinkedHashMap<>();
    listFiles(TABLES, DATA_SUFFIX)
        .forEach((name, file) -> files.put(StoreName.ofTable(name), file));
    listFiles(COLLECTIONS, DATA_SUFFIX)
        .forEach((name, file) -> files.put(StoreName.ofCollection(name), file));
    return files;
  }

  /** Returns a digest of the data and the outcomes. Catalogs store it, so it must not change. */
  String computeDigest() throws IOException {
    String dataDigest = computeDigest(List.copyOf(listDataFiles().values()), "data");
    OutcomeFiles outcomes = findOutcomes().orElse(null);
    return outcomes == null
        ? dataDigest
        : computeDigest(List.of(outcomes.getIdsFile(), outcomes.getSourceFile()), dataDigest);
  }

  private String computeDigest(List<Path> files, String seed) throws IOException {
    String digest = seed;
    for (Path file : files) {
      byte[] bytes = InputFile.computeDigest(file, digest + path.relativize(file) + "\n");
      digest = HexFormat.of().formatHex(bytes, 0, DIGEST_BYTES);
    }
    return digest;
  }

  public static void reportUnfinishedImports(Catalog catalog) {
    List<String> storeNames =
        catalog.imports().listUnfinished().stream()
            .flatMap(record -> record.stores().stream())
            .map(StoreName::toString)
            .toList();
    if (!storeNames.isEmpty()) {
      System.err.println(
          "At the time of the backup, an import of release 0.4.0 had not finished in %s, which may hold half of a transaction. A restored or imported copy of them stays locked; see docs/operations/upgrading-from-0.4.md."
              .formatted(String.join(", ", storeNames)));
    }
  }

  public static void reportPausedExpiry(Collection<StoreName> stores) {
    if (!stores.isEmpty()) {
      System.err.println(
          "Expiry is paused for %s. Check the data, and then run `twofold expiry resume`."
              .formatted(
                  stores.stream().map(StoreName::toString).collect(Collectors.joining(", "))));
    }
  }
}
