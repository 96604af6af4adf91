package io.twofold.storage;

import static java.util.Objects.requireNonNull;

import io.twofold.storage.ReplacementSpace.Reservation;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A database as a directory of numbered generations, each a RocksDB instance.
 *
 * <p>A replacement fills the next generation and then creates its marker file. The highest
 * generation with a marker is the database, and everything else is deleted on opening.
 */
final class RocksDatabase implements Database {

  static final String MARKER_FILE = "COMPLETE";

  private final Path directory;
  private final RocksOptions options;

  private final ReplacementSpace replacementSpace;

  /** Includes replaced generations for as long as a checkpoint reads them. */
  private final List<RocksInstance> instances = new ArrayList<>();

  private volatile RocksInstance current;
  private volatile @Nullable Reservation lastReservation;
  private long nextGeneration = 1;
  private boolean closed;

  RocksDatabase(Path directory, RocksOptions options, ReplacementSpace replacementSpace)
      throws IOException {
    this.replacementSpace = replacementSpace;
    this.directory = directory;
    this.options = options;
    Directories.createDurably(directory);
    checkMarkerExists(directory);
    Path newest = deleteObsoleteGenerations(directory);
    if (newest == null) {
      current = createGeneration();
      markComplete(current.getDirectory());
    } else {
      nextGeneration = Long.parseLong(newest.getFileName().toString()) + 1;
      current = RocksInstance.openExisting(newest, options);
      instances.add(current);
    }
  }

  static Path getGenerationDirectory(Path directory, long generation) {
    return directory.resolve(String.format(Locale.ROOT, "%010d", generation));
  }

  /** Renames first, so that a crash leaves no partial database under {@code directory}. */
  static void delete(Path directory) throws IOException {
    Path renamed =
        directory.resolveSibling(directory.getFileName() + StorageEngine.TEMPORARY_SUFFIX);
    if (Files.exists(directory)) {
      Files.move(directory, renamed, StandardCopyOption.ATOMIC_MOVE);
      Directories.sync(requireNonNull(directory.getParent()));
      Directories.deleteRecursively(renamed);
    }
  }

  /**
   * The first generation is marked while it is empty, so data without any marker is damage. Reads
   * only names, because the engine may still be deleting the obsolete files of a closed instance.
   */
  private static void checkMarkerExists(Path directory) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path generation : Directories.list(directory)) {
      Directories.list(generation).forEach(file -> names.add(String.valueOf(file.getFileName())));
    }
    if (!names.contains(MARKER_FILE) && names.stream().anyMatch(name -> name.endsWith(".sst"))) {
      throw new DamagedDataException(
          "database " + directory + " is damaged: file " + MARKER_FILE + " is missing");
    }
  }

  /** Returns the generation that remains, if any. */
  private static @Nullable Path deleteObsoleteGenerations(Path directory) throws IOException {
    Path newest = null;
    for (Path generation : Directories.list(directory).reversed()) {
      if (newest == null && Files.exists(generation.resolve(MARKER_FILE))) {
        newest = generation;
      } else {
        Directories.deleteRecursively(generation);
      }
    }
    return newest;
  }

  private static void markComplete(Path generation) throws IOException {
    try {
      Files.createFile(generation.resolve(MARKER_FILE));
    } catch (FileSystemException e) {
      throw RocksInstance.translateFileException(e);
    }
    Directories.sync(generation);
  }

  @Override
  public synchronized Checkpoint openCheckpoint() throws IOException {
    return current.openCheckpoint();
  }

  @Override
  public CheckpointWriter beginUpdate(List<KeyRange> deletedRanges, boolean mayDropFiles)
      throws IOException {
    RocksInstance instance = getCurrent();
    return new SstCheckpointWriter(instance, null) {
      @Override
      void install(List<String> files) throws IOException {
        // Dropping a file can uncover older values, so the range tombstones must come after it.
        if (mayDropFiles) {
          instance.dropFilesWithin(deletedRanges);
        }
        instance.deleteRanges(deletedRanges);
        instance.ingest(files);
      }
    };
  }

  @Override
  public CheckpointWriter beginReplacement(long maxGrowthBytes) throws IOException {
    Reservation reservation = replacementSpace.beginReservation(getSizeBytes(), maxGrowthBytes);
    lastReservation = reservation;
    try {
      return createReplacementWriter(reservation);
    } catch (IOException e) {
      reservation.releaseBytes();
      throw e;
    }
  }

  private CheckpointWriter createReplacementWriter(Reservation reservation) throws IOException {
    RocksInstance instance = createGeneration();
    return new SstCheckpointWriter(instance, reservation) {
      @Override
      void install(List<String> files) throws IOException {
        instance.ingest(files);
        replaceCurrent(instance);
        reservation.commitBytes();
      }

      @Override
      public void close() {
        super.close();
        if (!instance.equals(getCurrent())) {
          instance.retire();
        }
        reservation.releaseBytes();
      }
    };
  }

  @Override
  public void setServesReads(boolean servesReads) throws IOException {
    getCurrent().setServesReads(servesReads);
  }

  @Override
  public DatabaseExport exportFiles() throws IOException {
    return RocksExport.create(getCurrent(), requireNonNull(directory.getParent()));
  }

  @Override
  public boolean isCompactionBehind() throws IOException {
    return getCurrent().countLevel0Files() > RocksOptions.LEVEL0_MAX_FILE_COUNT;
  }

  @Override
  public void reclaimSpace() throws IOException {
    getCurrent().reclaimSpace();
  }

  @Override
  public Database.Usage getUsage() {
    return current.getUsage();
  }

  @Override
  public boolean compactDeletions() throws IOException {
    return getCurrent().compactDeletions();
  }

  /** Does not block. */
  long getSizeBytes() {
    return current.getSizeBytes();
  }

  @Override
  public synchronized void close() {
    closed = true;
    instances.forEach(RocksInstance::close);
    Reservation reservation = lastReservation;
    if (reservation != null) {
      reservation.releaseBytes();
    }
  }

  private synchronized RocksInstance getCurrent() {
    return current;
  }

  private synchronized RocksInstance createGeneration() throws IOException {
    checkOpen();
    Path generation = getGenerationDirectory(directory, nextGeneration++);
    RocksInstance instance = RocksInstance.create(generation, options);
    instances.removeIf(RocksInstance::isClosed);
    instances.add(instance);
    return instance;
  }

  private synchronized void replaceCurrent(RocksInstance replacement) throws IOException {
    checkOpen();
    markComplete(replacement.getDirectory());
    current.retire();
    current = replacement;
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("database " + directory + " is closed");
    }
  }
}
