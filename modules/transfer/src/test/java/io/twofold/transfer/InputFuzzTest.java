package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.SchemaChange;
import io.twofold.model.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Mutates the files that an operator writes. Each is read, or refused with an error that names it.
 * {@code -Dfuzz.iterations=N} tries more of them.
 */
final class InputFuzzTest {
  private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 300);
  private static final List<String> FRAGMENTS =
      List.of(
          "",
          "\"",
          "'",
          "\\",
          "{",
          "}",
          "[",
          "]",
          ",",
          ":",
          " ",
          "\n",
          "\r",
          "\t",
          "\0",
          "-",
          "0",
          "e999",
          "9".repeat(30),
          "null",
          "😀",
          "%s",
          "&a ",
          "*a",
          "!!binary ",
          "---\n",
          "#");
  private static final TableSchema SCHEMA =
      new TableSchema(
          "t",
          List.of("id"),
          List.of(),
          List.of(
              Column.of("id", ColumnType.INT64),
              Column.of("f", ColumnType.FLOAT64).withNullable(),
              Column.of("s", ColumnType.STRING),
              Column.of("b", ColumnType.BYTES).withNullable(),
              Column.of("at", ColumnType.TIMESTAMP).withNullable()));
  private static final Catalog CATALOG =
      Catalog.EMPTY
          .apply(new SchemaChange.CreateTable(SCHEMA))
          .apply(new SchemaChange.CreateCollection("c"));

  private final Random random = new Random(1);
  @TempDir Path directory;

  @Test
  void readsOrRefusesMutatedCsv() throws IOException {
    ImportTarget.Table table =
        new ImportTarget.Table(
            CATALOG, "t", false, new FieldParser(null, false), ExternalLimits.NONE);
    fuzzImport(
        "id,f,s,b,at\n1,1.5e3,\"a,\"\"b\",AA==,2030-01-01 00:00:00Z\n-2,,,,\n",
        table,
        () -> new CsvRowParser(table, new Dialect(',', null, null, null, null, null)));
    fuzzImport(
        "1\t1.5e3\ta\\tb\t\\\\x00\t2030-01-01 00:00:00+00\n-2\t\\N\t\t\\N\t\\N\n",
        table,
        () -> new PostgresTextParser(table, new Dialect('\t', null, null, null, null, null), true));
  }

  @Test
  void readsOrRefusesMutatedJsonLines() throws IOException {
    ImportTarget target =
        new ImportTarget.DocumentCollection(CATALOG, "c", false, false, ExternalLimits.NONE);
    fuzzImport(
        "{\"key\":\"k\",\"value\":{\"a\":[1.5,null]}}\n{\"key\":\"\\u00e9\",\"value\":0}\n",
        target,
        () -> new JsonLinesParser(target));
    fuzzImport(
        "[{'_id':{'$oid':'ab'},'a':{'$date':{'$numberLong':'-1'}},'b':{'$binary':{'base64':'AA==','subType':'04'}}}]"
            .replace('\'', '"'),
        target,
        () -> new MongoExportParser(target));
  }

  @Test
  void readsOrRefusesMutatedConfiguration() throws IOException {
    fuzzFile(
        """
        cluster_id: "c"
        replicas: 1
        shards: {coordinator: 1, row: 2, document: 2}
        founding_nodes: 1
        nodes:
          - {id: 0, name: n, roles: [coordinator, row, document], host: localhost,
             peer_port: 1, grpc_port: 2, http_port: 3}
        settings:
          outcome_retention: 60s
        """,
        IllegalArgumentException.class,
        ConfigFile::read);
  }

  private void fuzzImport(String original, ImportTarget target, Supplier<RecordParser> parsers)
      throws IOException {
    fuzzFile(
        original,
        CommandException.class,
        file ->
            new InputFile(file, UTF_8, parsers)
                .readRecords(input -> target.validateOperation(input.operation())));
  }

  private void fuzzFile(
      String original, Class<? extends RuntimeException> expectedError, Consumer<Path> reader)
      throws IOException {
    Path file = directory.resolve("input");
    int acceptedCount = 0;
    for (int i = 0; i < ITERATION_COUNT; i++) {
      StringBuilder text = new StringBuilder(original);
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        int index = random.nextInt(text.length());
        text.replace(
            index, index + random.nextInt(3), FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
      }
      Files.deleteIfExists(file);
      Files.write(file, text.toString().getBytes(UTF_8));
      try {
        reader.accept(file);
        acceptedCount++;
      } catch (RuntimeException e) {
        assertThat(e).as("%s", text).isInstanceOf(expectedError).hasMessageContaining("" + file);
      }
    }
    assertThat(acceptedCount).isPositive();
  }
}
