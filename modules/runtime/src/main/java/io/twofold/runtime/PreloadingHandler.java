package io.twofold.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A handler whose messages each concern one {@link Preloadable}. An event loop may show it a group
 * of messages before it delivers them, which affects only their cost.
 *
 * @param <K> the key by which a message names its state
 */
public final class PreloadingHandler<K> implements MessageHandler {
  private final MessageHandler delegate;
  private final Function<ByteReader, K> keyDecoder;
  private final Function<K, @Nullable Preloadable> finder;
  private final List<K> keys = new ArrayList<>();
  private final List<@Nullable Preloadable> states = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // See Preloadable.preload.
  private int checksum;

  public PreloadingHandler(
      MessageHandler delegate,
      Function<ByteReader, K> keyDecoder,
      Function<K, @Nullable Preloadable> finder) {
    this.delegate = delegate;
    this.keyDecoder = keyDecoder;
    this.finder = finder;
  }

  @Override
  public void onMessage(int senderNodeId, ByteReader payload) {
    delegate.onMessage(senderNodeId, payload);
  }

  /** Adds a message to the group, and returns whether it is the first. */
  public boolean addToGroup(ByteReader payload) {
    keys.add(keyDecoder.apply(payload));
    return keys.size() == 1;
  }

  /** Loads the state of the group's messages into the cache, and empties the group. */
  public void preloadGroup() {
    for (int index = 0; index < keys.size(); index++) {
      states.add(finder.apply(keys.get(index)));
    }
    int sum = 0;
    for (int index = 0; index < states.size(); index++) {
      Preloadable state = states.get(index);
      sum += state == null ? 0 : state.preload();
    }
    checksum = sum;
    keys.clear();
    states.clear();
  }
}
