package io.twofold.simulation.engine;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.DatabaseExport.ExportedFile;
import io.twofold.storage.FileReplacement;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;

/**
 * Collects the files of a {@link MemoryExport} in {@code contentsByIdentity}, which outlasts it.
 */
final class MemoryFileReplacement implements FileReplacement {
  private final List<ExportedFile> files;
  private final Map<String, byte[]> contentsByIdentity;
  private final Function<NavigableMap<byte[], byte[]>, CheckpointWriter> writerFactory;
  private final Function<NavigableMap<byte[], byte[]>, Checkpoint> checkpointFactory;
  private final BitSet missingFiles = new BitSet();
  private final ByteWriter openFile = new ByteWriter();
  private int openFileIndex;
  private boolean isClosed;

  MemoryFileReplacement(
      List<ExportedFile> files,
      Map<String, byte[]> contentsByIdentity,
      Function<NavigableMap<byte[], byte[]>, CheckpointWriter> writerFactory,
      Function<NavigableMap<byte[], byte[]>, Checkpoint> checkpointFactory) {
    this.checkpointFactory = checkpointFactory;
    this.files = files;
    this.contentsByIdentity = contentsByIdentity;
    this.writerFactory = writerFactory;
    contentsByIdentity.keySet().retainAll(files.stream().map(ExportedFile::identity).toList());
    for (int index = 0; index < files.size(); index++) {
      missingFiles.set(index, !contentsByIdentity.containsKey(files.get(index).identity()));
    }
  }

  long countMissingBytes() {
    return missingFiles.stream().mapToLong(index -> files.get(index).byteCount()).sum();
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public BitSet getMissingFiles() {
    return (BitSet) missingFiles.clone();
  }

  @Override
  public boolean tryWrite(int fileIndex, long offset, ByteSlice bytes) {
    if (offset == 0) {
      openFileIndex = fileIndex;
      openFile.truncate(0);
    }
    if (isClosed || fileIndex != openFileIndex || offset != openFile.size()) {
      return false;
    }
    openFile.writeRaw(bytes.toByteArray());
    if (openFile.size() == files.get(fileIndex).byteCount()) {
      contentsByIdentity.put(files.get(fileIndex).identity(), openFile.toByteArray());
    }
    return true;
  }

  @Override
  public boolean tryCommit(Verifier verifier) throws IOException {
    if (isClosed || contentsByIdentity.size() < files.size()) {
      return false;
    }
    NavigableMap<byte[], byte[]> state = MemoryImport.decodeFiles(contentsByIdentity.values());
    if (!verifier.accepts(checkpointFactory.apply(state))) {
      return false;
    }
    writerFactory.apply(state).commit();
    contentsByIdentity.clear();
    close();
    return true;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
