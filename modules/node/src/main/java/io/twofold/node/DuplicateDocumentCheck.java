package io.twofold.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.document.json.JsonTree;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import io.twofold.model.TransactionService;
import io.twofold.model.Value;
import io.twofold.runtime.ByteKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Is {@link ConstraintCheck} for a unique index of a collection. */
final class DuplicateDocumentCheck implements RunningChecks.Check {
  private static final int PAGE_DOCUMENT_COUNT = 2_000;

  private final String collectionName;
  private final DocumentIndex index;
  private final SnapshotScan scan;

  /** Has no value if it is from another check. */
  private Result.@Nullable ScannedDocument lastDocument;

  private @Nullable String duplicate;

  DuplicateDocumentCheck(
      TransactionService transactions,
      Catalog.DocumentCollection collection,
      TableIndexes.Index definition) {
    this.collectionName = collection.name();
    this.index = new DocumentIndex(collection.id(), definition);
    this.scan =
        new SnapshotScan(
                transactions::submit,
                List.of(StoreName.ofCollection(collectionName)),
                PAGE_DOCUMENT_COUNT,
                (_, page, _) -> checkPage(((Result.Documents) page).documents()))
            .useIndex(definition)
            .selectPath(index.getReadPath());
  }

  @Override
  public void trackPosition(
      CheckProgress.@Nullable Position start, Consumer<CheckProgress.Position> listener) {
    if (start != null) {
      lastDocument = new Result.ScannedDocument(start.lastKey().getFirst().asString(), null);
    }
    scan.trackCursor(
        start == null ? null : start.cursor(),
        cursor -> {
          if (lastDocument != null) {
            listener.accept(
                new CheckProgress.Position(cursor, List.of(Value.of(lastDocument.key()))));
          }
        });
  }

  /** Completes with the description of the first duplicate, if there is one. */
  @Override
  public CompletableFuture<Optional<String>> findViolation() {
    return scan.scanStores().thenApply(_ -> Optional.ofNullable(duplicate));
  }

  private CompletableFuture<?> checkPage(List<Result.ScannedDocument> documents) {
    if (documents.isEmpty()) {
      return CompletableFuture.allOf();
    }
    for (int position = 1; position < documents.size(); position++) {
      reportIfDuplicate(documents.get(position - 1), documents.get(position));
    }
    return checkBoundary(documents.getFirst()).thenRun(() -> lastDocument = documents.getLast());
  }

  /** The previous page may be of another snapshot, so its last document is read again. */
  private CompletableFuture<?> checkBoundary(Result.ScannedDocument first) {
    Result.ScannedDocument previous = lastDocument;
    if (previous == null
        || previous.key().equals(first.key())
        || (previous.json() != null && !areDuplicates(previous, first))) {
      return CompletableFuture.allOf();
    }
    Operation get =
        new Operation.DocumentGet(collectionName, previous.key(), index.getReadPath(), false);
    return scan.readSnapshot(List.of(get))
        .thenAccept(
            reply -> {
              if (reply.results().getFirst() instanceof Result.Document current) {
                reportIfDuplicate(
                    new Result.ScannedDocument(previous.key(), current.json()), first);
              }
            });
  }

  private void reportIfDuplicate(Result.ScannedDocument first, Result.ScannedDocument second) {
    if (duplicate == null && areDuplicates(first, second)) {
      duplicate =
          "documents '%s' and '%s' have the same values at %s"
              .formatted(first.key(), second.key(), String.join(", ", index.getPaths()));
      scan.stopAfterPage();
    }
  }

  private boolean areDuplicates(Result.ScannedDocument first, Result.ScannedDocument second) {
    byte[] valueKey = findValueKey(first);
    return valueKey != null
        && !EntryKeys.hasNullValue(valueKey)
        && Arrays.equals(valueKey, findValueKey(second));
  }

  private byte @Nullable [] findValueKey(Result.ScannedDocument document) {
    ByteKey entryKey =
        index.findEntry(
            DocumentKeys.encode(index.collectionId(), document.key()),
            new JsonTree(requireNonNull(document.json()).getBytes(UTF_8)),
            index.getReadPath());
    return entryKey == null ? null : EntryKeys.getValueKey(entryKey.bytes());
  }
}
