package io.twofold.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.FindIterable;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.replication.external.DatabaseLease;
import io.twofold.runtime.process.Waiting;
import java.time.Duration;
import org.bson.BsonDocument;
import org.bson.conversions.Bson;

/**
 * The document {@code {_id: "lease CLUSTER_ID", renewalCount}} in {@link Registration#COLLECTION},
 * whose count rises while the cluster is in use.
 */
public final class MongoLease implements DatabaseLease {
  private static final Duration TIMEOUT = RENEWAL_INTERVAL.multipliedBy(10);

  private final MongoConnection connection;
  private final Bson filter;

  public MongoLease(String url, String clusterId) {
    this.connection = MongoConnection.open(url);
    this.filter = createFilter(clusterId);
  }

  /** Waits for the next renewal, so the lease of a killed process delays this by its timeout. */
  static boolean isHeld(MongoConnection connection, String clusterId) {
    FindIterable<BsonDocument> lease =
        Registration.getCollection(connection).find(createFilter(clusterId));
    BsonDocument initial = lease.first();
    return initial != null
        && Waiting.waitUntil(TIMEOUT, () -> !initial.equals(lease.first()))
        && lease.first() != null;
  }

  @Override
  public boolean tryRenew() {
    try {
      Registration.getCollection(connection)
          .updateOne(filter, Updates.inc("renewalCount", 1L), new UpdateOptions().upsert(true));
      return true;
    } catch (MongoException _) {
      return false;
    }
  }

  @Override
  public void close() {
    try (connection) {
      Registration.getCollection(connection).deleteOne(filter);
    } catch (MongoException _) {
      // The lease ends at its timeout.
    }
  }

  private static Bson createFilter(String clusterId) {
    return Filters.eq("lease " + clusterId);
  }
}
