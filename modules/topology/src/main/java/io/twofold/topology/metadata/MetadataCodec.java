package io.twofold.topology.metadata;

import io.twofold.model.Catalog;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes metadata for a peer, without the catalog if the peer has it. Runs on one loop. */
public final class MetadataCodec {
  /**
   * A catalog that this node holds.
   *
   * @param digest its version and the checksum of its encoding
   * @param transferMs how long its encoding may take to reach a peer
   */
  public record KnownCatalog(Catalog catalog, long digest, int transferMs) {}

  /** A transfer may share a slow link with the metadata shard's replication. */
  private static final int TRANSFER_BYTES_PER_MS = 2_000;

  private @Nullable KnownCatalog latest;

  @SuppressWarnings("ReferenceEquality")
  public // Comparing catalogs by value costs as much as a miss.
  KnownCatalog describeCatalog(Catalog catalog) {
    if (latest == null || latest.catalog != catalog) {
      Message encoding = writer -> CatalogCodec.encode(catalog, writer);
      byte[] bytes = encoding.toBytes();
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      latest =
          new KnownCatalog(
              catalog,
              (catalog.version() << Integer.SIZE) | checksum.getValue(),
              bytes.length / TRANSFER_BYTES_PER_MS);
    }
    return latest;
  }

  public static void writeDigests(List<KnownCatalog> catalogs, ByteWriter writer) {
    writer.writeList(catalogs, (known, output) -> output.writeLong(known.digest));
  }

  public static List<Long> readDigests(ByteReader reader) {
    return reader.readList(ByteReader::readLong);
  }

  public Message encodeMetadata(ClusterMetadata metadata, List<Long> peerDigests) {
    long digest = describeCatalog(metadata.catalog()).digest;
    boolean omitsCatalog = peerDigests.contains(digest);
    return writer -> {
      (omitsCatalog ? metadata.withCatalog(Catalog.EMPTY) : metadata).encode(writer);
      writer.writeBoolean(omitsCatalog).writeLong(digest);
    };
  }

  /** Returns null if the sender omitted a catalog that is not among {@code catalogs}. */
  public static @Nullable ClusterMetadata decodeMetadata(
      ByteReader reader, List<KnownCatalog> catalogs) {
    ClusterMetadata metadata = ClusterMetadata.decode(reader);
    boolean omitsCatalog = reader.readBoolean();
    long digest = reader.readLong();
    return omitsCatalog
        ? catalogs.stream()
            .filter(known -> known.digest == digest)
            .findFirst()
            .map(known -> metadata.withCatalog(known.catalog))
            .orElse(null)
        : metadata;
  }
}
