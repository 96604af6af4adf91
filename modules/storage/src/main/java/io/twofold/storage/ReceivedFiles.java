package io.twofold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteSlice;
import io.twofold.storage.DatabaseExport.ExportedFile;
import io.twofold.storage.ReplacementSpace.Reservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory in which a {@link RocksDatabase} collects a peer's files. A file is synced before
 * it gets the name that its identity gives. Thread-safe.
 */
final class ReceivedFiles {
  static final String DIRECTORY_NAME = "received";

  private static final Logger LOG = LoggerFactory.getLogger(ReceivedFiles.class);
  private static final String PARTIAL_FILE = "partial";

  private final Path directory;
  private final ReplacementSpace replacementSpace;
  private final Installer installer;
  private @Nullable Replacement active;
  private boolean isClosed;

  /** Makes files the database, and returns false if they are unusable. */
  interface Installer {
    boolean tryInstall(Map<String, Path> filesByName, FileReplacement.Verifier verifier)
        throws IOException;
  }

  ReceivedFiles(Path databaseDirectory, ReplacementSpace replacementSpace, Installer installer) {
    this.directory = databaseDirectory.resolve(DIRECTORY_NAME);
    this.replacementSpace = replacementSpace;
    this.installer = installer;
  }

  /** See {@link Database#tryBeginFileReplacement}. */
  synchronized @Nullable FileReplacement tryBeginReplacement(
      List<ExportedFile> files, long replacedBytes, long maxGrowthBytes) throws IOException {
    endReplacement();
    if (isClosed) {
      return null;
    }
    Set<Path> obsoleteFiles = new HashSet<>(Directories.list(directory));
    BitSet missingFiles = new BitSet();
    long missingBytes = 0;
    for (int index = 0; index < files.size(); index++) {
      ExportedFile file = files.get(index);
      Path path = getPath(file);
      if (obsoleteFiles.contains(path) && Files.size(path) == file.byteCount()) {
        obsoleteFiles.remove(path);
      } else {
        missingFiles.set(index);
        missingBytes += file.byteCount();
      }
    }
    for (Path file : obsoleteFiles) {
      Files.delete(file);
    }
    if (maxGrowthBytes == 0 || missingBytes > maxGrowthBytes) {
      deleteIfUnused();
      return null;
    }
    try {
      Directories.createDurably(directory);
    } catch (FileSystemException e) {
      throw RocksInstance.translateFileException(e);
    }
    active =
        new Replacement(
            files, missingFiles, replacementSpace.beginReservation(replacedBytes, maxGrowthBytes));
    return active;
  }

  synchronized void deleteIfUnused() throws IOException {
    if (active == null && !isClosed) {
      Directories.deleteRecursively(directory);
    }
  }

  /** Waits for a call in progress. Later ones change nothing. */
  synchronized void close() {
    isClosed = true;
    endReplacement();
  }

  private void endReplacement() {
    if (active != null) {
      active.close();
    }
  }

  private Path getPath(ExportedFile file) {
    return directory.resolve(UUID.nameUUIDFromBytes(file.identity().getBytes(UTF_8)).toString());
  }

  private final class Replacement implements FileReplacement {
    private final List<ExportedFile> files;
    private final BitSet missingFiles;
    private final Reservation reservation;
    private @Nullable FileChannel openFile;
    private int openFileIndex;

    Replacement(List<ExportedFile> files, BitSet missingFiles, Reservation reservation) {
      this.files = files;
      this.missingFiles = missingFiles;
      this.reservation = reservation;
    }

    @Override
    public BitSet getMissingFiles() {
      return (BitSet) missingFiles.clone();
    }

    @Override
    public boolean tryWrite(int fileIndex, long offset, ByteSlice bytes) throws IOException {
      synchronized (ReceivedFiles.this) {
        boolean isNext =
            offset == 0
                || (openFile != null
                    && fileIndex == openFileIndex
                    && offset == openFile.position());
        if (!equals(active) || !isNext || fileIndex >= files.size()) {
          return false;
        }
        try {
          writeAndSync(fileIndex, offset, bytes);
        } catch (IOException e) {
          throw RocksInstance.translateFileException(e);
        }
        return true;
      }
    }

    /** Syncing each write leaves the log's fdatasync no backlog to wait behind. */
    private void writeAndSync(int fileIndex, long offset, ByteSlice bytes) throws IOException {
      Path partialFile = directory.resolve(PARTIAL_FILE);
      if (offset == 0) {
        closeFile();
        openFileIndex = fileIndex;
        openFile =
            FileChannel.open(
                partialFile,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.WRITE);
      }
      FileChannel channel = requireNonNull(openFile);
      reservation.reserveBytes(bytes.length());
      ByteBuffer buffer = ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
      while (buffer.hasRemaining()) {
        SstCheckpointWriter.writeBuffered(channel, buffer);
      }
      channel.force(false);
      if (channel.position() == files.get(fileIndex).byteCount()) {
        closeFile();
        Files.move(partialFile, getPath(files.get(fileIndex)), StandardCopyOption.ATOMIC_MOVE);
      }
    }

    @Override
    public boolean tryCommit(Verifier verifier) throws IOException {
      synchronized (ReceivedFiles.this) {
        Map<String, Path> filesByName = new LinkedHashMap<>();
        files.forEach(file -> filesByName.put(file.name(), getPath(file)));
        if (!equals(active) || !filesByName.values().stream().allMatch(Files::exists)) {
          return false;
        }
        boolean isInstalled = installer.tryInstall(filesByName, verifier);
        if (isInstalled) {
          reservation.commitBytes();
        }
        close();
        RocksInstance.deleteFiles(directory);
        return isInstalled;
      }
    }

    @Override
    public void close() {
      synchronized (ReceivedFiles.this) {
        if (equals(active)) {
          active = null;
          reservation.releaseBytes();
          try {
            closeFile();
          } catch (IOException e) {
            LOG.warn("Cannot close the partial file in {}", directory, e);
          }
        }
      }
    }

    private void closeFile() throws IOException {
      try (FileChannel _ = openFile) {
        openFile = null;
      }
    }
  }
}
