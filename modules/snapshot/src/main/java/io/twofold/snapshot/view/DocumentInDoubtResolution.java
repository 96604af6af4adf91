package io.twofold.snapshot.view;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.participant.DocumentSnapshotReads;
import io.twofold.document.participant.Intent;
import io.twofold.document.participant.IntentToken;
import io.twofold.document.store.BackupDocument;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.SnapshotRead;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Settles a document shard. Each document's JSON text is under its body's key. */
final class DocumentInDoubtResolution implements ShardInDoubtResolution {
  /** Is shared with the node's other views, so nothing is derived from it in advance (R31). */
  private final Catalog catalog;

  private final NavigableMap<ByteKey, List<Edit>> patches = new TreeMap<>();

  private final ValueMapping mapping;

  /** The result of the last search, since the records of a page are ordered by collection. */
  private volatile CollectionName lastName = new CollectionName(-1, null);

  private record CollectionName(int id, @Nullable String name) {}

  DocumentInDoubtResolution(Catalog catalog, ValueMapping mapping) {
    this.mapping = mapping;
    this.catalog = catalog;
  }

  @Override
  public byte getPreparedKeyspace() {
    return DocumentFormat.ATTACHMENT_KEYSPACE;
  }

  @Override
  public void addPrepared(
      List<ReplicatedStore.Entry> records, Map<AttemptId, byte[]> committedVotes) {
    Map<AttemptId, Set<IntentToken>> committedTokens = new HashMap<>();
    committedVotes.forEach(
        (attempt, vote) ->
            committedTokens.put(attempt, new HashSet<>(IntentToken.decodeVoteToken(vote))));
    for (ReplicatedStore.Entry entry : records) {
      ByteKey key = DocumentFormat.toDocumentKey(entry.key());
      DocumentFormat.Attachment attachment = DocumentFormat.Attachment.decode(entry.value());
      Intent intent = Intent.decode(attachment.bytes());

      IntentToken token = new IntentToken(key, attachment.version());
      if (committedTokens.getOrDefault(intent.attempt(), Set.of()).contains(token)) {
        byte[] bodyKey = DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, key);
        patches.put(new ByteKey(bodyKey), intent.patch().decodeEdits());
      }
    }
  }

  @Override
  public NavigableSet<ByteKey> getChangedKeys() {
    return patches.navigableKeySet();
  }

  @Override
  public byte @Nullable [] settleValue(byte[] key, byte @Nullable [] storedValue) {
    if (key[0] != DocumentFormat.BODY_KEYSPACE) {
      // Index entries and states need no settling, since a lookup checks each document.
      return storedValue;
    }
    ByteKey documentKey = DocumentFormat.toDocumentKey(key);
    String collectionName = findCollectionName(DocumentKeys.getCollectionId(documentKey));
    if (collectionName == null) {
      return null;
    }
    JsonTree body = DocumentFormat.decodeViewBody(storedValue);
    if (body == null) {
      String message =
          DocumentKeys.describeDocument(documentKey, collectionName)
              + " "
              + Document.LOST_BODY_MESSAGE;
      throw new TwofoldException(
          Status.RETRY, new TransactionError(ErrorCode.SNAPSHOT_LOST, message));
    }
    List<Edit> patch = patches.getOrDefault(new ByteKey(key), List.of());
    patch.forEach(body::apply);
    byte[] text = body.read("");
    return text == null || patch.isEmpty() ? text : mapping.normalize(text);
  }

  @Override
  public byte @Nullable [] settleBackupValue(byte[] key, byte @Nullable [] storedValue) {
    byte[] text = settleValue(key, storedValue);
    if (text == null) {
      return null;
    }
    long writeTimeMs =
        storedValue == null || patches.containsKey(new ByteKey(key))
            ? WriteTimes.PENDING
            : DocumentFormat.decodeViewWriteTimeMs(storedValue);
    return new BackupDocument(
            text, writeTimeMs, storedValue != null && DocumentFormat.hasLongId(storedValue))
        .toBytes();
  }

  @Override
  public SnapshotRead decodeRead(byte[] command) {
    return DocumentSnapshotReads.decode(command, catalog, mapping);
  }

  private @Nullable String findCollectionName(int id) {
    CollectionName found = lastName;
    if (found.id != id) {
      found =
          new CollectionName(
              id,
              catalog.collections().values().stream()
                  .filter(collection -> collection.id() == id)
                  .map(Catalog.DocumentCollection::name)
                  .findAny()
                  .orElse(null));
      lastName = found;
    }
    return found.name;
  }
}
