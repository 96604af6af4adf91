package io.twofold.replication.external;

import java.time.Duration;

/** Keeps a new cluster from dropping the data of a disposable one that still runs. */
public interface DatabaseLease extends AutoCloseable {
  Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Takes or extends the lease. Returns false if the database cannot be used. */
  boolean tryRenew();

  @Override
  void close();
}
