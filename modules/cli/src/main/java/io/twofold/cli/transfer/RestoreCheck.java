package io.twofold.cli.transfer;

import io.twofold.backup.Backup;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.document.json.EditException;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.SqlTraits;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.MongoStore;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import io.twofold.transfer.TraitOmissions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
      try {
        MongoStore.checkRestoreTarget(url, backup.getManifest().catalog());
      } catch (TwofoldException e) {
        throw createRefusal("MongoDB", e);
      }
    }
    if (!urls.documentStores().isEmpty()) {
      UniqueValueCheck uniqueValues = new UniqueValueCheck(backup.getManifest().catalog());
      backup.readDocuments(
          (collection, key, json) -> {
            checkDocument(collection, key, json);
            uniqueValues.addDocument(collection, json);
          });
      uniqueValues.requireDistinct(backup);
    }
  }

  private static void checkDocument(String collection, String key, String json) {
    try {
      MongoStore.checkDocument(json);
    } catch (EditException e) {
      throw createDocumentError(collection, key, String.valueOf(e.getMessage()));
    }
  }

  static CommandException createDocumentError(String collection, String key, String cause) {
    return new CommandException(
        "cannot restore document '%s' of collection %s: %s".formatted(key, collection, cause));
  }

  private static void checkTables(Backup backup, RowDatabase database) {
    try {
      database.checkCatalog(
          UUID.randomUUID().toString(),
          Catalog.EMPTY,
          SqlTraits.removeTraits(backup.getManifest().catalog()));
    } catch (DatabaseException | TwofoldException e) {
      throw createRefusal(database.getName(), e);
    }
  }

  /**
   * Replaces the advice to attach existing data, which follows the semicolon in a store's error.
   */
  private static CommandException createRefusal(String target, Exception cause) {
    String message = String.valueOf(cause.getMessage());
    if (cause instanceof TwofoldException e && e.getError().code() == ErrorCode.ALREADY_EXISTS) {
      message =
          message.split(";", 2)[0]
              + "; restore to another database or schema. What a lost cluster has left in its"
              + " databases may hold only part of a transaction";
    }
    return new CommandException("cannot restore to " + target + ": " + message);
  }

  /**
   * Returns what the restored stores will lack, compared with the databases that were backed up.
   */
  static List<String> listOmissions(Catalog catalog, DatabaseUrls urls) {
    List<String> lines = new ArrayList<>(TraitOmissions.listOmissions(catalog, Catalog.EMPTY));
    if (!urls.rowStores().isEmpty() && !catalog.tables().isEmpty()) {
      lines.add(
          "The PostgreSQL tables %s get their rows, primary keys, NOT NULL and constant defaults. Not restored:"
              .formatted(catalog.tables().keySet()));
      lines.add("  indexes, views, grants, owners, comments, publications and storage options");
      lines.add("  CHECK constraints; Twofold still enforces only constant bounds of numbers");
      lines.add("  sequences, identity and generation, computed defaults, triggers and partitions");
      lines.add(
          "  the types smallint and integer (now bigint), varchar (now text) and timestamp (now timestamptz), and collations");
      lines.add(
          "  the types real (now double precision), char, json, arrays and others (now text)");
    }
    if (!urls.documentStores().isEmpty() && !catalog.collections().isEmpty()) {
      lines.add(
          "The MongoDB collections %s get their documents. Not restored:"
              .formatted(catalog.collections().keySet()));
      lines.add("  indexes, views, collection options, users and roles");
    }
    return lines;
  }

  private static void checkRows(Backup backup, RowDatabase database) throws IOException {
    backup.readRows(
        (table, row) ->
            row.forEach(
                (column, value) -> {
                  String validationError = database.findValidationError(value);
                  if (validationError != null) {
                    throw new CommandException(
                        "cannot restore column %s of table %s: %s"
                            .formatted(column, table, validationError));
                  }
                }));
  }
}
