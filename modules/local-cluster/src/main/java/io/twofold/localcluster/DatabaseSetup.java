package io.twofold.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.mongodb.MongoStore;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.rowstore.external.DatabaseException;
import java.util.UUID;
import java.util.zip.CRC32C;

/** Checks a new local cluster's databases before any node starts. */
public final class DatabaseSetup {
  /** Starts the id of each cluster of {@code demo}, {@code bench} and {@code verify}. */
  private static final String TEMPORARY_ID_PREFIX = "temporary-";

  private DatabaseSetup() {}

  /**
   * Returns an id that ends with its checksum, so that no {@code cluster_id} of a user equals one.
   */
  static String createTemporaryId() {
    return appendChecksum(TEMPORARY_ID_PREFIX + UUID.randomUUID());
  }

  static boolean isTemporaryId(String clusterId) {
    return clusterId.startsWith(TEMPORARY_ID_PREFIX)
        && clusterId.equals(appendChecksum(clusterId.substring(0, clusterId.lastIndexOf('-'))));
  }

  private static String appendChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return "%s-%08x".formatted(text, checksum.getValue());
  }

  private static void printAction(String action) {
    System.err.println("removing an earlier trial: " + action);
  }

  /**
   * Drops what a temporary cluster has created in each database and hands back what it has
   * attached, or throws if a database is unusable.
   */
  public static void prepareDatabases(DatabaseUrls urls) {
    for (String url : urls.rowStores()) {
      PostgresDatabase database = new PostgresDatabase(url, "");
      try (database) {
        database.dropClusters(DatabaseSetup::isTemporaryId).forEach(DatabaseSetup::printAction);
      } catch (DatabaseException e) {
        throw new CommandException(database.getName() + ": " + e.getMessage(), e);
      }
    }
    for (String url : urls.documentStores()) {
      MongoStore.prepareDatabase(url, DatabaseSetup::isTemporaryId)
          .forEach(DatabaseSetup::printAction);
    }
  }
}
