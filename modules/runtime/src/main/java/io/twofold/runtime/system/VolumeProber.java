package io.twofold.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twofold.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Implements {@link Disk#probeVolume}. Each directory has one unlinked file, whose first byte is
 * overwritten, so a probe changes no metadata and leaves nothing behind. Thread-safe.
 */
final class VolumeProber implements AutoCloseable {
  private static final String FILE_NAME = ".probe";

  /** A hung volume occupies one thread, and delays no probe of another. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("volume-probe-", 0).daemon().factory());

  private final Map<Path, FileChannel> idleFiles = new ConcurrentHashMap<>();

  CompletableFuture<?> startProbe(Path directory) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            writeAndSync(directory);
          } catch (IOException e) {
            if (!Disk.isNoSpaceError(e)) {
              throw new UncheckedIOException(e);
            }
          }
        },
        threads);
  }

  private void writeAndSync(Path directory) throws IOException {
    FileChannel file = idleFiles.remove(directory);
    if (file == null) {
      if (!Files.isDirectory(directory)) {
        return;
      }
      file = FileChannel.open(directory.resolve(FILE_NAME), CREATE, WRITE, DELETE_ON_CLOSE);
    }
    try {
      file.write(ByteBuffer.allocate(1), 0);
      file.force(false);
    } finally {
      idleFiles.put(directory, file);
      if (threads.isShutdown()) {
        close();
      }
    }
  }

  /** Does not wait for a probe, which closes its file when it ends. */
  @Override
  public void close() throws IOException {
    threads.shutdown();
    for (FileChannel file : idleFiles.values()) {
      file.close();
    }
  }
}
