package io.twofold.topology.metadata;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Disk;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ChecksummedFile;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the newest metadata that it has seen, so that it can start without its peers.
 */
public final class MetadataFile {
  private static final Logger logger = LoggerFactory.getLogger(MetadataFile.class);

  private final ChecksummedFile file;
  private final Executor worker;

  /** Owned by the worker. */
  private boolean isFailing;

  MetadataFile(NodeRuntime runtime) {
    this.file = locateFile(runtime.disk());
    this.worker = runtime.createWorker("metadata", 1);
  }

  private static ChecksummedFile locateFile(Disk disk) {
    return new ChecksummedFile(disk, "metadata", "current");
  }

  /** Returns the stored copy, or null if it is absent or damaged and must come from a peer. */
  public static @Nullable ClusterMetadata load(Disk disk) throws IOException {
    ChecksummedFile file = locateFile(disk);
    ByteReader contents = file.read();
    if (contents == null && file.exists()) {
      logger.warn("{} fails its checksum; fetching the metadata from a peer", file.getPath());
    }
    return contents == null ? null : ClusterMetadata.decode(contents);
  }

  /** Runs one of the callbacks on the worker: {@code onStored} once {@code metadata} is durable. */
  void saveInBackground(ClusterMetadata metadata, Runnable onStored, Runnable onFailed) {

    worker.execute(
        () -> {
          try {
            file.write(metadata);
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
}
