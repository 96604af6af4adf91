package io.twofold.transfer.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Operation;
import io.twofold.model.TwofoldException;
import io.twofold.transfer.BatchWriter;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Writes only those inserts of a batch whose keys are absent. */
public record AbsentKeyWriter(BatchWriter writer) implements BatchWriter {
  @Override
  public CompletableFuture<Boolean> writeBatch(
      String batchName, List<Operation> inserts, List<DocumentAttributes> attributes) {
    return writer
        .writeBatch(batchName, inserts, attributes)
        .exceptionallyCompose(
            failure -> {
              if (!(failure.getCause() instanceof TwofoldException cause)
                  || cause.getError().code() != ErrorCode.ALREADY_EXISTS) {
                return CompletableFuture.failedFuture(failure);
              }
              if (inserts.size() == 1) {
                return CompletableFuture.completedFuture(true);
              }
              int middle = inserts.size() / 2;
              return writeBatch(
                      deriveName(batchName, 0),
                      inserts.subList(0, middle),
                      attributes.subList(0, middle))
                  .thenCompose(
                      _ ->
                          writeBatch(
                              deriveName(batchName, 1),
                              inserts.subList(middle, inserts.size()),
                              attributes.subList(middle, inserts.size())));
            });
  }

  private static String deriveName(String batchName, int halfIndex) {
    return UUID.nameUUIDFromBytes(batchName.getBytes(UTF_8)).toString().replace("-", "")
        + "/"
        + halfIndex;
  }
}
