package io.twofold.mongodb;

import com.mongodb.MongoException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/**
 * Warns of a server with WiredTiger's default eviction targets, which double the CPU time of a
 * flush under load (journal/database-speed.md). Thread-safe.
 */
final class EvictionCheck {
  private static final String SETTINGS =
      "eviction_dirty_target=40,eviction_dirty_trigger=60,eviction_updates_target=30,eviction_updates_trigger=50";

  private static final List<String> COMMANDS =
      List.of("{getCmdLineOpts: 1}", "{getParameter: 1, wiredTigerEngineRuntimeConfig: 1}");
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MongoConnection connection;
  private volatile long lastCheckNanos = System.nanoTime() - INTERVAL_NANOS;
  private volatile boolean hasDefaults;

  EvictionCheck(MongoConnection connection) {
    this.connection = connection;
  }

  void checkIfDue() {
    if (System.nanoTime() - lastCheckNanos < INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = System.nanoTime();
    try {
      hasDefaults =
          COMMANDS.stream()
              .map(command -> connection.runAdminCommand(BsonDocument.parse(command)).toJson())
              .noneMatch(reply -> reply.contains("eviction_dirty_target"));
    } catch (MongoException _) {
      // The commands need the role clusterMonitor, which Twofold does not require.
      hasDefaults = false;
    }
  }

  /** Is empty once this node has stopped checking. */
  List<String> listWarnings() {
    return hasDefaults && System.nanoTime() - lastCheckNanos < 2 * INTERVAL_NANOS
        ? List.of(
            "%s has the default eviction targets, which halve its highest rate; start mongod with --wiredTigerEngineConfigString=%s"
                .formatted(connection.name(), SETTINGS))
        : List.of();
  }
}
