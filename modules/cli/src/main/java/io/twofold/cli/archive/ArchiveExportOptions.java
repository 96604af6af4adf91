package io.twofold.cli.archive;

import io.twofold.archive.format.Archive;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.ArchiveStores;
import io.twofold.model.StoreName;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.Settings;
import io.twofold.storage.StorageEngine;
import io.twofold.transfer.export.ArchiveExport;
import io.twofold.transfer.export.ExportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code twofold export --archive}, and its run. */
@SuppressWarnings("NullAway.Init")
public final class ArchiveExportOptions {
  private static final Pattern PARTITION = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  @Option(
      names = "--archive",
      required = true,
      paramLabel = "DIRECTORY_OR_S3_URL",
      description = "Export a point of this archive, without a cluster.")
  private String location;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description = "The last point at or before this RFC 3339 time. Default: the latest.")
  private @Nullable String time;

  @Option(
      names = "--point",
      paramLabel = "NUMBER",
      description = "This point, if a clock error has made --time ambiguous.")
  private @Nullable Long pointNumber;

  @Option(
      names = "--tables",
      split = ",",
      paramLabel = "TABLE",
      description = "Default: all, unless --collections is given.")
  private List<String> tables = new ArrayList<>();

  @Option(
      names = "--collections",
      split = ",",
      paramLabel = "COLLECTION",
      description = "Default: all, unless --tables is given.")
  private List<String> collections = new ArrayList<>();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Omit the documents that were last written earlier.")
  private @Nullable String since;

  @Option(
      names = "--format",
      required = true,
      paramLabel = "FORMAT",
      description = "parquet or jsonl.")
  private ExportOptions.Format format;

  @Option(
      names = "--timestamps",
      paramLabel = "TYPE",
      description = "In Parquet: microseconds, or string for finer times. Default: microseconds.")
  private ExportOptions.TimestampType timestamps = ExportOptions.TimestampType.MICROSECONDS;

  @Option(
      names = "--partition",
      paramLabel = "I/N",
      description = "Export part I of N, from 0. The parts can run on separate machines.")
  private String partition = "0/1";

  @Option(
      names = "--work-directory",
      paramLabel = "D",
      description = "Holds one restored shard for each core. Default: the temporary directory.")
  private Path workParent = Path.of(System.getProperty("java.io.tmpdir"));

  /** Returns the fields to print. */
  public Map<String, Object> exportTo(String outputLocation) throws IOException {
    ExportOptions options = createOptions();
    ArchiveExport.Partition part = parsePartition();
    StoreUrl archiveUrl = ArchiveStores.parseLocation(location);
    StoreUrl outputUrl = ArchiveStores.parseLocation(outputLocation);
    ArchiveStores stores = new ArchiveStores(null);
    try (WorkDirectory workDirectory = new WorkDirectory(workParent);
        ObjectStore archiveStore = stores.openStore(archiveUrl);
        ObjectStore outputStore = stores.openStore(outputUrl);
        StorageEngine engine =
            ArchiveRestore.openEngine(
                workDirectory.getPath().resolve("shards"), Settings.DEFAULTS)) {
      ArchiveExport.Report report =
          new ArchiveExport(
                  Archive.open(archiveStore, archiveUrl),
                  options,
                  outputStore,
                  engine,
                  ArchiveRestore.createMemoryPlan(),
                  workDirectory.getPath())
              .exportPartition(part, stores);
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("time", report.time().toString());
      fields.put("point", report.point());
      fields.put("shards", report.shards());
      fields.put("records", report.records());
      fields.put("complete", report.isComplete());
      return fields;
    }
  }

  private ExportOptions createOptions() {
    if (time != null && pointNumber != null) {
      throw new CommandException("give --time or --point, not both");
    }
    return new ExportOptions(
        time == null ? null : parseTime("--time", time),
        pointNumber,
        Stream.concat(
                tables.stream().map(StoreName::ofTable),
                collections.stream().map(StoreName::ofCollection))
            .toList(),
        since == null ? null : parseTime("--since", since),
        format,
        timestamps);
  }

  private ArchiveExport.Partition parsePartition() {
    Matcher matcher = PARTITION.matcher(partition);
    if (!matcher.matches()
        || Integer.parseInt(matcher.group(1)) >= Integer.parseInt(matcher.group(2))) {
      throw new CommandException(
          "--partition is '%s', expected I/N with I from 0 to N-1".formatted(partition));
    }
    return new ArchiveExport.Partition(
        Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Parses the value of {@code option} to whole milliseconds. */
  public static Instant parseTime(String option, String text) {
    try {
      return Instant.ofEpochMilli(
          OffsetDateTime.parse(text.strip().replaceFirst(" ", "T")).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new CommandException(
          "%s is '%s', expected an RFC 3339 time such as 2027-01-09T13:20:00Z"
              .formatted(option, text),
          e);
    }
  }
}
