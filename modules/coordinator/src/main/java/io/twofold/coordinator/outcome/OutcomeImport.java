package io.twofold.coordinator.outcome;

import static java.util.Objects.requireNonNullElse;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.coordinator.CoordinatorRequest;
import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.ImportStep;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionIds;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.replication.ValueCodec;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Feature;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The requests that carry an export's outcomes into a cluster, so that no id applies twice (R15,
 * R17).
 */
public final class OutcomeImport {
  /** The catalog of an export, which turns the export's outcomes into imported ones. */
  public static final class Source {
    private final long ownCatalogId;
    private final long unrecordedCatalogId;

    public Source(Catalog catalog) {
      List<Catalog> imported = catalog.importedCatalogs();
      ownCatalogId = computeCatalogId(catalog);
      unrecordedCatalogId =
          imported.size() == 1
              ? computeCatalogId(imported.getFirst())
              : Outcome.Origin.UNKNOWN.catalogId();
    }

    /** Returns a stored outcome with its origin, or throws {@link DecodingException}. */
    public byte[] convertOutcome(byte[] storedOutcome) {
      Outcome outcome = decodeOutcome(storedOutcome);
      Outcome.Origin origin =
          requireNonNullElse(
              outcome.origin(), new Outcome.Origin(ownCatalogId, false, Outcome.Origin.NO_TOKEN));
      long catalogId = origin.isCatalogKnown() ? origin.catalogId() : unrecordedCatalogId;
      boolean isDataIncomplete = origin.isPending() && outcome.error() == null;
      return outcome
          .withOrigin(new Outcome.Origin(catalogId, isDataIncomplete, Outcome.Origin.NO_TOKEN))
          .toBytes();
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

  /** Throws like {@link FeatureGate} unless every node of that version can compare the outcome. */
  public static void requireEnabled(byte[] storedOutcome, int clusterVersion) {
    Outcome outcome = decodeOutcome(storedOutcome);
    if (Fingerprints.hasStrongHash(outcome.fingerprint())
        || (outcome.results() != null
            && Fingerprints.hasStrongHash(outcome.results().workFingerprint()))) {
      FeatureGate.requireEnabled(Feature.STRONG_FINGERPRINTS, clusterVersion);
    }
  }

  /** Returns whether {@code id} carries a time below {@code watermarkMs}. */
  public static boolean isExpired(String id, long watermarkMs) {
    return TransactionIds.parseTimeMs(id) < watermarkMs;
  }

  /** Throws an INVALID {@link TwofoldException} unless the outcome is from a {@link Source}. */
  public static CoordinatorRequest createOutcomeRequest(
      long token, ImportStep.StoredOutcome entry, int clusterVersion) {
    try {
      requireEnabled(entry.outcome(), clusterVersion);
      Outcome outcome = decodeOutcome(entry.outcome());
      if (outcome.origin() == null) {
        throw new DecodingException("it has no origin");
      }
      return new CoordinatorRequest.ImportOutcome(
          entry.id(), outcome.withOrigin(outcome.origin().withImportToken(token)));
    } catch (DecodingException e) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "the outcome of id " + entry.id() + " is malformed: " + e.getMessage());
    }
  }

  /** Returns the outcome of a commit that matches any request, for the checks of a test cluster. */
  public static byte[] encodeSyntheticCommit() {
    return new Outcome(
            null,
            CoordinatorRequest.ANY_FINGERPRINT,
            null,
            null,
            0,
            List.of(),
            Outcome.Origin.UNKNOWN)
        .toBytes();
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
