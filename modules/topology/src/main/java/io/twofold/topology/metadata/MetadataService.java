package io.twofold.topology.metadata;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The leader of the metadata shard: one register with read and compare-and-set.
 *
 * <p>A request may hold a proposal, which is stored if its version is the next one. The response is
 * the current value.
 *
 * <p>A node's copy holds only committed versions. It is newer than the register only after a vouch
 * has accepted a loss, and then replaces it: nodes ignore versions below that of their copy. That
 * ends with the start of the leader's epoch, which precedes every change: see {@link
 * MetadataEpochs}.
 */
public final class MetadataService {
  /** The key of the catalog that a cluster restored from a backup starts with. */
  public static final byte RESTORED_CATALOG_KEY = 1;

  /** The key of the encoded {@link ClusterMetadata}, which is absent until its first change. */
  private static final byte KEY = 0;

  private static final int EPOCH_POLL_INTERVAL_MS = 20;

  private final ReplicatedStore store;
  private final MetadataCodec codec = new MetadataCodec();
  private final Supplier<ClusterMetadata> localCopy;
  private final boolean skipsCatalogVersions;
  private final Consumer<ClusterMetadata> observer;
  private ClusterMetadata current;

  private MetadataService(
      ReplicatedStore store,
      Supplier<ClusterMetadata> localCopy,
      boolean skipsCatalogVersions,
      Consumer<ClusterMetadata> observer,
      ClusterMetadata current) {
    this.observer = observer;
    this.skipsCatalogVersions = skipsCatalogVersions;
    this.localCopy = localCopy;
    this.store = store;
    this.current = current;
  }

  public static void start(
      ReplicatedStore store,
      ClusterMetadata initial,
      Supplier<ClusterMetadata> localCopy,
      Predicate<ClusterMetadata> mayStartEpoch,
      boolean skipsCatalogVersions,
      Consumer<ClusterMetadata> observer) {
    loadMetadata(
        store,
        initial,
        stored -> {
          MetadataService service =
              new MetadataService(store, localCopy, skipsCatalogVersions, observer, stored);
          RpcServer.register(
              store.loop(), Endpoint.METADATA.getAddress(ShardId.METADATA), service::onRequest);
          observer.accept(stored);
          service.pollEpochStart(mayStartEpoch);
        });
  }

  private static void loadMetadata(
      ReplicatedStore store, ClusterMetadata initial, Consumer<ClusterMetadata> callback) {
    store.get(
        new byte[] {KEY},
        value -> {
          if (value != null) {
            callback.accept(ClusterMetadata.decode(new ByteReader(value)));
            return;
          }
          store.get(
              new byte[] {RESTORED_CATALOG_KEY},
              catalog ->
                  callback.accept(
                      catalog == null
                          ? initial
                          : initial
                              .withCatalog(CatalogCodec.decode(new ByteReader(catalog)))
                              .withNextVersion()));
        });
  }

  private void pollEpochStart(Predicate<ClusterMetadata> mayStartEpoch) {
    adoptNewerCopy();
    if (!isReadOnly()) {
      return;
    }
    if (isMember() && mayStartEpoch.test(current)) {
      ClusterMetadata first =
          MetadataEpochs.startEpoch(
              current, store.term(), store.loop().wallClockMs(), skipsCatalogVersions);
      commitMetadata(first);
    } else {
      store.loop().schedule(EPOCH_POLL_INTERVAL_MS, () -> pollEpochStart(mayStartEpoch));
    }
  }

  private boolean isReadOnly() {
    return MetadataEpochs.isReadOnly(current, store.term());
  }

  /** A node whose addition a vouch has discarded may lead a rival of the shard. */
  private boolean isMember() {
    return current.hasMember(store.loop().nodeId());
  }

  private void adoptNewerCopy() {
    ClusterMetadata copy = localCopy.get();
    if (copy.version() > current.version()) {
      storeMetadata(copy);
    }
  }

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    adoptNewerCopy();
    ClusterMetadata proposal =
        request.readBoolean()
            ? MetadataCodec.decodeMetadata(
                request, List.of(codec.describeCatalog(current.catalog())))
            : null;
    if (proposal != null && proposal.version() == current.version() + 1) {
      if (isReadOnly() || !isMember()) {
        // The client resends the proposal until its timeout.
        return;
      }
      commitMetadata(proposal);
    }
    Message response = codec.encodeMetadata(current, MetadataCodec.readDigests(request));
    store.confirmLeadership(() -> responder.accept(response));
  }

  /** The leader's node spreads a new version, since its proposer may stop or be a removed node. */
  private void commitMetadata(ClusterMetadata metadata) {
    storeMetadata(metadata);
    store.whenDurable(() -> observer.accept(metadata));
  }

  private void storeMetadata(ClusterMetadata metadata) {
    current = metadata;
    store.put(new byte[] {KEY}, metadata.toBytes());
  }
}
