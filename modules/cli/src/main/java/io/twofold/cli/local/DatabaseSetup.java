package io.twofold.cli.local;

import io.twofold.cli.CommandException;
import io.twofold.cli.security.DatabaseUrls;
import io.twofold.mongodb.MongoStore;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.rowstore.external.DatabaseException;

/** Checks a new local cluster's databases before any node starts. */
public final class DatabaseSetup {
  /** Starts the id of each cluster of {@code demo}, {@code bench} and {@code verify}. */
  static final String TEMPORARY_ID_PREFIX = "temporary-";

  private DatabaseSetup() {}

  /** Drops what a temporary cluster has left in each database, or throws if one is unusable. */
  public static void prepareDatabases(DatabaseUrls urls) {
    for (String url : urls.rowStores()) {
      PostgresDatabase database = new PostgresDatabase(url, "");
      try (database) {
        database.dropClusters(TEMPORARY_ID_PREFIX);
      } catch (DatabaseException e) {
        throw new CommandException(database.getName() + ": " + e.getMessage(), e);
      }
    }
    for (String url : urls.documentStores()) {
      MongoStore.prepareDatabase(url, clusterId -> clusterId.startsWith(TEMPORARY_ID_PREFIX));
    }
  }
}
