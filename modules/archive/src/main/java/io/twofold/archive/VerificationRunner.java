package io.twofold.archive;

import io.twofold.archive.restore.ArchiveVerifier;
import io.twofold.archive.restore.StateDigester;
import io.twofold.model.ArchiveVerification;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Disk;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Message;
import io.twofold.runtime.NodeRuntime;
import io.twofold.storage.StorageEngine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the cluster's archive on a node's workers, one verification at a time. Runs on the first
 * loop.
 */
final class VerificationRunner {
  private static final int MAX_THREAD_COUNT = 4;
  private static final ArchiveVerification NOT_STARTED =
      new ArchiveVerification(false, 0, 0, List.of());

  /** One caller's verification. */
  record Job(String id, boolean isDeep) implements Message {
    static Job decode(ByteReader reader) {
      return new Job(reader.readString(), reader.readBoolean());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeString(id).writeBoolean(isDeep);
    }
  }

  private final EventLoop loop;
  private final ArchiveConnection connection;
  private final LocationWorkers workers;
  private final StateDigester digester;
  private final PolledJob<ArchiveVerification> polledJob;
  private final Map<Job, ArchiveVerifier> runningVerifiers = new HashMap<>();

  VerificationRunner(
      NodeRuntime runtime, MemoryPlan memory, ArchiveConnection connection, StorageEngine engine) {
    this.loop = runtime.loops().getFirst();
    this.connection = connection;
    this.workers =
        new LocationWorkers(
            () ->
                runtime.createWorker(
                    "archive-verifier", Math.min(MAX_THREAD_COUNT, memory.getTransferCount())));
    this.digester =
        new StateDigester(
            engine, memory, () -> runtime.disk().getUsableBytes(Disk.CHECKPOINT_DIRECTORY));
    this.polledJob = new PolledJob<>(loop);
  }

  CompletableFuture<ArchiveVerification> pollProgress(@Nullable ArchiveConfig config, Job job) {
    if (config == null) {
      return CompletableFuture.completedFuture(
          new ArchiveVerification(true, 0, 0, List.of("the cluster has no archive")));
    }
    return polledJob
        .pollResult(config.target().url(), job, () -> verifyArchive(config.target(), job))
        .thenApply(
            result -> {
              ArchiveVerifier verifier = runningVerifiers.get(job);
              return result.orElse(
                  verifier == null ? NOT_STARTED : verifier.describeProgress(false));
            });
  }

  private CompletableFuture<ArchiveVerification> verifyArchive(ArchiveTarget target, Job job) {
    Executor worker = workers.getWorker(target.url());
    return BlockingTask.submit(
            worker,
            loop,
            () ->
                new ArchiveVerifier(connection.reopenArchive(target), job.isDeep ? digester : null))
        .thenCompose(
            verifier -> {
              runningVerifiers.put(job, verifier);
              return verifier.verifyArchive(worker);
            })
        .whenCompleteAsync((_, _) -> runningVerifiers.remove(job), loop);
  }
}
