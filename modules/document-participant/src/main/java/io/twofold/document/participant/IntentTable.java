package io.twofold.document.participant;

import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An attempt's intents by key. Most attempts have one, which needs no map. */
final class IntentTable {
  private @Nullable ObservedIntent first;
  private @Nullable Map<ByteKey, ObservedIntent> others;

  @Nullable ObservedIntent get(ByteKey key) {
    if (first != null && first.key().equals(key)) {
      return first;
    }
    return others == null ? null : others.get(key);
  }

  /** Returns the only intent of most attempts. */
  @Nullable ObservedIntent getFirst() {
    return first;
  }

  void put(ObservedIntent intent) {
    if (first == null ? others == null : first.key().equals(intent.key())) {
      first = intent;
      return;
    }
    if (others == null) {
      others = new LinkedHashMap<>();
    }
    others.put(intent.key(), intent);
  }

  @Nullable ObservedIntent remove(ByteKey key) {
    ObservedIntent removed = first;
    if (removed != null && removed.key().equals(key)) {
      first = null;
      return removed;
    }
    return others == null ? null : others.remove(key);
  }

  List<ObservedIntent> toList() {
    if (others == null) {
      return first == null ? List.of() : List.of(first);
    }
    List<ObservedIntent> intents = new ArrayList<>(others.values());
    if (first != null) {
      intents.addFirst(first);
    }
    return intents;
  }
}
