package io.twofold.raft;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.TreeMap;

/** The configurations in a replica's log, by index. Each takes effect once it is appended. */
final class ConfigurationHistory {
  private final TreeMap<Long, Configuration> configurations = new TreeMap<>();
  private Configuration latest;
  private long latestIndex;

  /** Begins with the bootstrap configuration, at index 0. */
  ConfigurationHistory(Configuration bootstrap) {
    configurations.put(0L, bootstrap);
    latest = bootstrap;
  }

  Configuration getLatest() {
    return latest;
  }

  long getLatestIndex() {
    return latestIndex;
  }

  Configuration getAt(long index) {
    return requireNonNull(configurations.get(getIndexAt(index)));
  }

  /** Returns the index of the configuration in effect at {@code index}. */
  long getIndexAt(long index) {
    return requireNonNull(configurations.floorKey(index));
  }

  /** Returns the configuration in effect at {@code index} and all later ones. */
  Collection<Configuration> listSince(long index) {
    return configurations.tailMap(getIndexAt(index)).values();
  }

  void add(long index, Configuration configuration) {
    configurations.put(index, configuration);
    refreshLatest();
  }

  /** Discards the configurations at and after {@code index}. */
  void truncate(long index) {
    configurations.tailMap(index).clear();
    refreshLatest();
  }

  /** Discards the configurations that were superseded at or before {@code index}. */
  void compact(long index) {
    configurations.headMap(getIndexAt(index)).clear();
  }

  private void refreshLatest() {
    latestIndex = configurations.lastKey();
    latest = getAt(latestIndex);
  }
}
