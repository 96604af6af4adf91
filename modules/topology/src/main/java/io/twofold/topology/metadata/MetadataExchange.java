package io.twofold.topology.metadata;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.topology.metadata.MetadataCodec.KnownCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Passes copies of the metadata between any two nodes. Runs on the first loop. */
public final class MetadataExchange {
  private record Transfer(long digest, long endMs) {}

  private final EventLoop loop;
  private final int requestAddress;
  private final int copyAddress;
  private final Supplier<ClusterMetadata> localMetadata;
  private final MetadataCodec codec = new MetadataCodec();

  /** The last catalog that was sent to each node, by node id. */
  private final Map<Integer, Transfer> transfers = new HashMap<>();

  public MetadataExchange(
      EventLoop loop,
      int requestAddress,
      int copyAddress,
      Supplier<ClusterMetadata> localMetadata) {
    this.loop = loop;
    this.requestAddress = requestAddress;
    this.copyAddress = copyAddress;
    this.localMetadata = localMetadata;
  }

  /** Answers requests, and passes the copies that arrive to {@code observer}. */
  public void listen(Consumer<ClusterMetadata> observer) {
    loop.register(requestAddress, this::onRequest);
    loop.register(
        copyAddress,
        (_, reader) -> {
          ClusterMetadata copy =
              MetadataCodec.decodeMetadata(reader, List.of(describeLocalCatalog()));
          if (copy != null) {
            observer.accept(copy);
          }
        });
  }

  public void requestCopy(int nodeId) {
    List<KnownCatalog> catalogs = List.of(describeLocalCatalog());
    loop.send(nodeId, requestAddress, writer -> MetadataCodec.writeDigests(catalogs, writer));
  }

  /** Ignores a request for a catalog that may still be on its way to the sender. */
  private void onRequest(int senderNodeId, ByteReader request) {
    List<Long> peerDigests = MetadataCodec.readDigests(request);
    KnownCatalog local = describeLocalCatalog();
    if (!peerDigests.contains(local.digest())) {
      Transfer previous = transfers.get(senderNodeId);
      if (previous != null && previous.digest == local.digest() && loop.nowMs() < previous.endMs) {
        return;
      }
      transfers.put(senderNodeId, new Transfer(local.digest(), loop.nowMs() + local.transferMs()));
    }
    loop.send(senderNodeId, copyAddress, codec.encodeMetadata(localMetadata.get(), peerDigests));
  }

  private KnownCatalog describeLocalCatalog() {
    return codec.describeCatalog(localMetadata.get().catalog());
  }
}
