package io.twofold.simulation.engine;

import io.twofold.runtime.ByteReader;
import io.twofold.storage.DatabaseImport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Turns the files of a {@link MemoryExport} back into a state. It is empty again after its end. */
final class MemoryImport implements DatabaseImport {
  private final Map<String, byte[]> files = new TreeMap<>();
  private final Consumer<NavigableMap<byte[], byte[]>> installer;

  MemoryImport(Consumer<NavigableMap<byte[], byte[]>> installer) {
    this.installer = installer;
  }

  @Override
  public void addFileIfAbsent(String name, FileContent content) throws IOException {
    if (!files.containsKey(name)) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      content.writeTo(output);
      files.put(name, output.toByteArray());
    }
  }

  @Override
  public void commit() {
    installer.accept(decodeFiles(files.values()));
    files.clear();
  }

  static NavigableMap<byte[], byte[]> decodeFiles(Collection<byte[]> contents) {
    NavigableMap<byte[], byte[]> state = new TreeMap<>(Arrays::compareUnsigned);
    for (byte[] file : contents) {
      for (ByteReader reader = new ByteReader(file); reader.hasRemaining(); ) {
        state.put(reader.readBytes(), reader.readBytes());
      }
    }
    return state;
  }

  @Override
  public void discard() {
    files.clear();
  }
}
