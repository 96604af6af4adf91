package io.twofold.cli.transfer;

import io.twofold.backup.Backup;
import io.twofold.cli.CommandException;
import io.twofold.cli.security.DatabaseUrls;
import io.twofold.document.json.EditException;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.MongoStore;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import java.io.IOException;
import java.util.UUID;

/**
 * Refuses a restore that an external database could not take. The shards move the data there only
 * when the new cluster starts, which is too late to choose another database.
 */
final class RestoreCheck {
  private RestoreCheck() {}

  static void requireRestorable(Backup backup, DatabaseUrls urls) throws IOException {
    for (String url : urls.rowStores()) {
      try (RowDatabase database = new PostgresDatabase(url, "")) {
        checkTables(backup, database);
        if (url.equals(urls.rowStores().getLast())) {
          checkRows(backup, database);
        }
      }
    }
    for (String url : urls.documentStores()) {
      MongoStore.checkRestoreTarget(url, backup.getManifest().catalog());
    }
    if (!urls.documentStores().isEmpty()) {
      backup.readDocuments(RestoreCheck::checkDocument);
    }
  }

  private static void checkDocument(String collection, String key, String json) {
    try {
      MongoStore.checkDocument(json);
    } catch (EditException e) {
      throw new CommandException(
          "cannot restore document '%s' of collection %s: %s"
              .formatted(key, collection, e.getMessage()));
    }
  }

  private static void checkTables(Backup backup, RowDatabase database) {
    try {
      database.checkCatalog(
          UUID.randomUUID().toString(), Catalog.EMPTY, backup.getManifest().catalog());
    } catch (DatabaseException | TwofoldException e) {
      throw new CommandException("cannot restore to " + database.getName() + ": " + e.getMessage());
    }
  }

  private static void checkRows(Backup backup, RowDatabase database) throws IOException {
    backup.readRows(
        (table, row) ->
            row.forEach(
                (column, value) -> {
                  String defect = database.findDefect(value);
                  if (defect != null) {
                    throw new CommandException(
                        "cannot restore column %s of table %s: %s"
                            .formatted(column, table, defect));
                  }
                }));
  }
}
