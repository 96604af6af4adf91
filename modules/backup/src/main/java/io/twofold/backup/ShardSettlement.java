package io.twofold.backup;

import io.twofold.runtime.ByteKey;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the stored records of one store shard's view into committed values, by applying those of
 * its prepared attempts that the cut's commit records name.
 */
interface ShardSettlement {

  /** Returns the keyspace of committed values. */
  int getValueKeyspace();

  /** Returns the keys that committed attempts have still to change, whether stored or not. */
  Set<ByteKey> getChangedKeys();

  /** Returns what the backup holds for a key, or null for nothing. */
  byte @Nullable [] settleValue(byte[] key, byte @Nullable [] storedValue);
}
