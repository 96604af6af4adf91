package io.twofold.topology.metadata;

import io.twofold.replication.Endpoint;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.health.LeaderDirectory;

/**
 * Keeps a node's {@link MetadataCopy} current, from the metadata shard and from any peer with a
 * newer version. Runs on the first loop; its getters, fetches and updates are thread-safe.
 */
public final class MetadataCache {
  /** Called on the first loop. */
  public interface Observer {
    /** Returns whether the node may continue with a newer version. */
    boolean prepareAdoption(ClusterMetadata newer);

    /** The copy has a newer version, or has become {@linkplain #isCurrent current}. */
    void onChanged();

    void onStored();
  }

  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 1;
  private static final int COPY_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 2;
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 3;

  private final EventLoop loop;
  private final Observer observer;
  private final MetadataCopy copy;
  private final MetadataClient client;
  private final MetadataExchange exchange;
  private boolean hasRequestedCopy;
  private volatile boolean isCurrent;

  public MetadataCache(
      NodeRuntime runtime, LeaderDirectory leaders, ClusterMetadata initial, Observer observer) {
    this.loop = runtime.loops().getFirst();
    this.observer = observer;
    this.copy = new MetadataCopy(runtime, initial, observer::onStored);
    this.client =
        new MetadataClient(loop, leaders, RESPONSE_ADDRESS, this::getMetadata, this::adoptIfNewer);
    this.exchange = new MetadataExchange(loop, REQUEST_ADDRESS, COPY_ADDRESS, this::getMetadata);
  }

  public void start() {
    exchange.listen(this::adoptIfNewer);
    observer.onChanged();
    confirmMetadata();
  }

  /** Returns the newest metadata that this node has seen, which may be stale. */
  public ClusterMetadata getMetadata() {
    return copy.getMetadata();
  }

  /**
   * Returns whether {@link #getMetadata} is no older than any version from before the node's start.
   */
  public boolean isCurrent() {
    return isCurrent;
  }

  /** Returns whether a restart would begin with {@link #getMetadata}. Called on the first loop. */
  public boolean isStored() {
    return copy.isStored();
  }

  public MetadataClient getClient() {
    return client;
  }

  public void onHeartbeatInterval() {
    hasRequestedCopy = false;
  }

  /** Asks a peer for its copy if that is newer, at most once in a heartbeat interval. */
  public void onPeerVersion(int nodeId, long version) {
    if (version > getMetadata().version() && !hasRequestedCopy) {
      hasRequestedCopy = true;
      exchange.requestCopy(nodeId);
    }
  }

  public void adoptIfNewer(ClusterMetadata candidate) {
    if (candidate.version() > getMetadata().version() && observer.prepareAdoption(candidate)) {
      hasRequestedCopy = false;
      copy.adoptMetadata(candidate);
      observer.onChanged();
    }
  }

  /** Reads the metadata shard until that succeeds. No later version can predate this start. */
  private void confirmMetadata() {
    client
        .fetchMetadata()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                isCurrent = true;
                // Outside the future, which would swallow an exception.
                loop.execute(observer::onChanged);
              } else {
                confirmMetadata();
              }
            },
            loop);
  }
}
