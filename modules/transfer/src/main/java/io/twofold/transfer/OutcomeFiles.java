package io.twofold.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twofold.backup.Backup;
import io.twofold.backup.Manifest;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Catalog;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep;
import io.twofold.model.Status;
import io.twofold.model.TimeRange;
import io.twofold.model.TimeRanges;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import io.twofold.server.json.JsonFields;
import io.twofold.server.json.JsonInput;
import io.twofold.server.json.JsonOutput;
import io.twofold.topology.metadata.CatalogCodec;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The outcomes in an export. Without them, a redelivered event would apply again after an import.
 */
public record OutcomeFiles(Path directory) {
  private static final int MIN_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 5;

  /** May have {@code expired_times}, and makes release 0.6.0 refuse the export. */
  private static final int VERSION_7_FORMAT_VERSION = 6;

  private static final int LINE_COUNTS_FORMAT_VERSION = 3;
  private static final int IMPORTED_WATERMARK_FORMAT_VERSION = 4;
  private static final int MAX_BATCH_ENTRIES = 1_000;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The contents of {@code source.json}. The watermarks are those of the export's cluster. */
  record Header(
      long formatVersion,
      Catalog catalog,
      long watermarkMs,
      long importedWatermarkMs,
      TimeRanges expiredTimes) {
    long getExpiredBeforeMs() {
      return Math.max(watermarkMs, importedWatermarkMs);
    }

    boolean hasLineCounts() {
      return formatVersion >= LINE_COUNTS_FORMAT_VERSION;
    }
  }

  public void write(Backup backup) throws IOException {
    Manifest manifest = backup.getManifest();
    Message catalog = writer -> CatalogCodec.encode(manifest.catalog(), writer);
    Files.createDirectory(directory);
    Files.write(
        getSourceFile(),
        JsonOutput.ofObject(
                json -> {
                  json.writeNumberField(
                      "format_version",
                      manifest.hasVersion7Formats() ? VERSION_7_FORMAT_VERSION : FORMAT_VERSION);
                  json.writeStringField("backup_id", manifest.computeId());
                  json.writeNumberField("backup_time_ms", manifest.timeMs());
                  json.writeNumberField("expired_before_ms", manifest.retention().watermarkMs());
                  json.writeNumberField(
                      "imported_expired_before_ms", manifest.retention().importedWatermarkMs());
                  writeExpiredTimes(manifest.retention().getExpiredTimes(), json);
                  json.writeBinaryField("catalog", catalog.toBytes());
                })
            .toBytes());
    try (JsonGenerator json =
        JsonOutput.FACTORY
            .createGenerator(Files.newOutputStream(getIdsFile()))
            .setRootValueSeparator(null)) {
      backup.readOutcomes(
          (id, outcome) -> {
            // The ids of an earlier import would make the next one skip an identical file.
            if (!TransactionBatchWriter.isBatchId(id) && !ImportRecord.isBatchId(id)) {
              json.writeStartObject();
              json.writeStringField("id", id);
              json.writeStringField("status", getReportedStatus(outcome).name());
              json.writeBinaryField("record", outcome);
              json.writeEndObject();
              json.writeRaw('\n');
            }
          });
    }
  }

  private static void writeExpiredTimes(TimeRanges times, JsonGenerator json) throws IOException {
    if (!times.isEmpty()) {
      json.writeArrayFieldStart("expired_times");
      for (TimeRange range : times.ranges()) {
        json.writeString(range.toString());
      }
      json.writeEndArray();
    }
  }

  private static Status getReportedStatus(byte[] outcome) {
    return OutcomeImport.isPending(outcome) ? Status.UNKNOWN : OutcomeImport.decodeStatus(outcome);
  }

  /** Throws {@link CommandException} naming the first damaged line, and reports pending ids. */
  Header validate() {
    Header header = readSource();
    LongAdder pendingCount = new LongAdder();
    readEntries(entry -> pendingCount.add(OutcomeImport.isPending(entry.outcome()) ? 1 : 0));
    if (pendingCount.sum() > 0) {
      System.err.println(
          pendingCount
              + " id(s) belong to an import that had not finished in the export's cluster, so their data may be incomplete. They stay UNKNOWN until the export of that import is imported here.");
    }
    return header;
  }

  /** Throws if an outcome or an expired time needs a later version than {@code clusterVersion}. */
  void requireEnabled(int clusterVersion) {
    if (!readSource().expiredTimes.isEmpty()) {
      FeatureGate.requireEnabled(Feature.UNUSED_ID_TIMES, clusterVersion);
    }
    if (!Feature.STRONG_FINGERPRINTS.isEnabledAt(clusterVersion)) {
      readEntries(entry -> OutcomeImport.requireEnabled(entry.outcome(), clusterVersion));
    }
  }

  /** Stores the outcomes under an import's token, and names each id that keeps another outcome. */
  void reserveIds(TwofoldClient client, long token) {
    Header header = readSource();
    OutcomeImport.Source source = new OutcomeImport.Source(header.catalog());
    Sender sender = new Sender(client, token);
    readEntries(
        entry -> {
          if (!OutcomeImport.isExpired(entry.id(), header.watermarkMs())) {
            sender.addEntry(
                new ImportStep.StoredOutcome(entry.id(), source.convertOutcome(entry.outcome())));
          }
        });
    sender.sendEntries();
  }

  Path getSourceFile() {
    return directory.resolve("source.json");
  }

  Path getIdsFile() {
    return directory.resolve("ids.jsonl");
  }

  Header readSource() {
    List<Header> sources = new ArrayList<>();
    readLines(
        getSourceFile(),
        fields -> {
          long version = Long.parseLong(fields.get("format_version").getSourceText());
          if (version < MIN_FORMAT_VERSION || version > VERSION_7_FORMAT_VERSION) {
            throw new DecodingException(
                "format_version is %d, expected %d to %d"
                    .formatted(version, MIN_FORMAT_VERSION, VERSION_7_FORMAT_VERSION));
          }
          Catalog catalog =
              CatalogCodec.decode(
                  new ByteReader(Base64.getDecoder().decode(fields.getString("catalog"))));
          return new Header(
              version,
              catalog,
              Long.parseLong(fields.get("expired_before_ms").getSourceText()),
              version < IMPORTED_WATERMARK_FORMAT_VERSION
                  ? 0
                  : Long.parseLong(fields.get("imported_expired_before_ms").getSourceText()),
              new TimeRanges(
                  fields.find("expired_times").map(JsonInput::asList).orElse(List.of()).stream()
                      .map(range -> TimeRange.parse(range.asString()))
                      .toList()));
        },
        sources::add);
    if (sources.size() != 1) {
      throw new CommandException(getSourceFile() + " has " + sources.size() + " lines, expected 1");
    }
    return sources.getFirst();
  }

  private void readEntries(Consumer<ImportStep.StoredOutcome> consumer) {
    readLines(
        getIdsFile(),
        fields -> {
          byte[] outcome = Base64.getDecoder().decode(fields.getString("record"));
          String status = fields.getString("status");
          // Format 3 lists a pending commit as COMMITTED.
          if (!getReportedStatus(outcome).name().equals(status)
              && !OutcomeImport.decodeStatus(outcome).name().equals(status)) {
            throw new DecodingException("status contradicts record");
          }
          return new ImportStep.StoredOutcome(fields.getString("id"), outcome);
        },
        consumer);
  }

  private static <T> void readLines(
      Path file, Function<JsonFields, T> parser, Consumer<T> consumer) {
    long lineNumber = 1;
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      for (String line; (line = reader.readLine()) != null; lineNumber++) {
        T value;
        try {
          value = parser.apply(JsonInput.parse("the line", line).asObject());
        } catch (TwofoldException | DecodingException | IllegalArgumentException e) {
          throw new CommandException(file + ", line " + lineNumber + ": " + e.getMessage(), e);
        }
        consumer.accept(value);
      }
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }

  private static final class Sender {
    private final TwofoldClient client;
    private final long token;
    private final ProgressLog progress = new ProgressLog();
    private final List<ImportStep.StoredOutcome> entries = new ArrayList<>();
    private int byteCount;
    private long sentCount;

    Sender(TwofoldClient client, long token) {
      this.client = client;
      this.token = token;
    }

    void addEntry(ImportStep.StoredOutcome entry) {
      entries.add(entry);
      byteCount += entry.outcome().length;
      if (entries.size() == MAX_BATCH_ENTRIES || byteCount >= MAX_BATCH_BYTES) {
        sendEntries();
      }
    }

    void sendEntries() {
      ImportStep step = new ImportStep.ReserveIds(token, entries);
      for (String id : client.await(client.runImportStep(step)).conflictingIds()) {
        System.err.println(
            "This cluster keeps its own, different outcome of id "
                + ImportTarget.formatValue(Value.of(id)));
      }
      sentCount += entries.size();
      entries.clear();
      byteCount = 0;
      progress.report(() -> "reserved " + sentCount + " ids");
    }
  }
}
