package io.twofold.replication.index;

import java.util.function.UnaryOperator;

/**
 * Where a shard stores its indexes. The <em>prefix</em> of an index starts with {@code
 * entryKeyspace} and precedes each of its entries. The key of its state is that prefix in {@code
 * stateKeyspace}.
 *
 * @param prefixFinder returns the prefix for the key of an entry or a state
 * @param endFinder returns a key above all entries that have a prefix, and below the next prefix
 */
public record IndexKeyspaces(
    byte entryKeyspace,
    byte stateKeyspace,
    UnaryOperator<byte[]> prefixFinder,
    UnaryOperator<byte[]> endFinder) {

  /** Returns the key of the record that says how far the index of {@code key} is built. */
  public byte[] toStateKey(byte[] key) {
    byte[] stateKey = prefixFinder.apply(key).clone();
    stateKey[0] = stateKeyspace;
    return stateKey;
  }
}
