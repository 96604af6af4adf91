package io.twofold.document.external;

import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentFormat;
import io.twofold.replication.ShardView;
import io.twofold.storage.Page;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The documents of a database, with the index entries that stay in their shard.
 *
 * @param entries a view of the shard, or null if no collection has an index
 */
record IndexedDatabaseView(DatabaseView documents, @Nullable ShardView entries)
    implements ShardView, ValueMapping.Provider {
  @Override
  public void scan(Query query, Consumer<Page> onPage, Consumer<String> onFailure) {
    scanIfNeeded(query, () -> true, onPage, onFailure);
  }

  @Override
  public void scanIfNeeded(
      Query query, BooleanSupplier isNeeded, Consumer<Page> onPage, Consumer<String> onFailure) {
    byte keyspace = query.fromKey()[0];
    if (keyspace != DocumentFormat.INDEX_KEYSPACE
        && keyspace != DocumentFormat.INDEX_STATE_KEYSPACE) {
      documents.scanIfNeeded(query, isNeeded, onPage, onFailure);
    } else if (entries == null) {
      onPage.accept(new Page(List.of(), false));
    } else {
      entries.scanIfNeeded(query, isNeeded, onPage, onFailure);
    }
  }

  @Override
  public ValueMapping getValueMapping() {
    return documents.getValueMapping();
  }

  @Override
  public Cost getCost() {
    return (entries == null ? documents : entries).getCost();
  }

  @Override
  public void close() {
    documents.close();
    if (entries != null) {
      entries.close();
    }
  }
}
