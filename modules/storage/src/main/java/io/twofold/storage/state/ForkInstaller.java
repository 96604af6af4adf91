package io.twofold.storage.state;

import io.twofold.storage.Checkpoint;
import io.twofold.storage.Database;
import io.twofold.storage.Mirror;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the state of a store with a fork that a {@link MirrorWriter} has left in its database.
 */
public final class ForkInstaller {
  private static final Logger LOG = LoggerFactory.getLogger(ForkInstaller.class);

  private final Database database;
  private final long mirrorId;
  private final DiskTasks diskTasks;
  private final BiConsumer<SharedCheckpoint, List<byte[]>> onReplaced;

  ForkInstaller(
      Database database,
      long mirrorId,
      DiskTasks diskTasks,
      BiConsumer<SharedCheckpoint, List<byte[]>> onReplaced) {
    this.database = database;
    this.mirrorId = mirrorId;
    this.diskTasks = diskTasks;
    this.onReplaced = onReplaced;
  }

  /** Reads the fork's metadata, which is absent without a complete and readable fork. */
  public void readMetadata(Consumer<Optional<byte[]>> callback) {
    diskTasks.writeTransfer(this::findMetadata, callback, () -> callback.accept(Optional.empty()));
  }

  /**
   * Installs the fork that {@link #readMetadata} has found. After a failure the state is intact.
   */
  public void install(Runnable onInstalled, Runnable onFailed) {
    diskTasks.<Runnable>writeTransfer(
        () -> {
          Mirror mirror = database.findMirror(mirrorId);
          if (mirror == null) {
            return onFailed;
          }
          mirror.promote();
          SharedCheckpoint checkpoint = SharedCheckpoint.open(database);
          List<byte[]> transientKeys = checkpoint.loadTransientKeys();
          return () -> {
            onReplaced.accept(checkpoint, transientKeys);
            onInstalled.run();
          };
        },
        Runnable::run,
        onFailed);
  }

  private Optional<byte[]> findMetadata() throws IOException {
    Mirror mirror = database.findMirror(mirrorId);
    if (mirror == null) {
      return Optional.empty();
    }
    try (Checkpoint checkpoint = mirror.openCheckpoint()) {
      return Optional.ofNullable(CheckpointHeader.read(checkpoint).metadata())
          .filter(metadata -> metadata.length > 0);
    } catch (IOException e) {
      LOG.debug("Cannot read mirror {}", mirrorId, e);
      return Optional.empty();
    }
  }
}
