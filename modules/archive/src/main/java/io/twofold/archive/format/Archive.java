package io.twofold.archive.format;

import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Message;
import io.twofold.topology.metadata.CatalogCodec;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one archive. Thread-safe.
 *
 * <pre>
 * twofold-archive                         {@link ArchiveHeader}
 * ID/points/NUMBER                        {@link RestorePoint}
 * ID/catalogs/POINT-HASH[.RUN]            a catalog, and the first point that has it
 * ID/SHARD/bases/NUMBER                   {@link Base}
 * ID/SHARD/parts/BASE/KEY                 {@link Base.Part}
 * ID/SHARD/log/CHAIN/LAST_INDEX-PREVIOUS  {@link LogSegment}
 * </pre>
 */
public final class Archive {
  private static final int POINT_LEAF_DIGIT_COUNT = 3;

  private final ObjectStore store;
  private final StoreUrl url;
  private final ArchiveHeader header;
  private final NumberedObjects points;

  private Archive(ObjectStore store, StoreUrl url, ArchiveHeader header) {
    this.store = store;
    this.url = url;
    this.header = header;
    this.points =
        new NumberedObjects(store, header.archiveId() + "/points", POINT_LEAF_DIGIT_COUNT);
  }

  /** Reads the header in {@code store}, which is at {@code url} and which the caller closes. */
  public static Archive open(ObjectStore store, StoreUrl url) throws IOException {
    ArchiveHeader header = ArchiveHeader.find(store);
    if (header == null) {
      throw new DamagedArchiveException(
          "%s holds no archive: object %s is missing".formatted(url, ArchiveHeader.OBJECT_NAME));
    }
    return new Archive(store, url, header);
  }

  public StoreUrl getUrl() {
    return url;
  }

  public ArchiveHeader getHeader() {
    return header;
  }

  public ShardArchive getShard(ShardId shard) {
    return new ShardArchive(store, header.archiveId() + "/" + shard);
  }

  public OptionalLong findFirstPointNumber() throws IOException {
    return points.findFirstNumber();
  }

  public OptionalLong findLastPointNumber() throws IOException {
    return points.findLastNumber();
  }

  public RestorePoint readPoint(long number) throws IOException {
    return ObjectCodec.readObject(store, points.getName(number), RestorePoint::decode);
  }

  /** Publishes a point, unless another writer has taken its number. Returns whether it did. */
  public boolean putPoint(RestorePoint point) throws IOException {
    String name = points.getName(point.number());
    return store.putObjectIfAbsent(name, ObjectCodec.encodeObject(name, point).toByteArray());
  }

  public void deletePoint(long number) throws IOException {
    store.deleteObjects(List.of(points.getName(number)));
  }

  /**
   * Stores the catalog of a new point unless {@code previous} has the same. Returns its name.
   *
   * @param clusterVersion the highest whose formats the point's data may have
   */
  public String putCatalog(
      Catalog catalog,
      long pointNumber,
      long runStartNumber,
      int clusterVersion,
      @Nullable RestorePoint previous)
      throws IOException {
    Message body = writer -> CatalogCodec.encode(catalog, writer);
    ByteWriter hashedBytes = new ByteWriter().writeRaw(body.toBytes());
    int formatVersion =
        runStartNumber == 0 ? ObjectCodec.FORMAT_VERSION : ObjectCodec.POINT_RUN_FORMAT_VERSION;
    if (Feature.OUTCOME_BLOCKS.isEnabledAt(clusterVersion)) {
      formatVersion = ObjectCodec.OUTCOME_BLOCK_FORMAT_VERSION;
      // The point must not share the catalog of an earlier one, which has a lower format version.
      hashedBytes.writeByte(formatVersion);
    }
    String suffix = "-" + UUID.nameUUIDFromBytes(hashedBytes.toByteArray());
    if (previous != null
        && previous.runStartNumber() == runStartNumber
        && previous.catalogName().endsWith(suffix)) {
      return previous.catalogName();
    }
    String catalogName = NumberedObjects.formatNumber(pointNumber) + suffix;
    String objectName =
        getCatalogObjectName(RestorePoint.formatStoredName(catalogName, runStartNumber));
    store.putObject(
        objectName, ObjectCodec.encodeObject(formatVersion, objectName, body, new ByteWriter()));
    return catalogName;
  }

  public Catalog readCatalog(RestorePoint point) throws IOException {
    return ObjectCodec.readObject(
        store,
        getCatalogObjectName(
            RestorePoint.formatStoredName(point.catalogName(), point.runStartNumber())),
        Archive::decodeCatalog);
  }

  /** Deletes the points before {@code first}, and then the catalogs that only they have (B7). */
  public void deletePointsBefore(RestorePoint first) throws IOException {
    points.deleteBelow(first.number());
    String minName = first.catalogName().split("-", 2)[0];
    store.deleteObjects(
        store.listChildren(header.archiveId() + "/catalogs").stream()
            .filter(
                name ->
                    name.matches("\\d{16}-[0-9a-f-]{36}(\\.\\d+)?") && name.compareTo(minName) < 0)
            .map(this::getCatalogObjectName)
            .toList());
    store.deleteInterruptedWrites(header.archiveId());
  }

  /** The catalog's decoder and its migrations trust their input, which is usually a node's own. */
  static Catalog decodeCatalog(ByteReader reader) {
    try {
      return CatalogCodec.decode(reader);
    } catch (RuntimeException e) {
      throw new DecodingException("its catalog is invalid: " + e.getMessage());
    }
  }

  private String getCatalogObjectName(String catalogName) {
    return header.archiveId() + "/catalogs/" + catalogName;
  }

  /**
   * Like {@link ShardArchive#readLog}, but {@code start} may precede the forks of {@code state}.
   */
  public void readLog(
      LogPosition start, RestorePoint.ShardState state, ShardArchive.CommandHandler handler)
      throws IOException {
    RestorePoint.Fork fork = state.fork();
    if (fork == null || start.index() >= fork.position().index()) {
      getShard(state.shard()).readLog(start, state.end(), handler);
      return;
    }
    readLog(
        start,
        fork.parent(),
        (position, command) -> {
          if (position.index() <= fork.position().index()) {
            handler.applyCommand(position, command);
          }
        });
    readLog(fork.position(), state, handler);
  }
}
