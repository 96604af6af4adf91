package io.twofold.replication.index;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The stored {@link IndexState}s of one shard, by index prefix. */
public final class IndexStates {
  private static final int PAGE_COUNT = 1_000;

  private final ReplicatedStore store;
  private final IndexKeyspaces keyspaces;
  private final NavigableMap<ByteKey, IndexState> statesByPrefix = new TreeMap<>();

  public IndexStates(ReplicatedStore store, IndexKeyspaces keyspaces) {
    this.store = store;
    this.keyspaces = keyspaces;
  }

  public void recover(Runnable onRecovered) {
    store.excludeFromCache(keyspaces.entryKeyspace());
    readStates(new byte[] {keyspaces.stateKeyspace()}, onRecovered);
  }

  public boolean isBuilt(byte[] prefix) {
    IndexState state = findState(prefix);
    return state != null && state.isBuilt();
  }

  /** Deletes the states that {@code prefixFilter} selects, after passing each prefix on. */
  public void deleteStates(Predicate<byte[]> prefixFilter, Consumer<ByteKey> onDeletion) {
    for (ByteKey prefix : List.copyOf(statesByPrefix.keySet())) {
      if (prefixFilter.test(prefix.bytes())) {
        onDeletion.accept(prefix);
        statesByPrefix.remove(prefix);
        store.delete(keyspaces.toStateKey(prefix.bytes()));
      }
    }
  }

  @Nullable IndexState findState(byte[] prefix) {
    return statesByPrefix.get(new ByteKey(prefix));
  }

  void writeState(byte[] prefix, IndexState state) {
    statesByPrefix.put(new ByteKey(prefix), state);
    store.put(keyspaces.toStateKey(prefix), state.toBytes());
  }

  private void readStates(byte[] fromKey, Runnable onRead) {
    store.scan(
        fromKey,
        new byte[] {(byte) (keyspaces.stateKeyspace() + 1)},
        PAGE_COUNT,
        Integer.MAX_VALUE,
        records -> {
          for (ReplicatedStore.Entry record : records) {
            statesByPrefix.put(
                new ByteKey(keyspaces.prefixFinder().apply(record.key())),
                IndexState.decode(record.value()));
          }
          if (records.size() < PAGE_COUNT) {
            onRead.run();
          } else {
            byte[] lastKey = records.getLast().key();
            readStates(Arrays.copyOf(lastKey, lastKey.length + 1), onRead);
          }
        });
  }
}
