package io.twofold.document.participant;

import io.twofold.document.json.JsonTree;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.RangeLister;
import io.twofold.document.store.index.CollectionIndexes;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scans one shard's page of an index. An entry only proposes its document, which is locked, read
 * and checked against it (R184).
 */
final class LookupExecution extends ScanExecution {
  private final DocumentCommand.Lookup lookup;
  private final DocumentIndex index;
  private final Set<ByteKey> examinedEntries = new HashSet<>();

  LookupExecution(
      DocumentBranch branch,
      DocumentCommand.Lookup lookup,
      DocumentIndex index,
      Consumer<byte[]> onPage) {
    super(branch.participant, branch, lookup.scan(), onPage);
    this.lookup = lookup;
    this.index = index;
  }

  @Override
  void start() {
    byte[] valueKey = lookup.valueKey();
    if (valueKey == null) {
      super.start();
    } else {
      lockRange(IndexLocks.toLockKey(valueKey));
    }
  }

  @Override
  byte[] addRange(ByteKey toKey) {
    return participant.indexLocks().addRange(branch, scan.key(), toKey);
  }

  @Override
  void listStoredKeys(ByteKey toKey, int limit, Consumer<RangeLister.Listing> onListed) {
    ((IndexedStore) participant.store())
        .listEntries(
            scan.key(),
            toKey,
            limit,
            RangeLister.NO_VERSION,
            branch::isActive,
            listing -> {
              if (listing.isComplete()) {
                onListed.accept(listing);
              } else if (branch.isActive()) {
                String message =
                    "a shard is building index %s of collection %s"
                        .formatted(
                            index.definition().name(),
                            participant.collections().getName(index.collectionId()));
                branch.refuse(new TransactionError(ErrorCode.UNAVAILABLE, message));
              }
            });
  }

  @Override
  List<ByteKey> listOwnKeys(ByteKey toKey) {
    return IndexLocks.listOwnEntries(branch, scan.key(), toKey);
  }

  @Override
  Set<ByteKey> getExaminedEntries() {
    return examinedEntries;
  }

  @Override
  Stream<ByteKey> streamUnreadDocuments() {
    return super.streamUnreadDocuments().map(entryKey -> EntryKeys.toDocumentKey(entryKey.bytes()));
  }

  @Override
  void readDocument(ByteKey entryKey) {
    examinedEntries.add(entryKey);
    new DocumentRead(
            branch,
            EntryKeys.toDocumentKey(entryKey.bytes()),
            lookup.path(),
            false,
            (hold, text) -> checkDocument(entryKey, hold, text))
        .run();
  }

  private void checkDocument(ByteKey entryKey, DocumentHold hold, byte @Nullable [] text) {
    ValueMapping mapping = ValueMapping.of(participant.store());
    boolean isEdited = hold.getDraft().hasEdits();
    participant
        .access()
        .<byte @Nullable []>examineValue(
            branch,
            text == null ? 0 : text.length,
            () -> {
              JsonTree body = new JsonTree(text);
              JsonTree stored = isEdited ? CollectionIndexes.normalizeBody(body, mapping) : body;
              return entryKey.equals(index.findEntry(hold.key, stored))
                  ? scan.selectValue(text, "", mapping)
                  : null;
            },
            selected -> onExamined(entryKey, hold.getDraft(), selected));
  }
}
