package io.twofold.topology.metadata;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.split.SplitAttempt;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader of the metadata shard: one register with read and compare-and-set.
 *
 * <p>A request may hold a proposal, which is stored if its version is the next one. The response is
 * the current value.
 */
public final class MetadataService {
  /** The key of the catalog that a cluster restored from a backup starts with. */
  public static final byte RESTORED_CATALOG_KEY = 1;

  /** The key of the encoded {@link ClusterMetadata}, which is absent until its first change. */
  public static final byte KEY = 0;

  private final ReplicatedStore store;
  private final MetadataCodec codec = new MetadataCodec();

  private final ToLongFunction<ShardId> leaderTerms;
  private final Consumer<ClusterMetadata> observer;
  private final BooleanSupplier isBlocked;
  private ClusterMetadata current;

  private MetadataService(
      ReplicatedStore store,
      ToLongFunction<ShardId> leaderTerms,
      Consumer<ClusterMetadata> observer,
      BooleanSupplier isBlocked,
      ClusterMetadata current) {

    this.observer = observer;
    this.isBlocked = isBlocked;
    this.leaderTerms = leaderTerms;

    this.store = store;
    this.current = current;
  }

  /** Proposals are ignored while {@code isBlocked} holds, and their senders repeat them. */
  public static void start(
      ReplicatedStore store,
      ClusterMetadata initial,
      @Nullable ClusterMetadata salvagedCopy,
      ToLongFunction<ShardId> leaderTerms,
      Consumer<ClusterMetadata> observer,
      BooleanSupplier isBlocked) {
    loadMetadata(
        store,
        initial,
        stored -> {
          MetadataService service =
              new MetadataService(store, leaderTerms, observer, isBlocked, stored);
          // A copy holds only committed versions, which the log of a salvaged shard may lack.
          if (salvagedCopy != null && salvagedCopy.version() > stored.version()) {
            service.commitMetadata(salvagedCopy);
          }
          RpcServer.register(
              store.loop(), Endpoint.METADATA.getAddress(ShardId.METADATA), service::onRequest);
          observer.accept(stored);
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
                              .withRestoredCatalog(CatalogCodec.decode(new ByteReader(catalog)))
                              .withNextVersion()));
        });
  }

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    ClusterMetadata proposal =
        request.readBoolean()
            ? MetadataCodec.decodeMetadata(
                request, List.of(codec.describeCatalog(current.catalog())))
            : null;
    if (proposal != null && isBlocked.getAsBoolean()) {
      return;
    }
    if (proposal != null && proposal.version() == current.version() + 1) {

      commitMetadata(proposal);
    }
    Message response = codec.encodeMetadata(current, MetadataCodec.readDigests(request));
    store.confirmLeadership(() -> responder.accept(response));
  }

  /** The leader's node spreads a new version, since its proposer may stop or be a removed node. */
  private void commitMetadata(ClusterMetadata metadata) {
    current = metadata;
    // The change that completes an upgrade thus stands in for the positions that no earlier release
    // logged (R39).
    for (ShardId shard : metadata.placement().keySet()) {
      store.getDependencies().recordPosition(shard.code(), leaderTerms.applyAsLong(shard), 0);
    }
    SplitAttempt split = metadata.state().splits().attempt();
    if (split != null && split.sealPosition() != null) {
      for (ShardId shard : List.of(split.parent(), split.child())) {
        store
            .getDependencies()
            .recordPosition(
                shard.code(), split.sealPosition().term(), split.sealPosition().index());
      }
    }
    store.put(new byte[] {KEY}, metadata.toBytes());
    store.whenDurable(() -> observer.accept(metadata));
  }
}
