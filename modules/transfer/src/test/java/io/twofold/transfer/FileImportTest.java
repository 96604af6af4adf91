package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Catalog;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileImportTest {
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
