package io.twofold.archive.upload;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.PolledJob;
import io.twofold.model.TwofoldException;
import io.twofold.replication.LocalReplica;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.storage.Database;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Uploads checkpoints of one replica as bases, one at a time. It needs no leadership. */
final class BaseUploader {
  private static final int CHECKPOINT_POLL_INTERVAL_MS = 10;
  private static final int SPACE_POLL_INTERVAL_MS = 250;
  private static final int CHECKPOINT_TIMEOUT_MS = 10_000;
  private static final Message NO_BYTES = _ -> {};

  private final NodeUploader node;
  private final LocalReplica replica;
  private final EventLoop loop;

  private final PolledJob<Message> job;
  private boolean isStopped;

  BaseUploader(NodeUploader node, LocalReplica replica) {
    this.node = node;
    this.replica = replica;
    this.loop = replica.getLoop();

    this.job = new PolledJob<>(loop);
    replica.onStop(() -> isStopped = true);
  }

  CompletableFuture<Optional<Message>> pollUpload(UploadRequest.ForBase request) {
    return job.pollResult(
        request.target().url(),
        List.of(request.target(), request.number()),
        () -> startUpload(request));
  }

  private CompletableFuture<Message> startUpload(UploadRequest.ForBase request) {
    CompletableFuture<Database> checkpointed = new CompletableFuture<>();
    BasePermits permits = node.getBasePermits(request.target());
    Executor worker = node.baseWorkers.getWorker(request.target().url());
    permits.acquirePermit(
        loop,
        () ->
            pollCheckpoint(
                request.minIndex(), loop.nowMs() + CHECKPOINT_TIMEOUT_MS, false, checkpointed));
    return checkpointed
        .thenCompose(
            database ->
                BlockingTask.submit(
                    worker, loop, () -> BaseUpload.open(node, request, loop, database)))
        .thenCompose(upload -> transferFiles(upload, worker))
        .whenComplete((_, _) -> permits.releasePermit());
  }

  private void pollCheckpoint(
      long minIndex, long deadlineMs, boolean wasRequested, CompletableFuture<Database> result) {
    if (isStopped || loop.nowMs() > deadlineMs) {
      result.completeExceptionally(
          TwofoldException.unavailable("its replica wrote no checkpoint at index " + minIndex));
    } else if (replica.getCheckpointIndex() >= minIndex) {
      result.complete(replica.getDatabase());
    } else {
      boolean isApplied = replica.getAppliedIndex() >= minIndex;
      if (isApplied && !wasRequested) {
        replica.requestCheckpoint();
      }
      loop.schedule(
          CHECKPOINT_POLL_INTERVAL_MS,
          () -> pollCheckpoint(minIndex, deadlineMs, isApplied, result));
    }
  }

  private CompletableFuture<Message> transferFiles(BaseUpload upload, Executor worker) {
    Cancellable spaceWatch = watchSpace(upload);
    CompletableFuture<?> transfers =
        CompletableFuture.allOf(
            Stream.generate(() -> BlockingTask.submit(worker, loop, upload::putRemainingFiles))
                .limit(NodeUploader.BASE_THREAD_COUNT)
                .toArray(CompletableFuture<?>[]::new));
    return transfers
        .whenComplete((_, _) -> spaceWatch.cancel())
        .handle((_, failure) -> failure == null)
        .thenCompose(
            isComplete ->
                BlockingTask.submit(
                    worker,
                    loop,
                    () -> {
                      upload.finish(isComplete);
                      return NO_BYTES;
                    }))
        .thenCombine(transfers, (result, _) -> result);
  }

  /**
   * A slow upload keeps files that compactions have replaced, which must not fill the disk (B6).
   */
  private Cancellable watchSpace(BaseUpload upload) {
    long minHeadroomBytes =
        Math.min(2 * node.diskReserveBytes, replica.getLog().getHeadroomBytes() / 2);
    return loop.scheduleRepeating(
        SPACE_POLL_INTERVAL_MS,
        () -> {
          if (replica.getLog().getHeadroomBytes() < minHeadroomBytes) {
            var _ = BlockingTask.submit(node.cleanupWorker, loop, upload::abandonFiles);
          }
        });
  }
}
