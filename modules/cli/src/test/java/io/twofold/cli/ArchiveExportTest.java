package io.twofold.cli;

import static io.twofold.cli.CommandRun.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.SqlTraits;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.process.Waiting;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports of one archive, whose cluster has ended. Its first trips are in the cold tier. */
class ArchiveExportTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int OLD_TRIP_COUNT = 30;
  private static final int TRIP_COUNT = 40;
  private static final String TOKEN = "123e4567-e89b-12d3-a456-426614174000";

  @TempDir static Path source;
  private static Path archive;

  /** A point with the old trips alone, and a time after their writes. */
  private static Instant earlierTime;

  @TempDir Path directory;

  @BeforeAll
  static void writeArchive() throws Exception {
    archive = source.resolve("archive");
    try (SingleNodeCluster cluster = new SingleNodeCluster(source)) {
      TwofoldClient client = cluster.client;
      createTables(client);
      client.getArchive().startArchive(archive.toString(), null, null).join();
      client.getColdTier().startColdTier(source.resolve("cold").toString()).join();
      IntStream.range(0, OLD_TRIP_COUNT).forEach(trip -> commitTrip(client, trip));
      client.getColdTier().setTiering("trips", "1s", null).join();
      waitUntil(
          () -> client.getColdTier().getColdStatus().join().countColdDocuments() == OLD_TRIP_COUNT);
      client.getColdTier().setTiering("trips", "1d", null).join();
      earlierTime = awaitPoint(client);
      IntStream.range(OLD_TRIP_COUNT, TRIP_COUNT).forEach(trip -> commitTrip(client, trip));
      awaitPoint(client);
    }
  }

  private static void createTables(TwofoldClient client) {
    client.createTable(
        new TableSchema(
            "billing",
            List.of("trip"),
            List.of(),
            List.of(Column.of("trip", ColumnType.INT64), Column.of("cents", ColumnType.INT64))));
    List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    for (ColumnType type : ColumnType.values()) {
      int precision = type == ColumnType.DECIMAL ? 18 : 0;
      columns.add(
          new Column(
              "a_" + type.getLabel(),
              type,
              true,
              null,
              null,
              null,
              precision,
              precision / 9,
              0,
              SqlTraits.NONE));
    }
    client.createTable(new TableSchema("types", List.of("id"), List.of(), columns));
    client.createTable(new TableSchema("fine", List.of("id"), List.of(), columns));
    Column price =
        new Column("price", ColumnType.DECIMAL, false, null, null, null, 9, 2, 0, SqlTraits.NONE);
    client.createTable(new TableSchema("prices", List.of("price"), List.of(), List.of(price)));
    Map<String, Value> values =
        Map.of(
            "a_int64", Value.of(Long.MIN_VALUE),
            "a_float64", Value.of(0.5),
            "a_string", Value.of("ü"),
            "a_bool", Value.of(true),
            "a_bytes", Value.of(new byte[] {'a'}),
            "a_timestamp", Value.of(Instant.parse("1969-12-31T23:59:59.000001Z")),
            "a_decimal", Value.of(new BigDecimal("-9999999999999999.9")),
            "a_date", Value.of(LocalDate.of(9999, 12, 31)),
            "a_uuid", Value.of(UUID.fromString(TOKEN)));
    Reply reply =
        client.transact(
            "types",
            new Operation.RowPut("types", Map.of("id", Value.of(1)), values),
            new Operation.RowPut("types", Map.of("id", Value.of(2)), Map.of()),
            new Operation.RowPut(
                "prices", Map.of("price", Value.of(new BigDecimal("-9999999.9"))), Map.of()),
            new Operation.RowPut(
                "fine",
                Map.of("id", Value.of(1)),
                Map.of("a_timestamp", Value.of(Instant.ofEpochSecond(0, 1)))));
    assertThat(reply.error()).isNull();
  }

  private static void commitTrip(TwofoldClient client, int trip) {
    Reply reply =
        client.transact(
            "trip-" + trip,
            new Operation.RowPut(
                "billing", Map.of("trip", Value.of(trip)), Map.of("cents", Value.of(trip))),
            new Operation.DocumentPut("trips", "t" + trip, "{\"cents\":" + trip + "}"));
    assertThat(reply.error()).isNull();
  }

  private static Instant awaitPoint(TwofoldClient client) {
    Instant now = Instant.now();
    Supplier<Instant> latestTime =
        () -> requireNonNullElse(client.getArchive().getArchiveStatus().join().latestTime(), now);
    waitUntil(() -> latestTime.get().isAfter(now));
    return latestTime.get();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertThat(Waiting.waitUntil(TIMEOUT, condition)).isTrue();
  }

  @Test
  void partitionsOfAPastInstantGiveEqualTotalsInDuckDb() throws Exception {
    for (int index : List.of(2, 0, 1)) {
      assertThat(directory.resolve("_SUCCESS")).doesNotExist();
      export(
              "parquet",
              "--time",
              earlierTime,
              "--tables",
              "billing",
              "--collections",
              "trips",
              "--partition",
              index + "/3")
          .assertSuccess();
    }

    assertThat(directory.resolve("_SUCCESS")).content().contains(earlierTime.toString(), "sha256");
    assertThat(queryDuckDb("select count(*), sum(cents) from 'billing/*.parquet'"))
        .isEqualTo("30,435");
    assertThat(
            queryDuckDb(
                "select count(write_time), sum((value->>'cents')::bigint) from 'trips/*.parquet'"))
        .isEqualTo("30,435");
  }

  @Test
  void everyColumnTypeIsExactInDuckDb() throws Exception {
    export("parquet", "--tables", "types,depots").assertSuccess();

    assertThat(
            queryDuckDb(
                    "select * replace (epoch_us(a_timestamp) as a_timestamp) from 'types/*.parquet' order by id")
                .lines())
        .containsExactly(
            "1,-9223372036854775808,0.5,\"ü\",true,a,-999999,-9999999999999999.90,9999-12-31,"
                + TOKEN,
            "2" + ",NULL".repeat(ColumnType.values().length));
    assertThat(queryDuckDb("select count(stock) from 'depots/*.parquet'")).isEqualTo("0");
  }

  @Test
  void decimalOfNineDigitsIsAnInt32() throws Exception {
    export("parquet", "--tables", "prices").assertSuccess();

    assertThat(queryDuckDb("from 'prices/*.parquet'")).isEqualTo("-9999999.90");
    assertThat(queryDuckDb("select distinct type from parquet_metadata('prices/*.parquet')"))
        .isEqualTo("INT32");
  }

  @Test
  void timeBelowAMicrosecondFailsUnlessItIsText() throws Exception {
    run(
            "export",
            "--archive",
            archive,
            "--format",
            "parquet",
            "--output",
            directory.resolve("failed"))
        .assertFailure("--timestamps string");
    export("parquet", "--tables", "fine", "--timestamps", "string").assertSuccess();

    assertThat(directory.resolve("failed/_SUCCESS")).doesNotExist();
    assertThat(queryDuckDb("select a_timestamp from 'fine/*.parquet'"))
        .isEqualTo("1970-01-01T00:00:00.000000001Z");
  }

  @Test
  void missingSegmentsFailOnlyAnExportThatNeedsThemAndItResumes() throws Exception {
    Path recent = directory.resolve("recent");
    Files.move(source.resolve("cold"), source.resolve("hidden"));
    try {
      export("jsonl").assertFailure("cannot read segments/");
      run(
              "export",
              "--archive",
              archive,
              "--format",
              "jsonl",
              "--output",
              recent,
              "--since",
              earlierTime)
          .assertSuccess();
    } finally {
      Files.move(source.resolve("hidden"), source.resolve("cold"));
    }
    assertThat(directory.resolve("_SUCCESS")).doesNotExist();

    export("jsonl").assertSuccess();

    assertThat(readLines(recent.resolve("trips"))).hasSize(TRIP_COUNT - OLD_TRIP_COUNT);
    assertThat(readLines(recent.resolve("billing")))
        .hasSize(TRIP_COUNT)
        .contains("{\"trip\":7,\"cents\":7}");
    assertThat(readLines(directory.resolve("trips")))
        .hasSize(TRIP_COUNT)
        .anyMatch(
            line -> line.startsWith("{\"key\":\"t7\",\"value\":{\"cents\":7},\"write_time\":"));
    assertThat(export("jsonl", "--json").assertSuccess())
        .contains("\"records\":0", "\"complete\":true");
  }

  @Test
  void badInputIsRefusedBeforeAnyFileIsWritten() throws Exception {
    export("jsonl", "--time", "2020-01-01T00:00:00Z").assertFailure("its earliest time is");
    export("jsonl", "--time", "2999-01-01T00:00:00Z").assertFailure("latest point");
    export("jsonl", "--since", "yesterday").assertFailure("--since is 'yesterday'");
    export("jsonl", "--tables", "absent").assertFailure("absent");
    export("jsonl", "--partition", "3/3").assertFailure("from 0");
    assertThat(run("export", "--output", directory).exitStatus()).isEqualTo(2);
    assertThat(directory).isEmptyDirectory();

    Files.createFile(Files.createDirectory(directory.resolve("trips")).resolve("old.jsonl"));
    export("jsonl").assertFailure("other files");
    export("jsonl", "--tables", "billing", "--partition", "0/2").assertSuccess();
    export("parquet", "--tables", "billing", "--partition", "1/2").assertFailure("format JSONL");
  }

  @Test
  void absentWorkDirectoryIsCreated() {
    Path workDirectory = directory.resolve("absent/work");

    export("jsonl", "--work-directory", workDirectory).assertSuccess();

    assertThat(workDirectory).isEmptyDirectory();
  }

  @Test
  void onlyTheTemporaryFilesOfAKilledExportAreDeleted(@TempDir Path workDirectory)
      throws IOException {
    for (String name : List.of("twofold-work-killed", "twofold-work-running", "unrelated")) {
      Files.createDirectories(workDirectory.resolve(name).resolve("data/shards"));
      Files.createFile(workDirectory.resolve(name).resolve("lock"));
    }

    try (FileChannel lockFile =
        FileChannel.open(workDirectory.resolve("twofold-work-running/lock"), WRITE)) {
      lockFile.lock();
      export("jsonl", "--work-directory", workDirectory).assertSuccess();
    }

    assertThat(workDirectory.toFile().list())
        .containsExactlyInAnyOrder("twofold-work-running", "unrelated");
  }

  private CommandRun export(String format, Object... options) {
    return run(
        Stream.concat(
                Stream.of(
                    "export", "--archive", archive, "--format", format, "--output", directory),
                Stream.of(options))
            .toArray());
  }

  private static List<String> readLines(Path storeDirectory) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : Directories.list(storeDirectory)) {
      if (Files.isRegularFile(file)) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  /** Returns CSV without a header. Skips the rest of the test if the PATH has no DuckDB. */
  private String queryDuckDb(String query) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "duckdb"))),
        "DuckDB is not installed");
    Process process =
        new ProcessBuilder(
                "duckdb",
                "-csv",
                "-noheader",
                "-c",
                "set autoinstall_known_extensions=false; " + query)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
