package io.twofold.topology.metadata;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.topology.split.SplitAttempt;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private final Predicate<ClusterMetadata> lacksKnownMember;
  private volatile ClusterMetadata current;

  private MetadataService(
      ReplicatedStore store,
      ToLongFunction<ShardId> leaderTerms,
      Consumer<ClusterMetadata> observer,
      Predicate<ClusterMetadata> lacksKnownMember,
      ClusterMetadata current) {

    this.observer = observer;
    this.lacksKnownMember = lacksKnownMember;
    this.leaderTerms = leaderTerms;

    this.store = store;
    this.current = current;
  }

  /**
   * {@code onStarted} gets the service once it has read the register. Proposals are ignored while
   * {@code lacksKnownMember} holds for the register: this leader is then deposed, or the shard has
   * lost a commit, which adding that member again would hide.
   */
  public static void start(
      ReplicatedStore store,
      ClusterMetadata initial,
      @Nullable ClusterMetadata salvagedCopy,
      ToLongFunction<ShardId> leaderTerms,
      Consumer<ClusterMetadata> observer,
      Predicate<ClusterMetadata> lacksKnownMember,
      Consumer<MetadataService> onStarted) {
    loadMetadata(
        store,
        initial,
        stored -> {
          MetadataService service =
              new MetadataService(store, leaderTerms, observer, lacksKnownMember, stored);
          // A copy holds only committed versions, which the log of a salvaged shard may lack.
          if (salvagedCopy != null && salvagedCopy.version() > stored.version()) {
            service.commitMetadata(salvagedCopy);
          }
          RpcServer.register(
              store.loop(), Endpoint.METADATA.getAddress(ShardId.METADATA), service::onRequest);
          observer.accept(stored);
          onStarted.accept(service);
        });
  }

  /**
   * Runs {@code onLoss} if the shard has lost the addition of a member of {@code copy}. A copy is
   * committed, so a leader that is confirmed later must have its members. Thread-safe.
   */
  public void compareWithCopy(ClusterMetadata copy, Runnable onLoss) {
    // The former replicas of a shard that has moved show nothing about the present ones.
    if (!current.lacksMemberOf(copy)
        || copy.hasMovedFrom(ShardId.METADATA, store.loop().nodeId())) {
      return;
    }
    store.loop().execute(() -> store.confirmLeadership(onLoss));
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
    if (proposal != null && lacksKnownMember.test(current)) {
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
