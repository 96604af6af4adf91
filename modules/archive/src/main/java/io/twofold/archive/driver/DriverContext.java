package io.twofold.archive.driver;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.archive.ArchiveConnection;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.LocationWorkers;
import io.twofold.archive.PolledJob;
import io.twofold.archive.upload.UploadRequest;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Settings;
import io.twofold.snapshot.cut.LogCut;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.topology.NodeConfig;
import io.twofold.topology.Topology;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a node gives to its {@link ArchiveDriver}s.
 *
 * @param cutTaker takes a cut without views
 * @param workers each has threads for the points and for retention
 */
public record DriverContext(
    EventLoop loop,
    Topology topology,
    Settings settings,
    ViewClient client,
    Supplier<CompletableFuture<LogCut>> cutTaker,
    ArchiveConnection connection,
    LocationWorkers workers,
    MeterRegistry meters) {

  /** Exceeds {@link PolledJob#POLL_TIMEOUT_MS} by a slow round trip. */
  private static final int RESEND_DELAY_MS = PolledJob.POLL_TIMEOUT_MS + 200;

  public <T> CompletableFuture<T> submitTask(String url, BlockingTask<T> task) {
    return BlockingTask.submit(workers.getWorker(url), loop, task);
  }

  /** Polls a node for the result of an upload while {@code continues}. A failure names the node. */
  CompletableFuture<ByteReader> requestUpload(
      int nodeId, UploadRequest request, BooleanSupplier continues) {
    CompletableFuture<ByteReader> result = new CompletableFuture<>();
    pollUpload(nodeId, request, continues, result);
    return result;
  }

  private void pollUpload(
      int nodeId,
      UploadRequest request,
      BooleanSupplier continues,
      CompletableFuture<ByteReader> result) {
    var _ =
        client
            .callNode(
                nodeId,
                UploadRequest.ADDRESS,
                request,
                RESEND_DELAY_MS,
                2L * RESEND_DELAY_MS,
                2L * RESEND_DELAY_MS,
                () -> TwofoldException.unavailable("it did not answer"))
            .whenComplete(
                (body, failure) -> {
                  if (failure == null && body.readBoolean()) {
                    result.complete(body);
                  } else if (failure == null && continues.getAsBoolean()) {
                    pollUpload(nodeId, request, continues, result);
                  } else {
                    String cause =
                        failure == null
                            ? "the store is slow"
                            : BlockingTask.describeFailure(failure);
                    result.completeExceptionally(
                        TwofoldException.unavailable(
                            "node %s cannot archive shard %s: %s"
                                .formatted(getNodeName(nodeId), request.shard(), cause)));
                  }
                });
  }

  private String getNodeName(int nodeId) {
    return topology.getMetadata().listNodes().stream()
        .filter(node -> node.id() == nodeId)
        .map(NodeConfig::name)
        .findAny()
        .orElse(Integer.toString(nodeId));
  }
}
