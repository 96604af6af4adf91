package io.twofold.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An administrative call that advances an export's import. Each may be repeated or delayed. */
public sealed interface ImportStep {
  /**
   * Locks {@code stores} if they are empty or absent, or resumes the import of the same export.
   *
   * @param catalogVersion the sender's; the step is refused if an import has begun since
   * @see ImportRecord
   */
  record Begin(long catalogVersion, String exportDigest, List<StoreName> stores, long watermarkMs)
      implements ImportStep {}

  /** Keeps ids from running, and gives them their outcomes once the import is published. */
  record ReserveIds(long token, List<StoredOutcome> outcomes) implements ImportStep {}

  /**
   * What an exported document keeps besides its key and its value.
   *
   * @param writeTimeMs its Unix write time, or 0 for the present time
   * @param hasLongId whether its {@code _id} in MongoDB was a long that fits an int
   */
  record DocumentAttributes(long writeTimeMs, boolean hasLongId) {
    public static final DocumentAttributes NONE = new DocumentAttributes(0, false);
  }

  /**
   * Writes records once for each {@link ImportRecord#BATCH_NAME}.
   *
   * @param attributes by operation index; absent ones are {@link DocumentAttributes#NONE}
   */
  record WriteBatch(
      long token, String batchName, List<Operation> operations, List<DocumentAttributes> attributes)
      implements ImportStep {
    public WriteBatch(long token, String batchName, List<Operation> operations) {
      this(token, batchName, operations, List.of());
    }
  }

  /**
   * Adds an index to a locked store whose records are written, and completes once it serves. Fails
   * with CHANGE_UNDONE if the records violate it.
   *
   * @param addition a {@link SchemaChange.AddIndex} or {@link SchemaChange.AddCollectionIndex}
   */
  record AddIndex(long token, SchemaChange addition) implements ImportStep {}

  /**
   * Makes everything visible.
   *
   * @param source the catalog of the outcomes, if there are any
   * @param expiredTimes the id times above the watermark that were expired in the export's cluster
   */
  record Publish(long token, @Nullable Catalog source, TimeRanges expiredTimes)
      implements ImportStep {
    public Publish(long token, @Nullable Catalog source) {
      this(token, source, TimeRanges.EMPTY);
    }
  }

  /** Has the cluster empty the stores and release the ids. It does not wait for that. */
  record Abort(long token) implements ImportStep {}

  /** An id, and its outcome in the encoding of a coordinator shard. */
  @SuppressWarnings("ArrayRecordComponent")
  record StoredOutcome(String id, byte[] outcome) {}

  /**
   * The import's state after a step.
   *
   * @param isRepeated whether an earlier call had begun the import or written the batch
   * @param conflictingIds the ids that keep another outcome, which they had in this cluster
   */
  record Response(
      long token, ImportRecord.Phase phase, boolean isRepeated, List<String> conflictingIds) {
    public static Response of(ImportRecord record, boolean isRepeated) {
      return new Response(record.token(), record.phase(), isRepeated, List.of());
    }
  }
}
