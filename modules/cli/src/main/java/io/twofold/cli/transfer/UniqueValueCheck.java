package io.twofold.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.backup.Backup;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.Catalog;
import io.twofold.model.TableIndexes;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.runtime.ByteKey;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses a backup in which MongoDB would give two spellings in a unique index the same value. It
 * keeps only hashes until they repeat, and reads the backup again only if a spelling changes.
 */
final class UniqueValueCheck {
  private final Catalog catalog;
  private final IntSet respelledHashes = new IntOpenHashSet();

  /** A document's value in one index. {@code isRespelled} if MongoDB changes its encoding. */
  private record Claim(String indexName, ByteKey valueKey, boolean isRespelled) {}

  UniqueValueCheck(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Must see each document, which MongoDB can store, before {@link #requireDistinct}. */
  void addDocument(String collection, String json) {
    for (Claim claim : listClaims(collection, json)) {
      if (claim.isRespelled) {
        respelledHashes.add(claim.valueKey.hashCode());
      }
    }
  }

  void requireDistinct(Backup backup) throws IOException {
    if (respelledHashes.isEmpty()) {
      return;
    }
    IntSet seenHashes = new IntOpenHashSet();
    IntSet repeatedHashes = new IntOpenHashSet();
    backup.readDocuments(
        (collection, _, json) -> {
          for (Claim claim : listClaims(collection, json)) {
            int hash = claim.valueKey.hashCode();
            if (respelledHashes.contains(hash) && !seenHashes.add(hash)) {
              repeatedHashes.add(hash);
            }
          }
        });
    Map<ByteKey, String> holders = new HashMap<>();
    backup.readDocuments(
        (collection, key, json) -> {
          for (Claim claim : listClaims(collection, json)) {
            String holder =
                repeatedHashes.contains(claim.valueKey.hashCode())
                    ? holders.putIfAbsent(claim.valueKey, key)
                    : null;
            if (holder != null) {
              throw RestoreCheck.createDocumentError(
                  collection,
                  key,
                  "in MongoDB, it would have the values of document '%s' in unique index %s"
                      .formatted(holder, claim.indexName));
            }
          }
        });
  }

  private List<Claim> listClaims(String collectionName, String json) {
    Catalog.DocumentCollection collection = catalog.getCollection(collectionName);
    List<TableIndexes.Index> definitions =
        collection.indexes().definitions().stream().filter(TableIndexes.Index::isUnique).toList();
    if (definitions.isEmpty()) {
      return List.of();
    }
    byte[] text = json.getBytes(UTF_8);
    JsonTree given = new JsonTree(text);
    JsonTree stored = new JsonTree(BsonMapping.INSTANCE.normalize(text));
    // The entry of the empty name is its value key.
    ByteKey emptyKey = DocumentKeys.encode(collection.id(), "");
    List<Claim> claims = new ArrayList<>();
    for (TableIndexes.Index definition : definitions) {
      DocumentIndex index = new DocumentIndex(collection.id(), definition);
      ByteKey valueKey = index.findEntry(emptyKey, stored);
      if (valueKey != null && !EntryKeys.hasNullValue(valueKey.bytes())) {
        claims.add(
            new Claim(
                definition.name(), valueKey, !valueKey.equals(index.findEntry(emptyKey, given))));
      }
    }
    return claims;
  }
}
