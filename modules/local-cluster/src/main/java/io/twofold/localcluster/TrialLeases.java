package io.twofold.localcluster;

import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.mongodb.MongoLease;
import io.twofold.postgres.PostgresLease;
import io.twofold.replication.external.DatabaseLease;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Holds a temporary cluster's lease in each of its databases, also while its nodes are down. */
final class TrialLeases implements AutoCloseable {
  private final List<DatabaseLease> leases = new ArrayList<>();
  private final ScheduledExecutorService executor;

  TrialLeases(DatabaseUrls urls, String clusterId) {
    urls.rowStores().forEach(url -> leases.add(new PostgresLease(url, clusterId)));
    urls.documentStores().forEach(url -> leases.add(new MongoLease(url, clusterId)));
    executor =
        Executors.newScheduledThreadPool(
            leases.size(), Thread.ofVirtual().name("trial-lease-", 0).factory());
    long intervalMs = DatabaseLease.RENEWAL_INTERVAL.toMillis();
    for (DatabaseLease lease : leases) {
      lease.tryRenew();
      var _ =
          executor.scheduleWithFixedDelay(
              lease::tryRenew, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
    leases.forEach(DatabaseLease::close);
  }
}
