package io.twofold.simulation.engine;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.DatabaseExport;
import io.twofold.storage.DatabaseImport;
import io.twofold.storage.DiskFullException;
import io.twofold.storage.FileReplacement;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Mirror;
import io.twofold.storage.Page;
import io.twofold.storage.ReopenRequiredException;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.SideLog;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An engine for simulation and tests, with injectable faults. It plays the part of the disk:
 * closing it keeps the committed data, so a restarted node can use the same instance.
 * Single-threaded.
 */
public final class MemoryStorageEngine implements StorageEngine {
  private static final String MIRROR_SUFFIX = ".mirror";

  /** Each state is immutable once it is stored here. */
  private final Map<String, NavigableMap<byte[], byte[]>> states = new TreeMap<>();

  private final Map<String, DatabaseImport> imports = new TreeMap<>();

  /** By database. A mirror is stored as a database whose name ends with {@link #MIRROR_SUFFIX}. */
  private final Map<String, Long> mirrorIds = new TreeMap<>();

  /** By database, and then by identity. */
  private final Map<String, Map<String, byte[]>> receivedFiles = new TreeMap<>();

  /** By database. They outlast even its replacement and deletion, which no reader may rely on. */
  private final Map<String, MemorySideLog> sideLogs = new TreeMap<>();

  private final Set<String> damagedNames = new HashSet<>();
  private final Set<String> quarantinedNames = new TreeSet<>();

  /** The databases that share their files since a promotion. */
  private final Set<String> forkedNames = new HashSet<>();

  private boolean diskFull;
  private boolean openingLacksSpace;
  private boolean isQuotaExceeded;
  private boolean nextCommitFails;
  private long reportedSizeBytes;

  /** Returns an independent engine with the committed data of this one, and no faults. */
  public MemoryStorageEngine copy() {
    MemoryStorageEngine copy = new MemoryStorageEngine();
    copy.states.putAll(states);
    copy.mirrorIds.putAll(mirrorIds);
    return copy;
  }

  /** Copies each database and mirror of {@code source} that is absent or empty here. */
  public void addMissingDatabases(MemoryStorageEngine source) {
    source.states.forEach(
        (name, state) ->
            states.merge(name, state, (present, _) -> present.isEmpty() ? state : present));
    source.mirrorIds.forEach(mirrorIds::putIfAbsent);
  }

  /** Makes commits throw {@link DiskFullException}. */
  public void setDiskFull(boolean diskFull) {
    this.diskFull = diskFull;
  }

  /**
   * Makes commits throw {@link ReopenRequiredException}, and so all later ones until a reopening.
   */
  public void setQuotaExceeded(boolean isQuotaExceeded) {
    this.isQuotaExceeded = isQuotaExceeded;
  }

  /** Makes {@link #openDatabase} throw {@link DiskFullException}. */
  public void setOpeningLacksSpace(boolean openingLacksSpace) {
    this.openingLacksSpace = openingLacksSpace;
  }

  /** Sets the size in the {@link Database#getUsage} of each database. */
  public void setReportedSizeBytes(long sizeBytes) {
    reportedSizeBytes = sizeBytes;
  }

  /** Returns the size of the committed keys and values. */
  public long getSizeBytes() {
    return states.values().stream().mapToLong(MemoryStorageEngine::computeSizeBytes).sum();
  }

  private static long computeSizeBytes(Map<byte[], byte[]> state) {
    return state.entrySet().stream()
        .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
        .sum();
  }

  /** Makes reads of the databases that exist now fail, as they do after a checksum mismatch. */
  public void damageDatabases() {
    damagedNames.addAll(states.keySet());
  }

  public List<String> listQuarantinedDatabases() {
    return List.copyOf(quarantinedNames);
  }

  /** Makes the next commit fail, as it does after a failed fsync. */
  public void failNextCommit() {
    nextCommitFails = true;
  }

  /** Cancels a failure of {@link #failNextCommit} that no commit has triggered. */
  public void clearFaults() {
    nextCommitFails = false;
  }

  @Override
  public Database openDatabase(String name) throws IOException {
    if (openingLacksSpace) {
      throw new DiskFullException("no space to open database " + name);
    }
    return new MemoryDatabase(name);
  }

  @Override
  public List<String> listDatabases() {
    return List.copyOf(states.keySet());
  }

  @Override
  public DatabaseImport beginImport(String name) {
    return imports.computeIfAbsent(name, _ -> new MemoryImport(state -> states.put(name, state)));
  }

  @Override
  public void deleteDatabase(String name) {
    states.remove(name);
    forkedNames.remove(name);
    damagedNames.remove(name);
    receivedFiles.remove(name);
    deleteMirror(name);
  }

  /** Deletes the mirror of the database {@code name}, if it has one. */
  public void deleteMirror(String name) {
    mirrorIds.remove(name);
    states.remove(name + MIRROR_SUFFIX);
    damagedNames.remove(name + MIRROR_SUFFIX);
  }

  private void copyDatabase(String sourceName, String targetName) {
    states.put(targetName, states.getOrDefault(sourceName, createState()));
    if (damagedNames.contains(sourceName)) {
      damagedNames.add(targetName);
    }
  }

  @Override
  public void quarantineDatabase(String name) {
    deleteDatabase(name);
    quarantinedNames.add(name);
  }

  @Override
  public void deleteQuarantinedDatabase(String name) {
    quarantinedNames.remove(name);
  }

  @Override
  public void deleteUnlistedFiles(String name) {}

  @Override
  public long getCompactionWorkspaceBytes() {
    return 0;
  }

  @Override
  public long measureSharedBytes() {
    return reportedSizeBytes * forkedNames.size();
  }

  @Override
  public void close() {}

  private static NavigableMap<byte[], byte[]> createState() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  private final class MemoryDatabase implements Database {
    private final String name;

    private @Nullable MemoryFileReplacement replacement;
    private boolean needsReopening;
    private boolean closed;

    MemoryDatabase(String name) {
      this.name = name;
    }

    @Override
    public Checkpoint openCheckpoint() throws IOException {
      return new MemoryCheckpoint(name, getState());
    }

    @Override
    public CheckpointWriter beginUpdate(List<KeyRange> deletedRanges, boolean mayDropFiles)
        throws IOException {
      NavigableMap<byte[], byte[]> state = new TreeMap<>(getState());
      if (!deletedRanges.isEmpty()) {
        deletedRanges.forEach(range -> state.subMap(range.from(), range.to()).clear());
        states.put(name, new TreeMap<>(state));
      }
      return new MemoryWriter(this, state, Long.MAX_VALUE);
    }

    @Override
    public CheckpointWriter beginReplacement(long maxGrowthBytes) {
      return new MemoryWriter(this, createState(), maxGrowthBytes);
    }

    @Override
    public @Nullable FileReplacement tryBeginFileReplacement(
        List<DatabaseExport.ExportedFile> files, long maxGrowthBytes) {
      if (replacement != null) {
        replacement.close();
      }
      if (closed) {
        return null;
      }
      replacement =
          new MemoryFileReplacement(
              files,
              receivedFiles.computeIfAbsent(name, _ -> new TreeMap<>()),
              state -> new MemoryWriter(this, state, maxGrowthBytes),
              state -> new MemoryCheckpoint(name + ".received", state));
      if (replacement.countMissingBytes() > maxGrowthBytes) {
        replacement = null;
        deleteReceivedFiles();
      }
      return replacement;
    }

    @Override
    public void deleteReceivedFiles() {
      if (!closed && (replacement == null || replacement.isClosed())) {
        receivedFiles.remove(name);
      }
    }

    @Override
    public DatabaseExport exportFiles() throws IOException {
      return new MemoryExport(getState(), damagedNames.contains(name));
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public Database.Usage getUsage() {
      return new Database.Usage(reportedSizeBytes, 0);
    }

    @Override
    public boolean compactDeletions() {
      forkedNames.remove(name);
      return true;
    }

    @Override
    public Mirror createMirror(long id, Database source) throws IOException {
      MemoryDatabase sourceDatabase = (MemoryDatabase) source;
      checkOpen();
      sourceDatabase.checkOpen();
      if (id <= mirrorIds.getOrDefault(name, 0L)) {
        throw new IOException("mirror id is " + id + ", expected more than " + mirrorIds.get(name));
      }
      deleteMirror(name);
      mirrorIds.put(name, id);
      copyDatabase(sourceDatabase.name, name + MIRROR_SUFFIX);
      return new MemoryMirror(this, id);
    }

    @Override
    public @Nullable Mirror findMirror(long id) throws IOException {
      checkOpen();
      MemoryMirror mirror = new MemoryMirror(this, id);
      return mirror.isOpen() ? mirror : null;
    }

    @Override
    public SideLog openSideLog() {
      return sideLogs.computeIfAbsent(name, _ -> new MemorySideLog());
    }

    @Override
    public boolean isCompactionBehind() {
      return false;
    }

    @Override
    public void close() {
      closed = true;
    }

    private NavigableMap<byte[], byte[]> getState() throws IOException {
      checkOpen();
      return states.computeIfAbsent(name, _ -> createState());
    }

    private void checkOpen() throws IOException {
      if (closed) {
        throw new IOException("database " + name + " is closed");
      }
    }
  }

  private final class MemoryMirror implements Mirror {
    private final MemoryDatabase owner;
    private final long id;

    MemoryMirror(MemoryDatabase owner, long id) {
      this.owner = owner;
      this.id = id;
    }

    @Override
    public Checkpoint openCheckpoint() throws IOException {
      return getDatabase().openCheckpoint();
    }

    @Override
    public CheckpointWriter beginUpdate(List<KeyRange> deletedRanges) throws IOException {
      return getDatabase().beginUpdate(deletedRanges, true);
    }

    @Override
    public void promote() throws IOException {
      copyDatabase(getDatabase().name, owner.name);
      forkedNames.add(owner.name);
      discard();
    }

    @Override
    public void discard() {
      if (isOpen()) {
        deleteMirror(owner.name);
      }
    }

    private boolean isOpen() {
      return !owner.closed && mirrorIds.getOrDefault(owner.name, 0L) == id;
    }

    private MemoryDatabase getDatabase() throws IOException {
      if (!isOpen()) {
        throw new IOException("mirror " + id + " of database " + owner.name + " is closed");
      }
      return new MemoryDatabase(owner.name + MIRROR_SUFFIX);
    }
  }

  private final class MemoryCheckpoint implements Checkpoint {
    private final String name;
    private final NavigableMap<byte[], byte[]> state;
    private boolean closed;

    MemoryCheckpoint(String name, NavigableMap<byte[], byte[]> state) {
      this.name = name;
      this.state = state;
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) throws IOException {
      checkReadable();
      List<byte @Nullable []> values = new ArrayList<>();
      keys.forEach(key -> values.add(state.get(key)));
      return values;
    }

    @Override
    public Page scan(KeyRange range, ScanOrder order, int maxCount, int maxBytes)
        throws IOException {
      checkReadable();
      Page page = new Page(maxCount, maxBytes);
      NavigableMap<byte[], byte[]> entries =
          order == ScanOrder.ASCENDING
              ? state.tailMap(range.from(), true)
              : state.headMap(range.to(), false).descendingMap();
      for (Map.Entry<byte[], byte[]> entry : entries.entrySet()) {
        if (page.isFull() || !range.contains(entry.getKey())) {
          break;
        }
        page.add(entry.getKey(), entry.getValue());
      }
      return page;
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkReadable() throws IOException {
      Invariants.check(!closed, "a checkpoint is open while it is read");
      if (damagedNames.contains(name)) {
        throw new DamagedDataException("injected checksum mismatch");
      }
    }
  }

  private final class MemoryWriter implements CheckpointWriter {
    private final MemoryDatabase database;
    private final NavigableMap<byte[], byte[]> state;
    private final long maxGrowthBytes;
    private byte[] lastKey = {};

    MemoryWriter(MemoryDatabase database, NavigableMap<byte[], byte[]> state, long maxGrowthBytes) {
      this.maxGrowthBytes = maxGrowthBytes;
      this.database = database;
      this.state = state;
    }

    @Override
    public void write(RecordType type, ByteSlice keyBytes, ByteSlice valueBytes) {
      byte[] key = checkOrder(keyBytes.toByteArray());
      byte[] value = valueBytes.toByteArray();
      switch (type) {
        case PUT -> state.put(key, value);
        case APPEND ->
            state.merge(
                key,
                value,
                (old, _) -> new ByteWriter().writeRaw(old).writeRaw(value).toByteArray());
        case DELETE -> state.remove(key);
      }
    }

    @Override
    public void commit() throws IOException {
      database.checkOpen();
      database.needsReopening |= isQuotaExceeded;
      if (database.needsReopening) {
        throw new ReopenRequiredException("injected quota error");
      }
      if (diskFull) {
        throw new DiskFullException("injected full disk");
      }
      if (maxGrowthBytes < Long.MAX_VALUE
          && computeSizeBytes(state) - computeSizeBytes(database.getState()) > maxGrowthBytes) {
        throw new DiskFullException(
            "the replacement grows by more than " + maxGrowthBytes + " bytes");
      }
      if (nextCommitFails) {
        nextCommitFails = false;
        throw new IOException("injected fsync failure");
      }
      states.put(database.name, state);
    }

    @Override
    public void close() {}

    private byte[] checkOrder(byte[] key) {
      Invariants.check(Arrays.compareUnsigned(lastKey, key) < 0, "checkpoint keys ascend");
      lastKey = key.clone();
      return lastKey;
    }
  }
}
