package io.twofold.topology;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the newest metadata that it has seen, so that it can start without its peers.
 */
final class MetadataFile {
  private static final Logger logger = LoggerFactory.getLogger(MetadataFile.class);
  private static final String DIRECTORY = "metadata";
  private static final String NAME = "current";
  private static final String PATH = DIRECTORY + "/" + NAME;
  private static final String TEMPORARY_PATH = DIRECTORY + "/next";

  private final Disk disk;
  private final Executor worker;

  /** Owned by the worker. */
  private boolean isFailing;

  MetadataFile(NodeRuntime runtime) {
    this.disk = runtime.disk();
    this.worker = runtime.createWorker("metadata", 1);
  }

  /** Returns the stored copy, or null if it is absent or damaged and must come from a peer. */
  @Nullable ClusterMetadata load() throws IOException {
    if (!disk.list(DIRECTORY).contains(NAME)) {
      return null;
    }
    try (DiskFile file = disk.open(PATH)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, contents);
      int length = contents.capacity() - Integer.BYTES;
      if (length < 0
          || contents.getInt(length) != Checksums.computeCrc(contents.array(), 0, length)) {
        logger.warn("{} fails its checksum; fetching the metadata from a peer", PATH);
        return null;
      }
      return ClusterMetadata.decode(new ByteReader(contents.array(), 0, length));
    }
  }

  /** Runs one of the callbacks on the worker: {@code onStored} once {@code metadata} is durable. */
  void saveInBackground(ClusterMetadata metadata, Runnable onStored, Runnable onFailed) {
    ByteWriter contents = new ByteWriter();
    metadata.encode(contents);
    contents.writeInt(Checksums.computeCrc(contents.array(), 0, contents.size()));
    worker.execute(
        () -> {
          try {
            save(contents);
            isFailing = false;
            onStored.run();
          } catch (IOException e) {
            if (!isFailing) {
              logger.warn("cannot store metadata version {}: {}", metadata.version(), e.toString());
            }
            isFailing = true;
            onFailed.run();
          }
        });
  }

  private void save(ByteWriter contents) throws IOException {
    if (disk.list(DIRECTORY).contains("next")) {
      disk.delete(TEMPORARY_PATH);
    }
    try (DiskFile file = disk.open(TEMPORARY_PATH)) {
      file.write(0, ByteBuffer.wrap(contents.array(), 0, contents.size()));
      file.sync();
    }
    disk.rename(TEMPORARY_PATH, PATH);
    disk.syncDirectory(DIRECTORY);
  }
}
