package io.twofold.archive.driver;

import io.twofold.archive.ArchiveSettings;
import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.format.Base;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.ShardArchive;
import io.twofold.archive.upload.UploadRequest;
import io.twofold.model.ShardId;
import io.twofold.runtime.InternalLimit;
import io.twofold.snapshot.cut.LogCut;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when one shard uploads a base and on which node, and which base a point may use. */
final class ShardBases {
  private static final Logger LOG = LoggerFactory.getLogger(ShardBases.class);

  /** How long a failing uploader may hold all points up before another starts from nothing. */
  private static final InternalLimit URGENT_FAILOVER_DELAY_MS =
      new InternalLimit("archive_uploader_failover_ms", 10_000, 200);

  private static final int NO_NODE = -1;
  private static final long NEVER = Long.MAX_VALUE;

  /** The highest number that a base has, or 0, and that base unless it is damaged. */
  record Newest(long number, Base.@Nullable Summary summary) {
    static final Newest NONE = new Newest(0, null);

    static Newest read(ShardArchive archive, long minNumber) throws IOException {
      long number = archive.listBaseNumbers().stream().reduce(minNumber, Math::max);
      return new Newest(number, number == 0 ? null : findWholeBase(archive, number));
    }

    private static Base.@Nullable Summary findWholeBase(ShardArchive archive, long number)
        throws IOException {
      Base base = archive.findBase(number);
      return base != null && archive.hasNewParts(base) ? base.summary() : null;
    }

    /**
     * Like {@link #read}, for a writer that continues from {@code latest}. No log confirms the
     * history of a base beyond that point, so the point's own base takes its place (B3).
     */
    static Newest readConfirmed(ShardArchive archive, RestorePoint.@Nullable ShardState latest)
        throws IOException {
      Newest newest = read(archive, latest == null ? 0 : latest.baseNumber());
      if (latest == null
          || newest.summary == null
          || newest.summary.position().index() <= latest.end().getIndex()) {
        return newest;
      }
      return new Newest(newest.number, findWholeBase(archive, latest.baseNumber()));
    }
  }

  private final DriverContext context;
  private final ArchiveTarget target;
  private final ShardId shard;
  private final BooleanSupplier isActive;
  private final long intervalMs;
  private Newest newest;
  private int uploaderNodeId;
  private long failingSinceMs = NEVER;
  private boolean isUploading;
  private @Nullable String problem;

  ShardBases(
      DriverContext context,
      ArchiveTarget target,
      ShardId shard,
      Newest newest,
      BooleanSupplier isActive) {
    this.context = context;
    this.target = target;
    this.shard = shard;
    this.newest = newest;
    this.isActive = isActive;
    this.intervalMs = context.settings().get(ArchiveSettings.BASE_INTERVAL);
    this.uploaderNodeId = newest.summary == null ? NO_NODE : newest.summary.nodeId();
  }

  /**
   * Returns the newest base. Only a cut that begins after this call may use it, because its files
   * may lack ranges that entries above its position delete.
   */
  Base.@Nullable Summary getNewestBase() {
    return newest.summary;
  }

  /** Returns why the last upload failed, or null. */
  @Nullable String getProblem() {
    return problem;
  }

  /**
   * Starts an upload in the background if the chain has no base, or only an old one.
   *
   * @param ownsChain whether the writer has published a point. Until then a copy of the cluster may
   *     be continuing the same chain, and would take the base for its own.
   */
  void uploadIfDue(long chainId, LogCut.ShardPosition cut, long timeMs, boolean ownsChain) {
    Base.Summary base = newest.summary;
    boolean hasBase = base != null && base.chainId() == chainId;
    boolean isOld =
        base != null
            && Math.abs(timeMs - base.timeMs()) >= intervalMs
            && cut.position().index() > base.position().index();
    if (isUploading || (hasBase && !(isOld && ownsChain))) {
      return;
    }
    isUploading = true;
    chooseUploader(
        cut.nodeId(), hasBase ? intervalMs / 4 : context.loop().getLimit(URGENT_FAILOVER_DELAY_MS));
    long number = newest.number + 1;
    var _ =
        context
            .requestUpload(
                uploaderNodeId,
                new UploadRequest.ForBase(
                    target, shard, number, chainId, cut.position().index(), timeMs),
                isActive)
            .thenCompose(
                _ ->
                    context.submitTask(
                        target.url(),
                        () ->
                            Newest.read(
                                context.connection().getArchive(target).getShard(shard), number)))
            .whenComplete(this::onUploadEnded);
  }

  private void onUploadEnded(Newest result, @Nullable Throwable failure) {
    isUploading = false;
    if (failure == null) {
      newest = result;
      failingSinceMs = NEVER;
      problem = null;
      context.meters().counter("twofold.archive.bases").increment();
    } else if (isActive.getAsBoolean()) {
      if (problem == null) {
        LOG.warn("The upload of a base failed: {}", BlockingTask.describeFailure(failure));
      }
      failingSinceMs = Math.min(failingSinceMs, context.loop().nowMs());
      problem = BlockingTask.describeFailure(failure);
    }
  }

  /**
   * Replicas have different files, so a change of the uploader costs an upload of the whole shard.
   */
  private void chooseUploader(int leaderNodeId, long failoverDelayMs) {
    List<Integer> replicas = context.topology().getMetadata().getReplicas(shard);
    int index = replicas.indexOf(uploaderNodeId);
    if (index < 0
        || (failingSinceMs != NEVER
            && context.loop().nowMs() - failingSinceMs >= failoverDelayMs)) {
      uploaderNodeId =
          uploaderNodeId == leaderNodeId
              ? replicas.get((index + 1) % replicas.size())
              : leaderNodeId;
      failingSinceMs = NEVER;
    }
  }
}
