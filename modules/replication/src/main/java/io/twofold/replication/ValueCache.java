package io.twofold.replication;

import org.jspecify.annotations.Nullable;

/**
 * A leader's part of the node's read cache, for values that are stored outside its {@link
 * ReplicatedStore}. It may drop any entry at any time.
 */
public interface ValueCache {
  /** Returns the value most recently put for {@code key}, or null if it was dropped. */
  byte @Nullable [] find(byte[] key);

  void put(byte[] key, byte[] value);
}
