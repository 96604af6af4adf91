package io.twofold.replication;

/** Expiry on a row or document shard, for one term. */
public interface ShardExpiry {
  /** For a shard outside a cluster, which has no clock and no coordinator. */
  ShardExpiry DISABLED =
      new ShardExpiry() {
        @Override
        public void loadState(Runnable onLoaded) {
          onLoaded.run();
        }

        @Override
        public long getWriteTimeMs() {
          return 0;
        }

        @Override
        public void startSweeps(ExpirySource source) {}
      };

  /** Must be called once. {@link #getWriteTimeMs} is valid from {@code onLoaded} on. */
  void loadState(Runnable onLoaded);

  /** Returns the Unix time with which a document is stamped if it is written now (R82). */
  long getWriteTimeMs();

  void startSweeps(ExpirySource source);
}
