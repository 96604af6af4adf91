package io.twofold.document.external;

import static io.twofold.document.external.DocumentDatabase.NO_RECORD;

import io.twofold.document.external.DatabaseSession.Outcome;
import io.twofold.document.external.DocumentDatabase.EncodedPatch;
import io.twofold.document.external.DocumentDatabase.Write;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.document.store.AbsentVersions;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.Document;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each compare-and-set is one of the database's own.
 *
 * <p>A document with neither body nor attachment has no record, so that other readers of the
 * database see no tombstones. Its version comes from {@link AbsentVersions}. The database can
 * compare only its absence, so a delayed call may create a record after a later deletion. For that
 * reason a record is never created with a body: a late one holds at most an intent that no vote
 * names, which is aborted when it is found.
 */
final class DirectStore extends ExternalDocumentStore {
  /** What an attachment may hold beside the encoded edits. */
  private static final int ATTACHMENT_HEADER_BYTES = 128;

  DirectStore(
      ReplicatedStore log,
      DocumentDatabase database,
      Supplier<Catalog> catalog,
      BodyWorker worker) {
    super(log, database, catalog, worker);
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    session.read(
        key,
        projection != null,
        state -> {
          Document document = describe(key, state);
          if (consistency == Consistency.POSSIBLY_STALE) {
            project(key, document, state, List.of(), projection, callback);
            return;
          }
          session.confirmReads(
              outcome -> {
                if (outcome == Outcome.DURABLE) {
                  project(key, document, state, List.of(), projection, callback);
                } else {
                  get(key, projection, consistency, callback);
                }
              });
        });
  }

  @Override
  public void compareAndSet(
      ByteKey key,
      long expectedVersion,
      List<Edit> patch,
      byte[] attachment,
      LongConsumer callback) {
    Runnable onConflict = () -> callback.accept(CONFLICT);
    if (patch.isEmpty()) {
      readVersion(
          key,
          expectedVersion,
          false,
          state -> writeRecord(key, state, null, state.outline(), attachment, callback),
          onConflict);
      return;
    }
    planPatch(
        key,
        expectedVersion,
        patch,
        false,
        (state, plan) -> {
          if (plan instanceof PatchPlan.Ready ready) {
            writeRecord(key, state, ready.patch(), ready.outline(), attachment, callback);
          } else {
            callback.accept(INVALID_PATCH);
          }
        },
        onConflict);
  }

  /** Plans the patch exactly as {@link #compareAndSet} will. */
  @Override
  public void validatePatch(
      ByteKey key, long version, List<Edit> patch, Consumer<@Nullable EditException> callback) {
    planPatch(
        key,
        version,
        patch,
        false,
        (state, plan) ->
            callback.accept(
                plan instanceof PatchPlan.Invalid(EditException cause)
                    ? cause
                    : checkRecordSize(state, patch)),
        () -> callback.accept(null));
  }

  private @Nullable EditException checkRecordSize(RecordState state, List<Edit> patch) {
    long size = ATTACHMENT_HEADER_BYTES + state.storedSize() + Edit.estimateSize(patch);
    return size <= database.getMaxRecordSize()
        ? null
        : new EditException(
            ErrorCode.TOO_LARGE,
            "it and its pending writes would take %d bytes in the database, the limit is %d"
                .formatted(size, database.getMaxRecordSize()));
  }

  private void writeRecord(
      ByteKey key,
      RecordState state,
      @Nullable EncodedPatch patch,
      Outline outline,
      byte[] attachment,
      LongConsumer callback) {
    boolean deletesRecord = !outline.exists() && attachment.length == 0;
    if (state.version() == NO_RECORD && (patch != null || deletesRecord)) {
      RecordState empty =
          new RecordState(session.issueVersion(), NO_ATTACHMENT, Outline.ABSENT, 0, null);
      sendWrite(
          key,
          state,
          null,
          empty,
          () -> writeRecord(key, empty, patch, outline, attachment, callback),
          callback);
      return;
    }
    long version = session.issueVersion();
    if (deletesRecord) {
      absentVersions.raise(key, version);
    }
    RecordState result =
        new RecordState(
            deletesRecord ? NO_RECORD : version,
            attachment,
            outline,
            patch == null ? state.storedSize() : patch.storedSize(),
            null);
    sendWrite(key, state, patch, result, () -> callback.accept(version), callback);
  }

  private void sendWrite(
      ByteKey key,
      RecordState state,
      @Nullable EncodedPatch patch,
      RecordState result,
      Runnable onDurable,
      LongConsumer onConflict) {
    session.write(
        new Write(
            key,
            state.version(),
            result.version(),
            patch,
            result.attachment(),
            result.outline().exists()),
        result,
        outcome -> {
          if (outcome == Outcome.DURABLE) {
            onDurable.run();
          } else {
            onConflict.accept(CONFLICT);
          }
        });
  }
}
