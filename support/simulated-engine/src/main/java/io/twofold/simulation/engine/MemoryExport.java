package io.twofold.simulation.engine;

import io.twofold.runtime.ByteWriter;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.DatabaseExport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The state of a database in memory, as one file of keys and values for each keyspace. */
final class MemoryExport implements DatabaseExport {
  private final Map<String, ByteWriter> files = new TreeMap<>();
  private final boolean isDamaged;

  MemoryExport(Map<byte[], byte[]> state, boolean isDamaged) {
    this.isDamaged = isDamaged;
    state.forEach(
        (key, value) ->
            files
                .computeIfAbsent("keyspace-" + (key[0] & 0xFF), _ -> new ByteWriter())
                .writeBytes(key)
                .writeBytes(value));
  }

  @Override
  public List<ExportedFile> listFiles() {
    return files.entrySet().stream()
        .map(
            file ->
                new ExportedFile(
                    file.getKey(),
                    file.getValue().size(),
                    UUID.nameUUIDFromBytes(file.getValue().toByteArray()).toString()))
        .toList();
  }

  @Override
  public void verifyFile(String name) throws IOException {
    if (isDamaged) {
      throw new DamagedDataException("injected checksum mismatch");
    }
  }

  @Override
  public InputStream openFile(String name, long offset) throws IOException {
    ByteWriter file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return new ByteArrayInputStream(file.array(), (int) offset, file.size() - (int) offset);
  }

  @Override
  public void releaseFile(String name) {
    files.remove(name);
  }

  @Override
  public void close() {
    files.clear();
  }
}
