package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileImportTest {
  @Test
  void batchesOfATableThatReferencesItselfRunOneAtATime(@TempDir Path directory)
      throws IOException {
    TableSchema schema =
        new TableSchema(
            "t",
            List.of("id"),
            List.of(),
            List.of(Column.of("id", ColumnType.INT64), Column.of("parent", ColumnType.INT64)));
    Catalog catalog =
        Catalog.EMPTY
            .apply(new SchemaChange.CreateTable(schema))
            .apply(new SchemaChange.AddIndex("t", "by_parent", List.of("parent"), false, "t"));
    ImportTarget target =
        new ImportTarget.Table(
            catalog, "t", false, new FieldParser(null, false), ExternalLimits.NONE);
    Path path =
        Files.write(
            directory.resolve("t.jsonl"),
            IntStream.range(0, 600).mapToObj("{\"id\":%d,\"parent\":0}"::formatted).toList());
    List<CompletableFuture<Boolean>> batches = new ArrayList<>();
    BatchWriter writer =
        (_, _, _) -> {
          assertThat(batches).allMatch(CompletableFuture::isDone);
          batches.add(
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(false, 300, TimeUnit.MILLISECONDS));
          return batches.getLast();
        };

    FileImport.writeRecords(
        new InputFile(path, UTF_8, () -> new JsonLinesParser(target)), target, "", writer);

    assertThat(batches).hasSize(3);
  }

  /** The first batch frees a unique value that the second needs, and the third is invalid. */
  @Test
  void batchThatOvertookAnotherIsRepeatedAfterADuplicateValue(@TempDir Path directory)
      throws IOException {
    Path path =
        Files.write(
            directory.resolve("c.jsonl"),
            IntStream.range(0, 600).mapToObj("{\"key\":\"%d\",\"value\":1}"::formatted).toList());
    ImportTarget target =
        new ImportTarget.DocumentCollection(
            Catalog.EMPTY.apply(new SchemaChange.CreateCollection("c")),
            "c",
            true,
            false,
            ExternalLimits.NONE);
    InputFile file = new InputFile(path, UTF_8, () -> new JsonLinesParser(target));
    List<String> firstLines = new ArrayList<>();
    BatchWriter writer =
        (batchName, _, _) -> {
          String line = batchName.split("/", -1)[1];
          boolean commits = line.equals("1") || (line.equals("251") && firstLines.contains(line));
          firstLines.add(line);
          return commits
              ? CompletableFuture.completedFuture(false)
              : CompletableFuture.failedFuture(
                  TwofoldException.invalid(ErrorCode.ALREADY_EXISTS, "a duplicate value"));
        };

    assertThatThrownBy(() -> FileImport.writeRecords(file, target, "", writer))
        .hasMessageContaining("The records before line 501 are imported");

    assertThat(firstLines).containsExactly("1", "251", "501", "251", "501");
  }

  @Test
  void batchThatTheClientResentCountsAsImported(@TempDir Path directory) throws IOException {
    Path path = Files.writeString(directory.resolve("a.jsonl"), "{\"key\":\"k\",\"value\":1}");
    ImportTarget target =
        new ImportTarget.DocumentCollection(
            Catalog.EMPTY.apply(new SchemaChange.CreateCollection("c")),
            "c",
            false,
            false,
            ExternalLimits.NONE);
    InputFile file = new InputFile(path, UTF_8, () -> new JsonLinesParser(target));
    TransactionService resending =
        request -> {
          boolean isWrite = request instanceof Request.OneShot;
          Status status = isWrite ? Status.COMMITTED : Status.UNDECIDED;
          return CompletableFuture.completedFuture(
              new Reply(null, status, List.of(), null, isWrite, false, null, null));
        };

    assertThat(FileImport.writeRecords(file, target, "", new TransactionBatchWriter(resending, "")))
        .isEqualTo(new FileImport.Counts(1, 0));
  }
}
