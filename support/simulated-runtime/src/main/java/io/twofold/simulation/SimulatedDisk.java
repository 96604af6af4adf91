package io.twofold.simulation;

import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk in memory that keeps only what {@link Disk} promises, and fails on request. */
public final class SimulatedDisk implements Disk {
  /** The files of a disk at one moment. */
  public static final class Image {
    private final Map<String, byte[]> contentsByPath = new TreeMap<>();

    private Image() {}
  }

  /** A creation (no source), a deletion (no target) or a rename. */
  private record DirectoryChange(
      @Nullable String source, @Nullable String target, SimulatedFile file) {
    boolean affects(String directory) {
      return (source != null && getParent(source).equals(directory))
          || (target != null && getParent(target).equals(directory));
    }

    void applyTo(Map<String, SimulatedFile> files) {
      if (source != null) {
        files.remove(source, file);
      }
      if (target != null) {
        files.put(target, file);
      }
    }
  }

  private final RandomGenerator random;
  private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
  private final NavigableMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private final Map<String, Long> usableBytesByVolume = new TreeMap<>();
  private final Map<String, CompletableFuture<Void>> hungProbes = new TreeMap<>();
  private long capacityBytes = 1L << 40;
  private boolean failingNextSync;
  private @Nullable Runnable scheduledCrash;
  private int operationsUntilCrash;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  @Override
  public DiskFile open(String path) {
    SimulatedFile file = files.get(path);
    if (file == null) {
      file = new SimulatedFile(new byte[0]);
      changeDirectory(new DirectoryChange(null, path, file));
    }
    return new Handle(path, file);
  }

  @Override
  public List<String> list(String directory) {
    String prefix = normalize(directory).isEmpty() ? "" : normalize(directory) + "/";
    Set<String> names = new TreeSet<>();
    for (String path : files.subMap(prefix, prefix + Character.MAX_VALUE).keySet()) {
      int separator = path.indexOf('/', prefix.length());
      names.add(path.substring(prefix.length(), separator < 0 ? path.length() : separator));
    }
    return List.copyOf(names);
  }

  @Override
  public void rename(String source, String target) throws IOException {
    changeDirectory(new DirectoryChange(source, target, getFile(source)));
  }

  @Override
  public void delete(String path) throws IOException {
    changeDirectory(new DirectoryChange(path, null, getFile(path)));
  }

  @Override
  public void syncDirectory(String directory) {
    crashIfScheduled();
    for (Iterator<DirectoryChange> changes = unsyncedChanges.iterator(); changes.hasNext(); ) {
      DirectoryChange change = changes.next();
      if (change.affects(normalize(directory))) {
        change.applyTo(durableFiles);
        changes.remove();
      }
    }
  }

  @Override
  public long getUsableBytes(String directory) {
    return usableBytesByVolume.getOrDefault(directory, getUsableBytes());
  }

  public long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Makes {@code directory} report the free space of a volume of its own. */
  public void setVolumeUsableBytes(String directory, long byteCount) {
    usableBytesByVolume.put(directory, byteCount);
  }

  @Override
  public CompletableFuture<?> probeVolume(String directory) {
    return hungProbes.getOrDefault(directory, CompletableFuture.allOf());
  }

  /** Keeps the probes of {@code directory} pending until {@link #resumeProbes}. */
  public void hangProbes(String directory) {
    hungProbes.putIfAbsent(directory, new CompletableFuture<>());
  }

  public void resumeProbes() {
    hungProbes.values().forEach(probe -> probe.complete(null));
    hungProbes.clear();
  }

  public long getUsedBytes() {
    long usedBytes = 0;
    for (SimulatedFile file : files.values()) {
      usedBytes += file.size();
    }
    return usedBytes;
  }

  /** Makes writes fail that would grow the files beyond {@code bytes} in total. */
  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Makes the next file sync fail and lose any part of that file's unsynced writes. */
  public void failNextSync() {
    failingNextSync = true;
  }

  /** Removes the capacity limits, ends hangs, and cancels a pending sync failure or crash. */
  public void clearFaults() {
    usableBytesByVolume.clear();
    resumeProbes();
    capacityBytes = 1L << 40;
    failingNextSync = false;
    cancelScheduledCrash();
  }

  /** Drops, tears and reorders unsynced writes, and drops any unsynced directory changes. */
  public void losePower() {
    for (DirectoryChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.loseUnsyncedWrites(random));
  }

  public void flipBit(String path, int position) throws IOException {
    getFile(path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Flips one bit in the used part of a random file. Returns false if no file has data. */
  public boolean flipRandomBit() {
    List<SimulatedFile> candidates =
        files.values().stream().filter(file -> file.getUsedSize() > 0).toList();
    if (candidates.isEmpty()) {
      return false;
    }
    SimulatedFile file = candidates.get(random.nextInt(candidates.size()));
    file.flipBit(random.nextInt(file.getUsedSize()), random.nextInt(Byte.SIZE));
    return true;
  }

  public Image takeImage() {
    Image image = new Image();
    files.forEach((path, file) -> image.contentsByPath.put(path, file.copyContents()));
    return image;
  }

  /** Replaces all files by those of {@code image}. The node must be stopped. */
  public void restoreImage(Image image) {
    erase();
    image.contentsByPath.forEach(
        (path, bytes) -> files.put(path, new SimulatedFile(bytes.clone())));
    durableFiles.putAll(files);
  }

  /** Deletes all files. The node must be stopped. */
  public void erase() {
    files.clear();
    durableFiles.clear();
    unsyncedChanges.clear();
  }

  /** Lists the files with their sizes. */
  @Override
  public String toString() {
    Map<String, Integer> sizes = new TreeMap<>();
    files.forEach((path, file) -> sizes.put(path, file.size()));
    return sizes.toString();
  }

  void scheduleCrash(int skippedOperationCount, Runnable crash) {
    operationsUntilCrash = skippedOperationCount;
    scheduledCrash = crash;
  }

  void cancelScheduledCrash() {
    scheduledCrash = null;
  }

  private void crashIfScheduled() {
    if (scheduledCrash != null && operationsUntilCrash-- == 0) {
      scheduledCrash.run();
      // Unwinds the task. Its process has stopped, so nothing reports this error.
      throw new AssertionError("the process crashed during a disk operation");
    }
  }

  private void changeDirectory(DirectoryChange change) {
    crashIfScheduled();
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private SimulatedFile getFile(String path) throws NoSuchFileException {
    SimulatedFile file = files.get(path);
    if (file == null) {
      throw new NoSuchFileException(path);
    }
    return file;
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  private static String normalize(String directory) {
    return directory.equals(".") ? "" : directory;
  }

  private final class Handle implements DiskFile {
    private final String path;
    private final SimulatedFile file;
    private boolean closed;

    Handle(String path, SimulatedFile file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public long size() throws IOException {
      checkOpen();
      return file.size();
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      checkOpen();
      file.read(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      checkOpen();
      crashIfScheduled();
      long growth = position + source.remaining() - file.size();
      if (growth > 0 && growth > getUsableBytes()) {
        throw new InjectedDiskException(path + ": No space left on device");
      }
      file.write(Math.toIntExact(position), source);
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      crashIfScheduled();
      if (failingNextSync) {
        failingNextSync = false;
        file.loseUnsyncedWrites(random);
        throw new InjectedDiskException(path + ": Input/output error in fsync");
      }
      file.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() throws IOException {
      if (closed) {
        throw new IOException(path + " is closed");
      }
    }
  }
}
