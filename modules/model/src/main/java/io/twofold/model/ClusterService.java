package io.twofold.model;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Schemas and topology. Thread-safe. Futures fail with {@link TwofoldException}. */
public interface ClusterService {
  /** What to locate. */
  sealed interface Target {
    record Row(String table, Map<String, Value> partitionKey) implements Target {}

    record Document(String collection, String key) implements Target {}

    record TransactionId(String id) implements Target {}
  }

  /**
   * Returns a token for one change. However often the change is sent with it, it applies at most
   * once, and never after a later change to the same table, collection or nodes.
   */
  CompletableFuture<ChangeToken> issueChangeToken();

  /** Applies a change, and completes once it is durable and every later request sees it. */
  default CompletableFuture<Catalog> changeSchema(SchemaChange change) {
    return changeSchema(change, null);
  }

  CompletableFuture<Catalog> changeSchema(SchemaChange change, @Nullable ChangeToken token);

  CompletableFuture<Catalog> getCatalog();

  /**
   * Returns what {@link SchemaChange.AlterAndAttachTables} would do. It changes nothing, and reads
   * no rows.
   */
  CompletableFuture<AttachmentPlan> planAttachment(List<String> tableNames);

  /**
   * Draws {@code count} values from the PostgreSQL sequence of an attached table's serial or
   * identity column.
   */
  CompletableFuture<List<Long>> fetchNextValues(String table, String column, int count);

  /**
   * Moves the PostgreSQL sequence of a column, if it has one, past those of {@code usedValues} that
   * are within its range. Completes with the two ends of that range, or with none without a
   * sequence.
   */
  CompletableFuture<List<Long>> advanceSequence(String table, String column, List<Long> usedValues);

  CompletableFuture<ClusterStatus> getStatus();

  /** Records a change, and completes with the status after it. Replicas move afterwards. */
  default CompletableFuture<ClusterStatus> changeCluster(ClusterChange change) {
    return changeCluster(change, null);
  }

  CompletableFuture<ClusterStatus> changeCluster(ClusterChange change, @Nullable ChangeToken token);

  CompletableFuture<ClusterStatus.ShardStatus> locate(Target target);

  /** Asks every shard about its open transactions and locks. */
  CompletableFuture<Inspection> inspect();

  /** Passes one message of the {@code backup} command to a node and returns its answer. */
  CompletableFuture<byte[]> exchangeBackupMessage(byte[] message);

  /** Runs one step of the {@code import} command's load of an export. */
  CompletableFuture<ImportStep.Response> runImportStep(ImportStep step);

  ArchiveService getArchive();

  ColdService getColdTier();

  /** Deletes the results that a resend of {@code id} would repeat. The id keeps its outcome. */
  CompletableFuture<Void> forgetResults(String id);

  /**
   * Completes, once each event loop of the serving node has run, with the reason why that node
   * cannot work. A client's connection has no node of its own.
   */
  default CompletableFuture<Optional<String>> findNodeFault() {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
