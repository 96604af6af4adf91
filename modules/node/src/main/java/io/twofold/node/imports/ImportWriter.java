package io.twofold.node.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.coordinator.gateway.Gateway;
import io.twofold.coordinator.outcome.OutcomeImport;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportRecord;
import io.twofold.model.ImportStep;
import io.twofold.model.ImportStep.DocumentAttributes;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.node.SnapshotScan;
import io.twofold.transaction.InternalArgument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Writes records and outcomes under the lock of an import. Thread-safe. */
record ImportWriter(Gateway gateway) {
  private static final int BATCH_TIMEOUT_MS = 20_000;

  /**
   * Commits a batch once, and completes with whether an earlier call had done so.
   *
   * @param skipsTriggers whether every shard knows {@link InternalArgument.ExportedRow}
   */
  CompletableFuture<Boolean> writeBatch(
      ImportRecord holder,
      String batchName,
      List<Operation> operations,
      List<DocumentAttributes> attributes,
      boolean skipsTriggers) {
    if (!ImportRecord.BATCH_NAME.matcher(batchName).matches()) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "batch name '%s' must match %s".formatted(batchName, ImportRecord.BATCH_NAME));
    }
    Map<Integer, InternalArgument> arguments = new HashMap<>();
    attributes.stream()
        .limit(operations.size())
        .map(each -> new InternalArgument.WriteTime(each.writeTimeMs(), each.hasLongId()))
        .forEach(argument -> arguments.put(arguments.size(), argument));
    for (int index = 0; index < operations.size(); index++) {
      if (skipsTriggers && operations.get(index) instanceof Operation.RowOperation) {
        arguments.put(index, new InternalArgument.ExportedRow());
      }
    }
    return submitBatch(holder, batchName, operations, arguments, 0);
  }

  /** Deletes the records of a page of a {@link SnapshotScan}. */
  CompletableFuture<?> deletePage(
      ImportRecord holder, Catalog catalog, StoreName store, Result page, String pageId) {
    List<Operation> deletions = listDeletions(catalog, store, page);
    String digest = UUID.nameUUIDFromBytes(pageId.getBytes(UTF_8)).toString().replace("-", "");
    return deletions.isEmpty()
        ? CompletableFuture.allOf()
        : writeBatch(holder, digest + "/0", deletions, List.of(), false);
  }

  private static List<Operation> listDeletions(Catalog catalog, StoreName store, Result page) {
    return page instanceof Result.Rows rows
        ? rows.rows().stream()
            .map(row -> createDeletion(catalog.getTable(store.name()).schema(), row))
            .toList()
        : ((Result.Documents) page)
            .documents().stream()
                .<Operation>map(
                    document -> new Operation.DocumentDelete(store.name(), document.key()))
                .toList();
  }

  private static Operation createDeletion(TableSchema schema, Map<String, Value> row) {
    Map<String, Value> key = new TreeMap<>(row);
    key.keySet().removeIf(name -> !schema.isKeyColumn(name));
    key.replaceAll((name, value) -> schema.getColumn(name).type().allowExtendedYear(value));
    return new Operation.RowDelete(schema.name(), key);
  }

  /** An id that an earlier call left aborted stays so, and the batch moves on to a derived id. */
  private CompletableFuture<Boolean> submitBatch(
      ImportRecord holder,
      String batchName,
      List<Operation> operations,
      Map<Integer, InternalArgument> arguments,
      int abortCount) {
    String id = holder.formatBatchId(batchName, abortCount);
    return gateway
        .submitImportBatch(new Request.OneShot(id, operations, BATCH_TIMEOUT_MS), arguments, holder)
        .thenCompose(
            reply -> {
              if (reply.isCommitted()) {
                return CompletableFuture.completedFuture(reply.duplicate());
              }
              boolean isAborted = reply.status() == Status.ABORTED;
              if (isAborted && reply.duplicate()) {
                return submitBatch(holder, batchName, operations, arguments, abortCount + 1);
              }
              boolean isTemporary =
                  reply.status() == Status.RETRY || reply.status() == Status.UNKNOWN;
              throw new TwofoldException(
                  isTemporary ? reply.status() : Status.INVALID, requireNonNull(reply.error()));
            });
  }

  /**
   * Completes with the ids that keep another outcome. Fails with ID_CONFLICT if a commit is aborted
   * in this cluster, since its retry under a derived id would apply it twice.
   */
  CompletableFuture<List<String>> reserveIds(
      long token, List<ImportStep.StoredOutcome> entries, int clusterVersion) {
    List<CompletableFuture<Boolean>> results =
        entries.stream().map(entry -> reserveId(token, entry, clusterVersion)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                IntStream.range(0, entries.size())
                    .filter(index -> !results.get(index).join())
                    .mapToObj(index -> entries.get(index).id())
                    .toList());
  }

  /** Completes with whether the id will have the entry's outcome, or has expired. */
  private CompletableFuture<Boolean> reserveId(
      long token, ImportStep.StoredOutcome entry, int clusterVersion) {
    CoordinatorRequest request = OutcomeImport.createOutcomeRequest(token, entry, clusterVersion);
    Status exported = OutcomeImport.decodeStatus(entry.outcome());
    return gateway
        .deliver(request)
        .thenApply(
            reply -> {
              if (exported == Status.COMMITTED
                  && (reply.status() == Status.ABORTED || reply.outcome() == Status.ABORTED)) {
                throw TwofoldException.invalid(
                    ErrorCode.ID_CONFLICT,
                    "id \"%s\" is COMMITTED in the export but ABORTED here, so its retry would apply twice"
                        .formatted(entry.id()));
              }
              return switch (reply.status()) {
                case COMMITTED, ABORTED, ID_CONFLICT -> reply.status() == exported;
                case EXPIRED -> true;
                default ->
                    throw new TwofoldException(reply.status(), requireNonNull(reply.error()));
              };
            });
  }
}
