package io.twofold.replication;

import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.state.StoreView;
import java.util.List;
import java.util.function.Consumer;

/** The {@link ShardView} of a replica's own storage. */
record LocalView(StoreView view) implements ShardView {
  @Override
  public void scan(Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    view.scan(
        new KeyRange(query.fromKey(), query.toKey()),
        query.isReversed() ? ScanOrder.DESCENDING : ScanOrder.ASCENDING,
        query.maxCount(),
        query.maxBytes(),
        page -> onPage.accept(new ShardView.Page(toEntries(page.getEntries()), page.isFull())));
  }

  @Override
  public Cost getCost() {
    return new Cost(view.getPinnedBytes(), view.getWrittenBytes());
  }

  @Override
  public void close() {
    view.close();
  }

  private static List<ReplicatedStore.Entry> toEntries(List<KeyValue> stored) {
    return stored.stream()
        .map(entry -> new ReplicatedStore.Entry(entry.key(), entry.value()))
        .toList();
  }
}
