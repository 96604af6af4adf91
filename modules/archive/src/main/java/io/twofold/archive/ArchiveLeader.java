package io.twofold.archive;

import static java.util.Objects.requireNonNull;

import io.twofold.api.ArchiveProtos;
import io.twofold.archive.driver.ArchiveDriver;
import io.twofold.archive.driver.DriverContext;
import io.twofold.archive.driver.PointLedger;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the archive that the metadata names while this node leads the metadata shard, and answers
 * the other nodes' questions about it. Runs on the first loop.
 */
final class ArchiveLeader implements LeaderService {
  static final int ADDRESS = Endpoint.BACKUP_NODE_ADDRESS + 10;
  private static final int POLL_INTERVAL_MS = 200;

  private final DriverContext context;
  private final EventLoop loop;
  private final VerificationRunner verifications;
  private final PolledJob<ArchiveStatus> storeInspection;
  private @Nullable Cancellable pollTimer;
  private volatile @Nullable ArchiveDriver driver;

  /** Null unless this node leads the metadata shard. */
  private @Nullable PointLedger ledger;

  /** While the archive is diverged, the monotonic time of its latest known point. */
  private volatile @Nullable Long divergedSinceMs;

  ArchiveLeader(DriverContext context, VerificationRunner verifications) {
    this.context = context;
    this.loop = context.loop();
    this.verifications = verifications;
    this.storeInspection = new PolledJob<>(loop);
    RpcServer.register(loop, ADDRESS, this::onRequest);
    RpcServer.register(loop, StartupCheck.ADDRESS, (_, responder) -> answerStartupCheck(responder));
    context.meters().gauge("twofold.archive.lag.seconds", this, ArchiveLeader::getLagSeconds);
  }

  @Override
  public void start(ReplicatedStore store) {
    loop.execute(
        () -> {
          ledger = new PointLedger(store, loop);
          pollTimer = loop.scheduleRepeating(POLL_INTERVAL_MS, this::updateDriver);
        });
    store.onClose(
        () ->
            loop.execute(
                () -> {
                  requireNonNull(pollTimer).cancel();
                  ledger = null;
                  updateDriver();
                }));
  }

  private double getLagSeconds() {
    ArchiveDriver current = driver;
    Long sinceMs = divergedSinceMs;
    if (sinceMs != null) {
      return (loop.nowMs() - sinceMs) / 1000.0;
    }
    return current == null ? 0 : current.getLagMs() / 1000.0;
  }

  private void updateDriver() {
    ClusterMetadata metadata = context.topology().getMetadata();
    ArchiveTarget target = ledger == null ? null : ArchiveConfig.findRunningTarget(metadata);
    ArchiveDriver current = driver;
    ArchiveConfig config = ArchiveConfig.find(metadata);
    if (ledger == null || config == null || !ArchiveConfig.hasUnacceptedDivergence(metadata)) {
      divergedSinceMs = null;
    } else if (divergedSinceMs == null) {
      startDivergedLag(config, current == null ? 0 : current.getLagMs());
    }
    if (current != null && !current.getTarget().equals(target)) {
      current.close();
      driver = null;
    }
    if (driver == null && target != null) {
      driver = new ArchiveDriver(context, target, requireNonNull(ledger));
    }
  }

  /**
   * A diverged archive gets no further point, so its lag grows until an operator stops it or starts
   * another.
   */
  private void startDivergedLag(ArchiveConfig config, long minLagMs) {
    divergedSinceMs = loop.nowMs() - minLagMs;
    var _ =
        context
            .submitTask(config.target().url(), () -> inspectStore(config))
            .thenAccept(
                status -> {
                  Instant time = status.latestTime();
                  if (time != null && divergedSinceMs != null) {
                    long ageMs = loop.wallClockMs() - time.toEpochMilli();
                    divergedSinceMs = Math.min(divergedSinceMs, loop.nowMs() - ageMs);
                  }
                });
  }

  private void answerStartupCheck(Consumer<Message> responder) {
    updateDriver();
    ArchiveDriver current = driver;
    boolean isChecked = current != null && current.hasCheckedForLoss();
    responder.accept(ShardResponse.ofSuccess(writer -> writer.writeBoolean(isChecked)));
  }

  private void onRequest(ByteReader request, Consumer<Message> responder) {
    VerificationRunner.Job job = request.readOptional(VerificationRunner.Job::decode);
    var _ =
        context
            .topology()
            .fetchMetadata()
            .thenComposeAsync(
                metadata ->
                    job == null
                        ? getStatus(ArchiveConfig.find(metadata))
                            .thenApply(status -> markIfAccepted(status, metadata))
                            .thenApply(status -> ArchiveProtos.toProto(status).toByteArray())
                        : verifications
                            .pollProgress(ArchiveConfig.find(metadata), job)
                            .thenApply(progress -> ArchiveProtos.toProto(progress).toByteArray()),
                loop)
            .thenApply(bytes -> ShardResponse.ofSuccess(writer -> writer.writeBytes(bytes)))
            .exceptionally(ShardResponse::ofFailure)
            .thenAcceptAsync(responder, loop);
  }

  private CompletableFuture<ArchiveStatus> getStatus(@Nullable ArchiveConfig config) {
    updateDriver();
    if (config == null) {
      return CompletableFuture.completedFuture(
          new ArchiveStatus(ArchiveStatus.State.STOPPED, null, null, null, null, null, 0, null));
    }
    if (config.mode() != ArchiveConfig.Mode.RUNNING) {
      return storeInspection
          .pollResult(
              config.target().url(),
              config,
              () -> context.submitTask(config.target().url(), () -> inspectStore(config)))
          .thenApply(
              status ->
                  status.orElseGet(
                      () -> describeStopped(config, null, null, "the store has not answered yet")))
          .exceptionally(
              failure ->
                  describeStopped(config, null, null, BlockingTask.describeFailure(failure)));
    }
    ArchiveDriver current = driver;
    if (current == null || !current.getTarget().equals(config.target())) {
      throw TwofoldException.unavailable("the archive is moving to another node");
    }
    return current.getStatus(config.retention());
  }

  /** A diverged archive needs no further attention once an operator has stopped it. */
  private static ArchiveStatus markIfAccepted(ArchiveStatus status, ClusterMetadata metadata) {
    return status.state() != ArchiveStatus.State.DIVERGED
            || ArchiveConfig.hasUnacceptedDivergence(metadata)
        ? status
        : new ArchiveStatus(
            ArchiveStatus.State.STOPPED,
            status.url(),
            status.retention(),
            status.earliestTime(),
            status.latestTime(),
            null,
            0,
            "it has commits that the cluster lacks, so it cannot be resumed");
  }

  private ArchiveStatus inspectStore(ArchiveConfig config) throws IOException {
    PointSearch search = new PointSearch(context.connection().reopenArchive(config.target()));
    return describeStopped(config, search.findEarliestPoint(), search.findLatestPoint(), null);
  }

  private static ArchiveStatus describeStopped(
      ArchiveConfig config,
      @Nullable RestorePoint earliest,
      @Nullable RestorePoint latest,
      @Nullable String problem) {
    boolean hasDiverged = config.mode() == ArchiveConfig.Mode.DIVERGED;
    return new ArchiveStatus(
        hasDiverged ? ArchiveStatus.State.DIVERGED : ArchiveStatus.State.STOPPED,
        config.target().url(),
        config.retention(),
        earliest == null ? null : earliest.getTime(),
        latest == null ? null : latest.getTime(),
        null,
        0,
        hasDiverged && problem == null ? ArchiveDriver.DIVERGENCE_PROBLEM : problem);
  }
}
