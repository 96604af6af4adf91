package io.twofold.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.NoSpaceRetry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A data directory, which other processes may use too unless it is locked. */
public final class SystemDisk implements Disk, AutoCloseable {
  public static final String LOCK_FILE_NAME = "lock";

  /** Bounds the direct buffer that the JDK keeps in each thread for heap buffers. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** The file systems whose direct writes are coherent with the page cache. */
  private static final Set<String> DIRECT_FILE_SYSTEMS = Set.of("ext4", "xfs");

  private final Path root;
  private final FileChannel lockFile;
  private final VolumeProber prober = new VolumeProber();

  public SystemDisk(Path directory) throws IOException {
    root = directory.toAbsolutePath();
    createDirectories(root);
    lockFile = FileChannel.open(root.resolve(LOCK_FILE_NAME), CREATE, WRITE);
  }

  /** Excludes other nodes until this disk is closed. */
  void lock() throws IOException {
    if (!tryLock()) {
      lockFile.close();
      throw new IOException("data directory " + root + " is in use by another node");
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lockFile.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public DiskFile open(String path) throws IOException {
    Path file = root.resolve(path);
    createDirectories(requireNonNull(file.getParent()));
    return new ChannelFile(FileChannel.open(file, CREATE, READ, WRITE));
  }

  @Override
  public DiskFile openLog(String path) throws IOException {
    DiskFile file = open(path);
    FileStore store = Files.getFileStore(requireNonNull(root.resolve(path).getParent()));
    return DIRECT_FILE_SYSTEMS.contains(store.type())
            && store.getBlockSize() == DirectFile.BLOCK_BYTES
        ? new DirectFile(file, root.resolve(path))
        : file;
  }

  @Override
  public List<String> list(String directory) throws IOException {
    Path path = root.resolve(directory);
    if (Files.notExists(path)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(path)) {
      return children
          .map(child -> path.relativize(child).toString())
          .filter(name -> !name.equals(LOST_AND_FOUND))
          .sorted()
          .toList();
    }
  }

  @Override
  public void rename(String source, String target) throws IOException {
    Files.move(root.resolve(source), root.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String path) throws IOException {
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    syncDirectory(root.resolve(directory));
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public <T> T runStartStep(NoSpaceRetry.Step<T> step) throws IOException {
    return NoSpaceRetry.runStep(step);
  }

  @Override
  public long getUsableBytes(String directory) {
    Path path = root.resolve(directory);
    return (Files.isDirectory(path) ? path : root).toFile().getUsableSpace();
  }

  @Override
  public CompletableFuture<?> probeVolume(String directory) {
    return prober.startProbe(root.resolve(directory));
  }

  @Override
  public void close() throws IOException {
    prober.close();
    lockFile.close();
  }

  /** Creates a directory and its ancestors durably. */
  private static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private record ChannelFile(FileChannel channel) implements DiskFile {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      for (long next = position; target.hasRemaining(); ) {
        int count = channel.read(sliceNext(target), next);
        if (count < 0) {
          return;
        }
        target.position(target.position() + count);
        next += count;
      }
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      for (long next = position; source.hasRemaining(); ) {
        int count = channel.write(sliceNext(source), next);
        source.position(source.position() + count);
        next += count;
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    private static ByteBuffer sliceNext(ByteBuffer buffer) {
      return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }
  }
}
