package io.twofold.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.backup.migration.EarlierManifests;
import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.BackupDocument;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Role;
import io.twofold.model.Value;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.rowstore.format.TableLayouts;
import io.twofold.runtime.ByteKey;
import io.twofold.storage.KeyValue;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** A complete backup whose files have all passed their checksums. Thread-safe. */
public final class Backup {
  private static final int BUFFER_BYTES = 64 << 10;

  private final Path directory;
  private final Manifest manifest;
  private final UnaryOperator<byte[]> documentConverter;

  /** Receives rows, table by table. */
  public interface RowHandler {
    void accept(String table, Map<String, Value> columns) throws IOException;
  }

  /** Receives documents, collection by collection. */
  public interface DocumentHandler {
    void accept(String collection, String key, String json) throws IOException;
  }

  /** Receives documents with their Unix write times, which are 0 if unknown. */
  public interface TimedDocumentHandler {
    void accept(String collection, String key, String json, long writeTimeMs, boolean hasLongId)
        throws IOException;
  }

  /** Receives outcomes in their stored encoding. */
  public interface OutcomeHandler {
    void accept(String id, byte[] outcome) throws IOException;
  }

  private Backup(Path directory, Manifest manifest, UnaryOperator<byte[]> documentConverter) {
    this.directory = directory;
    this.manifest = manifest;
    this.documentConverter = documentConverter;
  }

  /** Reads every file once, and throws {@link BackupException} naming one that is damaged. */
  public static Backup open(Path directory) throws IOException {
    Manifest manifest = Manifest.read(directory);
    for (DataFile file : manifest.files()) {
      verifyFile(DataFile.getPath(directory, file.shard()), file);
    }
    return new Backup(directory, manifest, UnaryOperator.identity());
  }

  /** Returns whether a typed value of MongoDB and an ordinary object may have the same text. */
  public boolean hasAmbiguousExtendedJson() throws IOException {
    return EarlierManifests.hasAmbiguousExtendedJson(
        Files.readAllBytes(directory.resolve(Manifest.FILE_NAME)));
  }

  /** Returns a view of this backup that passes each document's JSON through {@code converter}. */
  public Backup withDocumentConverter(UnaryOperator<byte[]> converter) {
    return new Backup(directory, manifest, converter);
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Reads all rows, in key order within each table. */
  public void readRows(RowHandler handler) throws IOException {
    TableLayouts layouts = new TableLayouts();
    readEntries(
        Role.ROW,
        entry -> {
          TableLayout layout = requireNonNull(layouts.findLayout(manifest.catalog(), entry.key()));
          handler.accept(layout.getName(), layout.decodeColumns(entry.key(), entry.value()));
        });
  }

  /** Reads all documents, in key order within each collection. */
  public void readDocuments(DocumentHandler handler) throws IOException {
    readTimedDocuments((collection, key, json, _, _) -> handler.accept(collection, key, json));
  }

  public void readTimedDocuments(TimedDocumentHandler handler) throws IOException {
    Map<Integer, String> names = new HashMap<>();
    manifest
        .catalog()
        .collections()
        .forEach((name, collection) -> names.put(collection.id(), name));
    readEntries(
        Role.DOCUMENT,
        entry -> {
          ByteKey key = DocumentFormat.toDocumentKey(entry.key());
          BackupDocument document = decodeDocument(entry.value());
          handler.accept(
              requireNonNull(names.get(DocumentKeys.getCollectionId(key))),
              DocumentKeys.getName(key),
              new String(document.text(), UTF_8),
              document.writeTimeMs(),
              document.hasLongId());
        });
  }

  BackupDocument decodeDocument(byte[] value) {
    BackupDocument stored = BackupDocument.decode(value);
    return new BackupDocument(
        documentConverter.apply(stored.text()),
        stored.writeTimeMs() == WriteTimes.PENDING ? manifest.timeMs() : stored.writeTimeMs(),
        stored.hasLongId());
  }

  /** Reads the outcomes of all ids. */
  public void readOutcomes(OutcomeHandler handler) throws IOException {
    readEntries(
        Role.COORDINATOR,
        entry -> handler.accept(CoordinatorKeys.decodeId(entry.key()), entry.value()));
  }

  /** Merges the files of one role into a single sequence in key order. */
  void readEntries(Role role, EntryHandler handler) throws IOException {
    PriorityQueue<FileCursor> queue =
        new PriorityQueue<>(
            (first, second) -> Arrays.compareUnsigned(first.entry.key(), second.entry.key()));
    List<FileCursor> cursors = new ArrayList<>();
    try {
      for (DataFile file : manifest.listFiles(role)) {
        cursors.add(new FileCursor(DataFile.getPath(directory, file.shard()), file.entryCount()));
        if (cursors.getLast().advance()) {
          queue.add(cursors.getLast());
        }
      }
      for (FileCursor cursor = queue.poll(); cursor != null; cursor = queue.poll()) {
        handler.accept(cursor.entry);
        if (cursor.advance()) {
          queue.add(cursor);
        }
      }
    } finally {
      for (FileCursor cursor : cursors) {
        cursor.input.close();
      }
    }
  }

  private static void verifyFile(Path path, DataFile expected) throws IOException {
    if (!Files.exists(path)) {
      throw new BackupException("backup file " + path + " is missing");
    }
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
      long byteCount = input.transferTo(OutputStream.nullOutputStream());
      if (byteCount != expected.byteCount()) {
        throw new BackupException(
            "backup file %s is damaged: it has %d bytes, expected %d"
                .formatted(path, byteCount, expected.byteCount()));
      }
      if ((int) input.getChecksum().getValue() != expected.checksum()) {
        throw new BackupException(
            "backup file " + path + " is damaged: its checksum does not match");
      }
    }
  }

  private static final class FileCursor {
    private final DataInputStream input;
    private long remainingCount;
    private KeyValue entry = new KeyValue(new byte[0], new byte[0]);

    FileCursor(Path path, long entryCount) throws IOException {
      input =
          new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES));
      remainingCount = entryCount;
    }

    boolean advance() throws IOException {
      if (remainingCount == 0) {
        return false;
      }
      remainingCount--;
      entry = new KeyValue(readField(), readField());
      return true;
    }

    private byte[] readField() throws IOException {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      return bytes;
    }
  }
}
