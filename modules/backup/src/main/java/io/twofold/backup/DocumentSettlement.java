package io.twofold.backup;

import io.twofold.document.json.Edit;
import io.twofold.document.json.JsonTree;
import io.twofold.document.participant.Intent;
import io.twofold.document.participant.IntentToken;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.runtime.ByteKey;
import io.twofold.storage.KeyValue;
import io.twofold.transaction.AttemptId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Settles a document shard. The backup holds each document's JSON text under its body's key. */
final class DocumentSettlement implements ShardSettlement {
  private final Set<Integer> collectionIds = new HashSet<>();
  private final Map<AttemptId, byte[]> committedVotes;
  private final Map<ByteKey, List<Edit>> patches = new HashMap<>();

  DocumentSettlement(Catalog catalog, Map<AttemptId, byte[]> committedVotes) {
    catalog.collections().values().forEach(collection -> collectionIds.add(collection.id()));
    this.committedVotes = committedVotes;
  }

  int getPreparedKeyspace() {
    return DocumentFormat.ATTACHMENT_KEYSPACE;
  }

  @Override
  public int getValueKeyspace() {
    return DocumentFormat.BODY_KEYSPACE;
  }

  void addPrepared(KeyValue entry) {
    ByteKey key = DocumentFormat.toDocumentKey(entry.key());
    DocumentFormat.Attachment attachment = DocumentFormat.Attachment.decode(entry.value());
    Intent intent = Intent.decode(attachment.bytes());
    byte[] voteToken = committedVotes.get(intent.attempt());
    IntentToken token = new IntentToken(key, attachment.version());
    if (voteToken != null && IntentToken.decodeVoteToken(voteToken).contains(token)) {
      byte[] bodyKey = DocumentFormat.toRecordKey(DocumentFormat.BODY_KEYSPACE, key);
      patches.put(new ByteKey(bodyKey), intent.patch());
    }
  }

  @Override
  public Set<ByteKey> getChangedKeys() {
    return patches.keySet();
  }

  @Override
  public byte @Nullable [] settleValue(byte[] key, byte @Nullable [] storedValue) {
    if (!collectionIds.contains(DocumentKeys.getCollectionId(DocumentFormat.toDocumentKey(key)))) {
      return null;
    }
    JsonTree body = DocumentFormat.decodeBody(storedValue);
    patches.getOrDefault(new ByteKey(key), List.of()).forEach(body::apply);
    return body.read("");
  }
}
