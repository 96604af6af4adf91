package io.twofold.topology;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The leader of the metadata shard: one register with read and compare-and-set.
 *
 * <p>A request may hold a proposal, which is stored if its version is the next one. The response is
 * the current value.
 *
 * <p>A node's copy holds only committed versions. It is newer than the register only after a vouch
 * has accepted a loss, and then replaces it: nodes ignore versions below that of their copy.
 */
public final class MetadataService {
  /** The key of the catalog that a cluster restored from a backup starts with. */
  public static final byte RESTORED_CATALOG_KEY = 1;

  /** The key of the encoded {@link ClusterMetadata}, which is absent until its first change. */
  private static final byte KEY = 0;

  private final ReplicatedStore store;
  private final MetadataCodec codec = new MetadataCodec();
  private final Supplier<ClusterMetadata> localCopy;
  private ClusterMetadata current;

  private MetadataService(
      ReplicatedStore store, Supplier<ClusterMetadata> localCopy, ClusterMetadata current) {
    this.localCopy = localCopy;
    this.store = store;
    this.current = current;
  }

  static void start(
      ReplicatedStore store,
      ClusterMetadata initial,
      Supplier<ClusterMetadata> localCopy,
      Consumer<ClusterMetadata> onLoaded) {
    loadMetadata(
        store,
        initial,
        stored -> {
          RpcServer.register(
              store.loop(),
              Endpoint.METADATA.getAddress(ShardId.METADATA),
              new MetadataService(store, localCopy, stored)::onRequest);
          onLoaded.accept(stored);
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

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    ClusterMetadata copy = localCopy.get();
    if (copy.version() > current.version()) {
      storeMetadata(copy);
    }
    ClusterMetadata proposal =
        request.readBoolean()
            ? MetadataCodec.decodeMetadata(
                request, List.of(codec.describeCatalog(current.catalog())))
            : null;
    if (proposal != null && proposal.version() == current.version() + 1) {
      storeMetadata(proposal);
    }
    Message response = codec.encodeMetadata(current, MetadataCodec.readDigests(request));
    store.confirmLeadership(() -> responder.accept(response));
  }

  private void storeMetadata(ClusterMetadata metadata) {
    current = metadata;
    store.put(new byte[] {KEY}, metadata.toBytes());
  }
}
