package io.twofold.model;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;

/**
 * Shares one immutable value among the callers with equal keys. An entry lasts only while its key
 * and its value are referenced elsewhere, so the cache needs no limit. Thread-safe.
 */
public final class WeakCache<K, V> {
  private final Function<K, V> factory;
  private final Map<K, WeakReference<V>> values = new WeakHashMap<>();

  /** Each value of {@code factory} should reference its key, or the entry may end before it. */
  public WeakCache(Function<K, V> factory) {
    this.factory = factory;
  }

  public synchronized V getValue(K key) {
    WeakReference<V> reference = values.get(key);
    V value = reference == null ? null : reference.get();
    if (value == null) {
      value = factory.apply(key);
      // A put alone would keep the equal key of a collected value.
      values.remove(key);
      values.put(key, new WeakReference<>(value));
    }
    return value;
  }
}
