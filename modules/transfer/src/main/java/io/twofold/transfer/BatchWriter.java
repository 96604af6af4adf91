package io.twofold.transfer;

import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Operation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits the batches of a file, each at most once however often the file is imported. */
public interface BatchWriter {
  /**
   * Completes with whether an earlier run had written the batch, or fails with a {@link
   * TwofoldException}.
   *
   * @param batchName an {@link ImportRecord#BATCH_NAME}
   * @param attributes one for each operation; only the import of an export keeps them
   */
  CompletableFuture<Boolean> writeBatch(
      String batchName, List<Operation> operations, List<DocumentAttributes> attributes);
}
