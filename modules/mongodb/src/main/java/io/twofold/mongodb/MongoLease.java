package io.twofold.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.FindIterable;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.replication.external.DatabaseLease;
import io.twofold.runtime.process.Processes;
import io.twofold.runtime.process.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.conversions.Bson;

/**
 * The document {@code {_id: "lease CLUSTER_ID", hostId, pid, renewalCount}} in {@link
 * Registration#COLLECTION}, whose count rises while the cluster is in use. A suspended process
 * renews nothing, so a lease that was not closed ends only once its process is known to have ended.
 */
public final class MongoLease implements DatabaseLease {
  private static final Duration TIMEOUT = RENEWAL_INTERVAL.multipliedBy(10);
  private static final String ID_PREFIX = "lease ";
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");
  private static final Path PID_NAMESPACE_LINK = Path.of("/proc/self/ns/pid");
  private static final String HOST_ID = computeHostId();

  private final MongoConnection connection;
  private final Bson filter;

  public MongoLease(String url, String clusterId) {
    this.connection = MongoConnection.open(url);
    this.filter = createFilter(clusterId);
  }

  /**
   * Two hosts can have the same id, so the lease of a killed process delays this by its timeout.
   */
  static boolean isHeld(MongoConnection connection, String clusterId) {
    FindIterable<BsonDocument> lease =
        Registration.getCollection(connection).find(createFilter(clusterId));
    BsonDocument initial = lease.first();
    return initial != null
        && (!hasProcessEnded(initial)
            || (Waiting.waitUntil(TIMEOUT, () -> !initial.equals(lease.first()))
                && lease.first() != null));
  }

  /** Returns the shell command that ends the lease of a process that no host can check. */
  static String formatReleaseCommand(String clusterId) {
    return "db.getCollection('%s').deleteOne({_id: '%s'})"
        .formatted(Registration.COLLECTION, ID_PREFIX + clusterId);
  }

  private static boolean hasProcessEnded(BsonDocument lease) {
    return new BsonString(HOST_ID).equals(lease.get("hostId"))
        && ProcessHandle.of(lease.getNumber("pid").longValue())
            .map(Processes::hasExited)
            .orElse(true);
  }

  /** Is equal for processes that can see each other by their ids. */
  private static String computeHostId() {
    String user = System.getProperty("user.name");
    try {
      return Files.exists(PID_NAMESPACE_LINK)
          ? "%s@%s %s"
              .formatted(
                  user,
                  String.join("", Files.readAllLines(HOST_NAME_FILE)),
                  Files.readSymbolicLink(PID_NAMESPACE_LINK))
          : user + "@" + InetAddress.getLocalHost().getHostName();
    } catch (IOException _) {
      // No other process then takes this one for ended.
      return UUID.randomUUID().toString();
    }
  }

  @Override
  public boolean tryRenew() {
    try {
      Registration.getCollection(connection)
          .updateOne(
              filter,
              Updates.combine(
                  Updates.inc("renewalCount", 1L),
                  Updates.set("hostId", HOST_ID),
                  Updates.set("pid", ProcessHandle.current().pid())),
              new UpdateOptions().upsert(true));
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
      // The lease ends with this process.
    }
  }

  private static Bson createFilter(String clusterId) {
    return Filters.eq(ID_PREFIX + clusterId);
  }
}
