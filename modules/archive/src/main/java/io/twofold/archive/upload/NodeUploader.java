package io.twofold.archive.upload;

import io.micrometer.core.instrument.Counter;
import io.twofold.archive.ArchiveConfig;
import io.twofold.archive.ArchiveConnection;
import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.LocationWorkers;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.raft.log.LogSettings;
import io.twofold.replication.LocalReplica;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Message;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.RpcServer;
import io.twofold.runtime.Settings;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.topology.metadata.ClusterMetadata;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Passes {@link UploadRequest}s to a node's replicas, and holds what their uploads share. */
public final class NodeUploader {
  private static final int SEGMENT_THREAD_COUNT = 8;

  /** One connection to an S3 service carries about 90 MB/s. */
  static final int BASE_THREAD_COUNT = 4;

  final ArchiveConnection connection;
  final LocationWorkers segmentWorkers;
  final LocationWorkers baseWorkers;

  /** Never calls the store, so it cannot hang. */
  final Executor cleanupWorker;

  final long diskReserveBytes;

  /** Limits the entries that are being read and uploaded. */
  final ByteWindow segmentWindow;

  final int maxSegmentBytes;

  /** By location, since the uploads to one that hangs keep their permits. */
  private final Map<String, BasePermits> basePermitsByUrl = new ConcurrentHashMap<>();

  final Counter segmentByteCounter;
  final Counter baseByteCounter;
  private final EventLoop loop;
  private final Supplier<ClusterMetadata> metadata;
  private final LogBacklog backlog;
  private final Map<ShardId, ReplicaUploaders> uploadersByShard = new ConcurrentHashMap<>();

  private record ReplicaUploaders(EventLoop loop, SegmentUploader segments, BaseUploader bases) {
    CompletableFuture<Optional<Message>> pollUpload(UploadRequest request) {
      return switch (request) {
        case UploadRequest.ForSegment segment -> segments.pollUpload(segment);
        case UploadRequest.ForBase base -> bases.pollUpload(base);
      };
    }
  }

  /**
   * Creates a node's uploader.
   *
   * @param logBytes supplies the size of the node's log
   */
  public NodeUploader(
      NodeRuntime runtime,
      Settings settings,
      Supplier<ClusterMetadata> metadata,
      ArchiveConnection connection,
      LongSupplier logBytes) {
    MemoryPlan memory = runtime.getMemoryPlan(settings);
    this.loop = runtime.loops().getFirst();
    this.metadata = metadata;
    this.connection = connection;
    segmentWorkers =
        new LocationWorkers(() -> runtime.createWorker("archive-segments", SEGMENT_THREAD_COUNT));
    cleanupWorker = runtime.createWorker("archive-cleanup", 1);
    diskReserveBytes = settings.get(LogSettings.DISK_RESERVE);
    baseWorkers =
        new LocationWorkers(() -> runtime.createWorker("archive-bases", BASE_THREAD_COUNT));

    segmentWindow = memory.getWindow(MemoryPool.ARCHIVE_SEGMENTS);
    maxSegmentBytes =
        Math.clamp(
            memory.getCapacityBytes(MemoryPool.ARCHIVE_SEGMENTS) / 4,
            1,
            loop.getLimit(SegmentUploader.MAX_SEGMENT_BYTES));
    segmentByteCounter = runtime.meters().counter("twofold.archive.log.bytes");
    baseByteCounter = runtime.meters().counter("twofold.archive.base.bytes");
    backlog =
        new LogBacklog(
            settings, metadata, logBytes, memory.getCapacityBytes(MemoryPool.ARCHIVE_BACKLOG));
    RpcServer.register(loop, UploadRequest.ADDRESS, this::onRequest);
    loop.register(
        ArchivedIndexes.ADDRESS,
        (_, reader) -> backlog.setArchivedIndexes(ArchivedIndexes.decode(reader)));
  }

  /** Called on the loop of a replica that has just started. */
  public void addReplica(LocalReplica replica) {
    if (replica.getShard().equals(ShardId.METADATA)) {
      // Each point has the catalog, so this shard's log is not archived.
      return;
    }
    ReplicaUploaders uploaders =
        new ReplicaUploaders(
            replica.getLoop(), new SegmentUploader(this, replica), new BaseUploader(this, replica));
    uploadersByShard.put(replica.getShard(), uploaders);
    replica.onStop(() -> uploadersByShard.remove(replica.getShard(), uploaders));
    backlog.addReplica(replica);
  }

  /** Thread-safe. */
  boolean isRunning(ArchiveTarget target) {
    return target.equals(ArchiveConfig.findRunningTarget(metadata.get()));
  }

  /** Thread-safe. */
  BasePermits getBasePermits(ArchiveTarget target) {
    return basePermitsByUrl.computeIfAbsent(target.url(), _ -> new BasePermits());
  }

  private void onRequest(ByteReader reader, Consumer<Message> responder) {
    UploadRequest request = UploadRequest.decode(reader);
    ReplicaUploaders uploaders = uploadersByShard.get(request.shard());
    if (uploaders == null) {
      responder.accept(ShardResponse.ofFailure(TwofoldException.unavailable("it runs no replica")));
      return;
    }
    var _ =
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(uploaders::pollUpload, uploaders.loop)
            .thenApply(
                result ->
                    ShardResponse.ofSuccess(
                        writer -> writer.writeOptional(result.orElse(null), Message::encode)))
            .exceptionally(ShardResponse::ofFailure)
            .thenAcceptAsync(responder, loop);
  }
}
