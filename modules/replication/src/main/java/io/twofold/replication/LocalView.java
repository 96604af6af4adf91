package io.twofold.replication;

import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.state.StoreView;
import java.util.List;
import java.util.function.Consumer;

/** The {@link ShardView} of a replica's own storage. */
record LocalView(StoreView view) implements ShardView {
  private static final String ENDED = "its view was closed, or its replica has stopped";

  @Override
  public void scan(Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    if (!view.isOpen()) {
      onFailure.accept(ENDED);
      return;
    }
    view.scan(
        new KeyRange(query.fromKey(), query.toKey()),
        query.isReversed() ? ScanOrder.DESCENDING : ScanOrder.ASCENDING,
        query.maxCount(),
        query.maxBytes(),
        page -> {
          if (view.isOpen()) {
            onPage.accept(new ShardView.Page(toEntries(page.getEntries()), page.isFull()));
          } else {
            onFailure.accept(ENDED);
          }
        },
        () -> onFailure.accept(ENDED));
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
