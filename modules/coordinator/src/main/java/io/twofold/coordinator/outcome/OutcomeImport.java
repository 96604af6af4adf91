package io.twofold.coordinator.outcome;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The requests that carry an export's outcomes into a cluster, so that no id applies twice (R15,
 * R17).
 */
public final class OutcomeImport {
  static final String PENDING_MESSAGE_SUFFIX =
      " belongs to an import that has not finished; if that has stopped, run it again";

  /** The catalog of an export, which turns the export's outcomes into imported ones. */
  public static final class Source {
    private final Outcome.Origin ownOrigin;
    private final Outcome.Origin unrecordedOrigin;

    public Source(Catalog catalog) {
      List<Catalog> imported = catalog.importedCatalogs();
      ownOrigin = new Outcome.Origin(computeCatalogId(catalog), false);
      unrecordedOrigin =
          imported.size() == 1
              ? new Outcome.Origin(computeCatalogId(imported.getFirst()), false)
              : Outcome.Origin.UNKNOWN;
    }

    /** Returns a stored outcome with its origin, or throws {@link DecodingException}. */
    public byte[] convertOutcome(byte[] storedOutcome, boolean isDataImported) {
      Outcome outcome = decodeOutcome(storedOutcome);
      Outcome.Origin origin = outcome.origin() == null ? ownOrigin : outcome.origin();
      long catalogId = (origin.isCatalogKnown() ? origin : unrecordedOrigin).catalogId();
      boolean isPending = origin.isPending() || (!isDataImported && outcome.error() == null);
      return outcome.withOrigin(new Outcome.Origin(catalogId, isPending)).toBytes();
    }
  }

  private OutcomeImport() {}

  /** Returns a stored outcome, or throws {@link DecodingException}. */
  public static Outcome decodeOutcome(byte[] storedOutcome) {
    return Outcome.decode(new ByteReader(storedOutcome));
  }

  /** Returns the status of a stored outcome, or throws {@link DecodingException}. */
  public static Status decodeStatus(byte[] storedOutcome) {
    return decodeOutcome(storedOutcome).getStatus();
  }

  /** Returns whether a stored outcome is a commit whose import has not finished. */
  public static boolean isPending(byte[] storedOutcome) {
    Outcome.Origin origin = decodeOutcome(storedOutcome).origin();
    return origin != null && origin.isPending();
  }

  /** Returns whether {@code error} answers a request for an id whose import has not finished. */
  public static boolean isPendingError(TransactionError error) {
    return error.message().contains(PENDING_MESSAGE_SUFFIX);
  }

  /** Returns whether {@code id} carries a time below {@code watermarkMs}. */
  public static boolean isExpired(String id, long watermarkMs) {
    return CoordinatorKeys.parseTimeMs(id) < watermarkMs;
  }

  /** The command line of release 0.2.0 sends a {@code storedOutcome} without an origin. */
  public static CoordinatorRequest createOutcomeRequest(String id, byte[] storedOutcome) {
    Outcome outcome = decodeOutcome(storedOutcome);
    return new CoordinatorRequest.ImportOutcome(
        id, outcome.origin() == null ? outcome.withOrigin(Outcome.Origin.UNKNOWN) : outcome);
  }

  /** Hashes what fingerprints and results depend on. Outcomes store it, so it must not change. */
  public static long computeCatalogId(Catalog catalog) {
    ByteWriter writer = new ByteWriter();
    encodeDefinitions(catalog).forEach((id, bytes) -> writer.writeVarint(id).writeBytes(bytes));
    return Hashing.xxh3_64().hashBytesToLong(writer.array(), 0, writer.size()) | 1;
  }

  /** Returns the definition of each table and collection by its {@link #getStoreKey}. */
  public static Map<Long, byte[]> encodeDefinitions(Catalog catalog) {
    Map<Long, byte[]> definitions = new TreeMap<>();
    for (Catalog.Table table : catalog.tables().values()) {
      definitions.put(getStoreKey(table.id(), true), encodeDefinition(table));
    }
    for (Catalog.DocumentCollection collection : catalog.collections().values()) {
      definitions.put(
          getStoreKey(collection.id(), false),
          new ByteWriter().writeString(collection.name()).toByteArray());
    }
    return definitions;
  }

  /** A fingerprint distinguishes a table from a collection with the same id. */
  public static long getStoreKey(int storeId, boolean isTable) {
    return 2L * storeId + (isTable ? 1 : 0);
  }

  private static byte[] encodeDefinition(Catalog.Table table) {
    TableSchema schema = table.schema();
    ByteWriter writer = new ByteWriter().writeString(schema.name());
    writer
        .writeList(schema.partitionKey(), (name, output) -> output.writeString(name))
        .writeList(schema.clusteringKey(), (name, output) -> output.writeString(name))
        .writeList(table.droppedIndexes(), (index, output) -> output.writeVarint(index));
    for (Column column : schema.columns()) {
      writer
          .writeString(column.name())
          .writeEnum(column.type())
          .writeVarint(column.scale())
          .writeOptional(
              column.defaultValue(),
              (value, output) -> ValueCodec.encode(column.toStored(value), output));
    }
    return writer.toByteArray();
  }
}
