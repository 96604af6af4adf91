package io.twofold.backup;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.outcome.Retention;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.snapshot.cut.Salvage;
import io.twofold.storage.Directories;
import io.twofold.topology.identity.RestoreSource;
import io.twofold.topology.metadata.CatalogCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The file that makes a directory a complete backup. It is written last, and atomically.
 *
 * @param timeMs the Unix time of the cut
 * @param retention the expiry watermark of the backup's outcomes
 * @param historyId the history of the cluster; null before format version 3
 * @param salvage null unless the cluster had lost data
 * @param hasVersion7Formats whether the data may have the encodings of cluster version 7
 */
public record Manifest(
    long timeMs,
    Catalog catalog,
    Retention.State retention,
    List<DataFile> files,
    @Nullable String historyId,
    @Nullable Salvage salvage,
    boolean hasVersion7Formats) {
  static final String FILE_NAME = "manifest";
  private static final String STAGED_FILE_NAME = FILE_NAME + ".partial";
  private static final int FORMAT_VERSION = 3;

  /** Has the same fields, and makes release 0.6.0 refuse the backup. */
  private static final int VERSION_7_FORMAT_VERSION = 4;

  /** Returns a text that tells this backup from every other. */
  public String computeId() {
    ByteWriter writer = new ByteWriter().writeList(files, DataFile::encode);
    return Instant.ofEpochMilli(timeMs)
        + "/"
        + Integer.toHexString(Checksums.computeCrc(writer.array(), 0, writer.size()));
  }

  /** Returns what a data directory records of a restore from this backup. */
  public RestoreSource toRestoreSource() {
    return new RestoreSource(computeId(), historyId);
  }

  /** Returns the number of rows, documents or outcomes. */
  public long countEntries(Role role) {
    return listFiles(role).stream().mapToLong(DataFile::entryCount).sum();
  }

  List<DataFile> listFiles(Role role) {
    return files.stream().filter(file -> file.shard().role() == role).toList();
  }

  static Manifest read(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!Files.isDirectory(directory)) {
      throw new BackupException("backup " + directory + " is not a directory");
    }
    if (!Files.exists(path)) {
      throw new BackupException("backup " + directory + " is incomplete: it has no " + FILE_NAME);
    }
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length - Integer.BYTES;
    if (length < 1
        || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc(bytes, 0, length)) {
      throw new BackupException("backup file " + path + " is damaged: its checksum does not match");
    }
    ByteReader reader = new ByteReader(bytes, 0, length);
    int version = reader.readByte();
    if (version < 1 || version > VERSION_7_FORMAT_VERSION) {
      throw new BackupException(
          "backup %s has format version %d, and this release reads versions 1 to %d"
              .formatted(directory, version, VERSION_7_FORMAT_VERSION));
    }
    return new Manifest(
        reader.readLong(),
        CatalogCodec.decode(reader),
        Retention.State.decode(reader.readBytes()),
        reader.readList(DataFile::decode),
        version < 3 ? null : reader.readString(),
        version < 3 ? null : reader.readOptional(Salvage::decode),
        version == VERSION_7_FORMAT_VERSION);
  }

  /** Deletes what a failed {@link #write} may have left. */
  static void delete(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE_NAME));
    Files.deleteIfExists(directory.resolve(STAGED_FILE_NAME));
  }

  void write(Path directory) throws IOException {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(hasVersion7Formats ? VERSION_7_FORMAT_VERSION : FORMAT_VERSION)
            .writeLong(timeMs);
    CatalogCodec.encode(catalog, writer);
    writer.writeBytes(retention.toBytes()).writeList(files, DataFile::encode);
    writer.writeString(requireNonNull(historyId));
    writer.writeOptional(salvage, Salvage::encode);
    writer.writeInt(Checksums.computeCrc(writer.array(), 0, writer.size()));
    Path temporary = directory.resolve(STAGED_FILE_NAME);
    Files.write(
        temporary, writer.toByteArray(), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    Directories.sync(directory);
    Files.move(temporary, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    Directories.sync(directory);
  }
}
