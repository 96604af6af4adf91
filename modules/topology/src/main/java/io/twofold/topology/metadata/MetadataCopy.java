package io.twofold.topology.metadata;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest metadata that a node has seen. Changed on the first loop, and stored in the
 * background.
 */
public final class MetadataCopy {
  private static final Logger logger = LoggerFactory.getLogger(MetadataCopy.class);
  private static final int STORE_RETRY_DELAY_MS = 500;

  private final EventLoop loop;
  private final MetadataFile file;
  private final Runnable onStored;
  private long storedVersion;
  private volatile ClusterMetadata metadata;

  public MetadataCopy(NodeRuntime runtime, ClusterMetadata initial, Runnable onStored) {
    this.loop = runtime.loops().getFirst();
    this.file = new MetadataFile(runtime);
    this.onStored = onStored;
    this.storedVersion = initial.version();
    this.metadata = initial;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public boolean isStored() {
    return storedVersion == metadata.version();
  }

  public void adoptMetadata(ClusterMetadata newer) {
    for (Member member : newer.members()) {
      if (!metadata.members().contains(member)) {
        logger.info(
            "node {} (id {}) is now {}",
            member.node().name(),
            member.id(),
            member.state().getLabel());
      }
    }
    metadata = newer;
    storeMetadata(newer);
  }

  /** Stores a version, and repeats that after a failure until a newer version supersedes it. */
  private void storeMetadata(ClusterMetadata unstored) {
    if (unstored.version() == metadata.version()) {
      file.saveInBackground(
          unstored,
          () -> loop.execute(() -> onMetadataStored(unstored)),
          () ->
              loop.execute(
                  () -> loop.schedule(STORE_RETRY_DELAY_MS, () -> storeMetadata(unstored))));
    }
  }

  private void onMetadataStored(ClusterMetadata stored) {
    storedVersion = stored.version();
    onStored.run();
  }
}
