package io.twofold.node.cold;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.LocationWorkers;
import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.ColdPointer;
import io.twofold.document.cold.ColdRead;
import io.twofold.document.cold.SegmentId;
import io.twofold.document.cold.SegmentReader;
import io.twofold.document.cold.SegmentWriter;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Proves that every reachable node can read what this one writes to a location. A directory that is
 * not shared would hold the only copy of a document on one machine.
 */
final class LocationCheck {
  private static final int ADDRESS = LeaderReports.ADDRESS + 1;
  private static final int TIMEOUT_MS = 8_000;
  private static final ByteKey KEY = DocumentKeys.encode(0, "probe");
  private static final byte[] TEXT = {'{', '}'};

  private final EventLoop loop;
  private final Topology topology;
  private final ViewClient client;
  private final ObjectStore.Factory stores;
  private final LocationWorkers workers;

  /** {@code client} runs on {@code loop}. */
  LocationCheck(
      EventLoop loop,
      Topology topology,
      ViewClient client,
      ObjectStore.Factory stores,
      LocationWorkers workers) {
    this.loop = loop;
    this.topology = topology;
    this.client = client;
    this.stores = stores;
    this.workers = workers;
    RpcServer.register(loop, ADDRESS, this::onRequest);
  }

  /** Completes with the location's highest marker, or fails with INVALID. Called on the loop. */
  CompletableFuture<Long> checkLocation(StoreUrl url) {
    // Generation 0 is below every pin, so the first deletion removes the probe.
    SegmentWriter probe = new SegmentWriter(new SegmentId(0, loop.random().nextLong()));
    return callStore(
            url,
            store -> {
              new ColdLocation(store).createDirectories();
              ColdPointer pointer = probe.addDocument(KEY, TEXT);
              probe.upload(store);
              return pointer;
            })
        .thenCompose(pointer -> askNodes(url, pointer))
        .thenCompose(_ -> callStore(url, store -> new ColdLocation(store).readHighestMarker()))
        .exceptionally(
            failure -> {
              throw TwofoldException.invalid(
                  ErrorCode.MALFORMED,
                  "cannot start the cold tier at %s: %s"
                      .formatted(url, BlockingTask.describeFailure(failure)));
            });
  }

  private CompletableFuture<Void> askNodes(StoreUrl url, ColdPointer pointer) {
    return CompletableFuture.allOf(
        topology.getStatus().nodes().stream()
            .filter(ClusterStatus.NodeStatus::reachable)
            .map(node -> askNode(node, url, pointer))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> askNode(
      ClusterStatus.NodeStatus node, StoreUrl url, ColdPointer pointer) {
    return client
        .callNode(
            node.id(),
            ADDRESS,
            writer -> pointer.encode(writer.writeString(url.toString())),
            TIMEOUT_MS / 8,
            TIMEOUT_MS,
            TIMEOUT_MS,
            () -> TwofoldException.unavailable("it did not answer"))
        .exceptionally(
            failure -> {
              throw TwofoldException.unavailable(
                  "node %s must read what another node has written there, but %s"
                      .formatted(node.name(), BlockingTask.describeFailure(failure)));
            });
  }

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    StoreUrl url = StoreUrl.parse(request.readString());
    ColdPointer pointer = ColdPointer.decode(request);
    var _ =
        callStore(
                url,
                store ->
                    switch (new SegmentReader(store)
                        .readRecords(List.of(pointer))
                        .getFirst()
                        .join()) {
                      case ColdRead.Found found -> found.decodeText();
                      case ColdRead.Failed(String cause) -> throw new IOException("it " + cause);
                    })
            .thenApply(_ -> ShardResponse.ofSuccess(_ -> {}))
            .exceptionally(ShardResponse::ofFailure)
            .thenAccept(responder);
  }

  private interface StoreTask<T> {
    T run(ObjectStore store) throws IOException;
  }

  private <T> CompletableFuture<T> callStore(StoreUrl url, StoreTask<T> task) {
    CompletableFuture<T> result =
        BlockingTask.submit(
            workers.getWorker(url.toString()),
            loop,
            () -> {
              try (ObjectStore store = stores.openStore(url)) {
                return task.run(store);
              }
            });
    return addTimeout(loop, result, TIMEOUT_MS);
  }

  /** Returns a copy of {@code result} that fails after {@code timeoutMs}. Called on the loop. */
  static <T> CompletableFuture<T> addTimeout(
      EventLoop loop, CompletableFuture<T> result, int timeoutMs) {
    CompletableFuture<T> copy = result.copy();
    loop.schedule(
        timeoutMs,
        () ->
            copy.completeExceptionally(
                TwofoldException.unavailable(
                    "the store did not answer within " + timeoutMs + " ms")));
    return copy;
  }
}
