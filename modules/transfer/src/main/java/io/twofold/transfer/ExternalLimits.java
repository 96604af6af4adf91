package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.client.TwofoldClient;
import io.twofold.document.json.EditException;
import io.twofold.document.json.ParsedJson;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Column;
import io.twofold.model.Value;
import io.twofold.mongodb.MongoStore;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.postgres.PostgresDatabase;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Settings;
import io.twofold.topology.TopologySettings;

/**
 * Checks an import's values as the cluster's external databases will. Errors are INVALID.
 *
 * @param recordsOpaqueDefaults whether the catalog has the literal defaults of opaque columns
 */
public record ExternalLimits(
    boolean hasPostgres, boolean hasMongoDb, boolean recordsOpaqueDefaults) {
  static final ExternalLimits NONE = new ExternalLimits(false, false, true);

  public static ExternalLimits fetchLimits(TwofoldClient client) {
    ClusterStatus status = client.await(client.getStatus());
    Settings settings = new Settings(status.settings());
    return new ExternalLimits(
        settings.get(TopologySettings.ROW_STORE_SERVERS) > 0,
        settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0,
        Feature.PRINTED_TYPES.isEnabledAt(status.clusterVersion()));
  }

  void checkValue(Column column, Value value) {
    String validationError = hasPostgres ? PostgresDatabase.findValueValidationError(value) : null;
    if (validationError != null) {
      throw FieldParser.createError("column " + column.name() + ": " + validationError);
    }
  }

  void checkDocument(String json) {
    if (!hasMongoDb) {
      return;
    }
    try {
      BsonMapping.requireWritable(json.getBytes(UTF_8));
      String storedText = normalizeDocument(json);
      // The stored spelling may be larger or deeper than the given one.
      ParsedJson.parse(storedText, 0);
      MongoStore.checkDocument(storedText);
    } catch (EditException e) {
      throw FieldParser.createError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns a valid document in the spelling that the cluster reads back. */
  String normalizeDocument(String json) {
    return hasMongoDb
        ? new String(BsonMapping.INSTANCE.normalize(json.getBytes(UTF_8)), UTF_8)
        : json;
  }

  /** Returns the text that stores an export's document as a restore would. */
  String convertExportedDocument(String json) {
    try {
      return hasMongoDb
          ? new String(BsonMapping.allowInvalidDates(json.getBytes(UTF_8)), UTF_8)
          : json;
    } catch (EditException e) {
      throw FieldParser.createError(String.valueOf(e.getMessage()));
    }
  }
}
