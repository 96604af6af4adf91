package io.twofold.document.store;

import io.twofold.runtime.Preloading;
import java.util.function.LongConsumer;

/** A callback of {@link DocumentStore#compareAndSet} that takes part in {@link Preloading}. */
public abstract class PreloadableCallback implements LongConsumer {
  /** Reads what {@link #accept} is about to use, and returns a checksum. */
  protected abstract int preload();
}
