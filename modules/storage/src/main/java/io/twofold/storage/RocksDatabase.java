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
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A database as a directory of numbered generations, each a RocksDB instance.
 *
 * <p>A replacement fills the next generation and then creates its marker file. The highest
 * generation with a marker is the database, and everything else but a later mirror and the {@link
 * ReceivedFiles} is deleted on opening.
 */
final class RocksDatabase implements Database {

  static final String MARKER_FILE = "COMPLETE";

  /** Followed by the id, it names the marker file of a generation that is a {@link Mirror}. */
  private static final String MIRROR_MARKER_PREFIX = "MIRROR-";

  private final Path directory;
  private final RocksOptions options;

  private final ReplacementSpace replacementSpace;
  private final LongSupplier quarantineWorkspaceBytes;
  private final ReceivedFiles receivedFiles;

  /** Includes replaced generations for as long as a checkpoint reads them. */
  private final List<RocksInstance> instances = new ArrayList<>();

  private volatile RocksInstance current;
  private volatile @Nullable Reservation lastReservation;
  private volatile boolean servesReads;
  private long nextGeneration = 1;
  private @Nullable RocksMirror mirror;
  private long lastMirrorId;
  private boolean closed;

  /**
   * Opens or creates the database.
   *
   * @param quarantineWorkspaceBytes the compaction workspace while a quarantined predecessor holds
   *     the space that a replacement will free, and otherwise 0
   */
  RocksDatabase(
      Path directory,
      RocksOptions options,
      ReplacementSpace replacementSpace,
      UnlistedFiles unlistedFiles,
      LongSupplier quarantineWorkspaceBytes)
      throws IOException {
    this.quarantineWorkspaceBytes = quarantineWorkspaceBytes;
    this.replacementSpace = replacementSpace;
    this.directory = directory;
    this.options = options;
    this.receivedFiles = new ReceivedFiles(directory, replacementSpace, this::tryInstallFiles);
    Directories.createDurably(directory);
    checkMarkerExists(directory);
    Path newest = deleteObsoleteGenerations();
    if (newest == null) {
      current = createGeneration();
      createMarker(current.getDirectory(), MARKER_FILE);
    } else {
      nextGeneration = parseGeneration(mirror == null ? newest : mirror.generation) + 1;
      unlistedFiles.linkFiles(newest);
      current = RocksInstance.openExisting(newest, options);
      instances.add(current);
    }
  }

  static Path getGenerationDirectory(Path directory, long generation) {
    return directory.resolve(String.format(Locale.ROOT, "%010d", generation));
  }

  private static long parseGeneration(Path generation) {
    return Long.parseLong(String.valueOf(generation.getFileName()));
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
  private @Nullable Path deleteObsoleteGenerations() throws IOException {
    Path newest = null;
    for (Path generation : Directories.list(directory).reversed()) {
      if (generation.endsWith(ReceivedFiles.DIRECTORY_NAME)) {
        continue;
      }
      if (newest == null && Files.exists(generation.resolve(MARKER_FILE))) {
        newest = generation;
      } else if (newest != null || mirror != null || !tryAdoptMirror(generation)) {
        Directories.deleteRecursively(generation);
      }
    }
    return newest;
  }

  private static void createMarker(Path generation, String name) throws IOException {
    try {
      Files.createFile(generation.resolve(name));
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
    return createUpdateWriter(getCurrent(), deletedRanges, mayDropFiles);
  }

  private static CheckpointWriter createUpdateWriter(
      RocksInstance instance, List<KeyRange> deletedRanges, boolean mayDropFiles) {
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
    Reservation reservation = replacementSpace.beginReservation(getReplacedBytes(), maxGrowthBytes);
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
        discardMirror();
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
  public @Nullable FileReplacement tryBeginFileReplacement(
      List<DatabaseExport.ExportedFile> files, long maxGrowthBytes) throws IOException {
    return receivedFiles.tryBeginReplacement(files, getReplacedBytes(), maxGrowthBytes);
  }

  @Override
  public void deleteReceivedFiles() throws IOException {
    receivedFiles.deleteIfUnused();
  }

  private synchronized boolean tryInstallFiles(
      Map<String, Path> filesByName, FileReplacement.Verifier verifier) throws IOException {
    checkOpen();
    RocksInstance instance =
        RocksInstance.tryOpenLinks(
            getGenerationDirectory(directory, nextGeneration++), filesByName, options);
    if (instance == null) {
      return false;
    }
    instances.add(instance);
    try {
      if (!isAccepted(instance, verifier)) {
        instance.retire();
        return false;
      }
      replaceCurrent(instance);
    } catch (IOException e) {
      instance.retire();
      throw e;
    }
    discardMirror();
    return true;
  }

  /** Damage to received files is not damage to this database. */
  private static boolean isAccepted(RocksInstance instance, FileReplacement.Verifier verifier)
      throws IOException {
    try (Checkpoint checkpoint = instance.openCheckpoint()) {
      return verifier.accepts(checkpoint);
    } catch (DamagedDataException _) {
      return false;
    }
  }

  @Override
  public void setServesReads(boolean isServing) {
    servesReads = isServing;
    current.setServesReads(isServing);
  }

  @Override
  public SideLog openSideLog() {
    return new SideLogFile(current);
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
  public void mergeSmallFiles() throws IOException {
    getCurrent().mergeSmallFiles();
  }

  @Override
  public Database.Usage getUsage() {
    return current.getUsage();
  }

  @Override
  public boolean compactDeletions() throws IOException {
    return getCurrent().compactDeletions();
  }

  @Override
  public synchronized Mirror createMirror(long id, Database source) throws IOException {
    checkOpen();
    if (id <= lastMirrorId) {
      throw new IOException("mirror id is " + id + ", expected more than " + lastMirrorId);
    }
    discardMirror();
    lastMirrorId = id;
    RocksMirror created = new RocksMirror(getGenerationDirectory(directory, nextGeneration++));
    mirror = created;
    try {
      ((RocksDatabase) source).current.linkFiles(created.generation);
      created.getOrOpenInstance();
      createMarker(created.generation, MIRROR_MARKER_PREFIX + id);
      Directories.sync(directory);
    } catch (IOException e) {
      discardMirror();
      throw e;
    }
    return created;
  }

  @Override
  public synchronized @Nullable Mirror findMirror(long id) throws IOException {
    checkOpen();
    return id == lastMirrorId ? mirror : null;
  }

  private long getReplacedBytes() {
    return Math.max(getSizeBytes(), quarantineWorkspaceBytes.getAsLong());
  }

  Path getCurrentDirectory() {
    return current.getDirectory();
  }

  /** Does not block. */
  long getSizeBytes() {
    return current.getSizeBytes();
  }

  @Override
  public void close() {
    // A commit of the received files takes their lock before this database's.
    receivedFiles.close();
    closeInstances();
  }

  private synchronized void closeInstances() {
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
    if (parseGeneration(replacement.getDirectory()) < parseGeneration(current.getDirectory())) {
      // A restart would select the higher generation.
      throw new IOException(
          "generation " + replacement.getDirectory() + " is older than " + current.getDirectory());
    }
    createMarker(replacement.getDirectory(), MARKER_FILE);
    current.retire();
    current = replacement;
    replacement.setServesReads(servesReads);
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("database " + directory + " is closed");
    }
  }

  private boolean tryAdoptMirror(Path generation) throws IOException {
    for (Path file : Directories.list(generation)) {
      String name = String.valueOf(file.getFileName());
      if (name.startsWith(MIRROR_MARKER_PREFIX)) {
        lastMirrorId = Long.parseLong(name.substring(MIRROR_MARKER_PREFIX.length()));
        mirror = new RocksMirror(generation);
      }
    }
    return mirror != null;
  }

  private synchronized void discardMirror() {
    if (mirror != null) {
      mirror.discard();
    }
  }

  private final class RocksMirror implements Mirror {
    private final Path generation;
    private @Nullable RocksInstance instance;

    RocksMirror(Path generation) {
      this.generation = generation;
    }

    @Override
    public Checkpoint openCheckpoint() throws IOException {
      return getOrOpenInstance().openCheckpoint();
    }

    @Override
    public CheckpointWriter beginUpdate(List<KeyRange> deletedRanges) throws IOException {
      return createUpdateWriter(getOrOpenInstance(), deletedRanges, true);
    }

    @Override
    public void promote() throws IOException {
      synchronized (RocksDatabase.this) {
        replaceCurrent(getOrOpenInstance());
        mirror = null;
      }
    }

    @Override
    public void discard() {
      synchronized (RocksDatabase.this) {
        if (!closed && equals(mirror)) {
          mirror = null;
          if (instance == null) {
            RocksInstance.deleteFiles(generation);
          } else {
            instance.retire();
          }
        }
      }
    }

    private RocksInstance getOrOpenInstance() throws IOException {
      synchronized (RocksDatabase.this) {
        checkOpen();
        if (!equals(mirror)) {
          throw new IOException("mirror " + generation + " was discarded or promoted");
        }
        if (instance == null) {
          instance = RocksInstance.openExisting(generation, options);
          instances.add(instance);
        }
        return instance;
      }
    }
  }
}
