package io.twofold.transfer.export;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.twofold.archive.format.RestorePoint;
import io.twofold.configuration.CommandException;
import io.twofold.model.ShardId;
import io.twofold.objectstore.ObjectStore;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.server.json.RecordJson;
import io.twofold.transaction.ScanPage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The objects of an export, which its partitions share. Each appears whole, and depends only on the
 * plan, so repeated and concurrent work writes the same data. Thread-safe.
 */
final class ExportOutput {
  static final String SUCCESS_NAME = "_SUCCESS";

  private static final String PLAN_NAME = "_plan.json";

  /** No table or collection has a dot in its name. */
  private static final String PROGRESS_DIRECTORY = "_export.progress";

  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private final ObjectStore store;

  /** The point and the options, which the first partition has chosen. */
  record Plan(int formatVersion, String archiveId, long point, String time, String options) {}

  /** A data file. {@code name} starts with its table or collection. */
  record DataFile(String name, long records, long bytes, String sha256) {}

  /** The content of {@link #SUCCESS_NAME}, or the part of one shard. */
  record Manifest(String time, long point, List<DataFile> files) {}

  ExportOutput(ObjectStore store) {
    this.store = store;
  }

  static Plan createPlan(String archiveId, RestorePoint point, ExportOptions options) {
    return new Plan(
        FORMAT_VERSION, archiveId, point.number(), point.getTime().toString(), options.describe());
  }

  Optional<Plan> findPlan() throws IOException {
    Optional<Plan> plan = findJson(PLAN_NAME, Plan.class);
    if (plan.isPresent() && plan.get().formatVersion != FORMAT_VERSION) {
      throw new CommandException("another release has begun the export at --output");
    }
    return plan;
  }

  /** Returns {@code proposal}, or the plan that another partition has written first. */
  Plan adoptPlan(Plan proposal, List<String> directories) throws IOException {
    for (String directory : directories) {
      boolean hasFiles =
          store.listChildren(directory).stream().anyMatch(name -> !name.startsWith("."));
      // Another partition writes its plan before any file.
      if (hasFiles && findPlan().isEmpty()) {
        throw new CommandException("--output already has other files in " + directory);
      }
    }
    store.createTopDirectory(PROGRESS_DIRECTORY);
    return store.putObjectIfAbsent(PLAN_NAME, encodeJson(proposal))
        ? proposal
        : findPlan().orElseThrow();
  }

  void createDirectories(List<String> directories) throws IOException {
    for (String directory : directories) {
      store.createTopDirectory(directory);
    }
  }

  DataFile putFile(String name, Path file, long recordCount) throws IOException {
    long byteCount = Files.size(file);
    store.putObject(name, byteCount, () -> Files.newInputStream(file));
    try (DigestInputStream input =
        new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
      input.transferTo(OutputStream.nullOutputStream());
      return new DataFile(
          name,
          recordCount,
          byteCount,
          HexFormat.of().formatHex(input.getMessageDigest().digest()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  Optional<Manifest> findProgress(ShardId shard) throws IOException {
    return findJson(PROGRESS_DIRECTORY + "/" + shard + ".json", Manifest.class);
  }

  /** Follows all of the shard's files. */
  void putProgress(ShardId shard, Manifest manifest) throws IOException {
    putBytes(PROGRESS_DIRECTORY + "/" + shard + ".json", encodeJson(manifest));
  }

  Optional<List<ReplicatedStore.Entry>> findCommitRecords(ShardId coordinator) throws IOException {
    String name = PROGRESS_DIRECTORY + "/" + coordinator + ".commits";
    Optional<byte[]> bytes = findBytes(name);
    if (bytes.isEmpty()) {
      return Optional.empty();
    }
    ByteReader reader = new ByteReader(bytes.get());
    if (reader.remaining() < Long.BYTES || reader.readLong() != computeChecksum(reader)) {
      throw new IOException(name + " of the export has a wrong checksum; delete it");
    }
    return Optional.of(ScanPage.decode(reader).entries());
  }

  void putCommitRecords(ShardId coordinator, List<ReplicatedStore.Entry> records)
      throws IOException {
    byte[] page = new ScanPage(records, null).toBytes();
    putBytes(
        PROGRESS_DIRECTORY + "/" + coordinator + ".commits",
        new ByteWriter()
            .writeLong(computeChecksum(new ByteReader(page)))
            .writeRaw(page)
            .toByteArray());
  }

  /** Covers the reader's remaining bytes. */
  private static long computeChecksum(ByteReader reader) {
    CRC32C checksum = new CRC32C();
    checksum.update(reader.array(), reader.position(), reader.remaining());
    return checksum.getValue();
  }

  /** Throws if a file of {@code manifest} has been deleted since its shard was exported. */
  void putSuccess(Manifest manifest) throws IOException {
    for (DataFile file : manifest.files) {
      if (!store.hasObject(file.name)) {
        throw new IOException(file.name + " of the export is missing; export to another --output");
      }
    }
    putBytes(SUCCESS_NAME, encodeJson(manifest));
  }

  private void putBytes(String name, byte[] bytes) throws IOException {
    store.putObject(name, bytes.length, () -> new ByteArrayInputStream(bytes));
  }

  private static byte[] encodeJson(Object value) {
    return RecordJson.encode(value).toBytes();
  }

  private <T> Optional<T> findJson(String name, Class<T> type) throws IOException {
    Optional<byte[]> bytes = findBytes(name);
    return bytes.isEmpty() ? Optional.empty() : Optional.of(MAPPER.readValue(bytes.get(), type));
  }

  private Optional<byte[]> findBytes(String name) throws IOException {
    try (InputStream input = store.openObject(name)) {
      return Optional.of(input.readAllBytes());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
