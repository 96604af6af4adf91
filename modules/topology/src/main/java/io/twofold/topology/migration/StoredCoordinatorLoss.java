package io.twofold.topology.migration;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ChecksummedFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards that release 0.7.0 recorded as having resumed without a commit. Their presumed aborts
 * may have left half of a transaction on any other shard. Runs on the first loop.
 */
public final class StoredCoordinatorLoss {
  private static final Logger logger = LoggerFactory.getLogger(StoredCoordinatorLoss.class);

  private final ChecksummedFile file;
  private final Executor worker;
  private volatile List<ShardId> shards;

  public StoredCoordinatorLoss(NodeRuntime runtime) throws IOException {
    file = new ChecksummedFile(runtime.disk(), "", "coordinator-loss");
    ByteReader contents = file.read();
    shards =
        contents == null
            ? List.of()
            : contents.readList(reader -> ShardId.fromCode(reader.readVarintAsInt()));
    worker = runtime.createWorker("coordinator-loss", 1);
  }

  /** Returns why the node must answer no transaction, if it must not. Thread-safe. */
  public Optional<String> findWarning() {
    List<ShardId> current = shards;
    return current.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("%s has lost a commit, as on old disks, so the cluster serves no transaction."
                    + " Restart all nodes with that shard's current disks. If it still does not start, the old disks have served: restore a backup, or run `twofold cluster recover --salvage`")
                .formatted(current.getFirst()));
  }

  /** A replica that has stored the loss never leads, so {@code hasLeader} shows current disks. */
  public void onHeartbeatInterval(Predicate<ShardId> hasLeader) {
    if (!shards.isEmpty() && shards.stream().allMatch(hasLeader)) {
      shards = List.of();
      worker.execute(
          () -> {
            try {
              file.delete();
            } catch (IOException e) {
              logger.debug("cannot delete {}; the next start does", file.getPath(), e);
            }
          });
    }
  }
}
