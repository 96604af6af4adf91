package io.twofold.archive;

import static java.util.Objects.requireNonNullElse;

import io.twofold.api.ArchiveProtos;
import io.twofold.archive.driver.ArchiveDriver;
import io.twofold.archive.driver.DriverContext;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.ArchiveHeader;
import io.twofold.model.ArchiveService;
import io.twofold.model.ArchiveStatus;
import io.twofold.model.ArchiveVerification;
import io.twofold.model.ChangeToken;
import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Message;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.Settings;
import io.twofold.snapshot.cut.CutScheduler;
import io.twofold.snapshot.cut.ViewClient;
import io.twofold.storage.StorageEngine;
import io.twofold.topology.Administration;
import io.twofold.topology.Topology;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.metadata.ChangeSubject;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's {@link ArchiveService}, and its part in the uploads. */
public final class ClusterArchive implements ArchiveService, AutoCloseable {
  private static final ChangeSubject SUBJECT = new ChangeSubject("the archive", List.of());
  private static final int LEADER_TIMEOUT_MS = 1_500;
  private static final int MAX_VERIFICATION_ID_LENGTH = 128;

  /** Each point checks the new objects of all shards, while a pruning may run. */
  private static final int DRIVER_THREAD_COUNT = 8;

  private record PreparedTarget(ArchiveTarget target, boolean hasPoints) {}

  private final DriverContext context;
  private final Topology topology;
  private final ArchiveLeader leader;
  private final StartupCheck startupCheck;
  private final ArchivedPositionReader positionReader;
  private final ObjectStore.Factory stores;

  /** Creates the service. Deep verifications use {@code engine} for their temporary database. */
  public ClusterArchive(
      NodeRuntime runtime,
      Topology topology,
      Settings settings,
      ViewClient client,
      CutScheduler cuts,
      ObjectStore.Factory stores,
      StorageEngine engine) {
    this.topology = topology;
    this.stores = stores;
    context =
        new DriverContext(
            runtime.loops().getFirst(),
            topology,
            settings,
            client,
            cuts::requestLogCut,
            new ArchiveConnection(stores),
            new LocationWorkers(() -> runtime.createWorker("archive-driver", DRIVER_THREAD_COUNT)),
            runtime.meters());
    leader =
        new ArchiveLeader(
            context,
            new VerificationRunner(
                runtime, runtime.getMemoryPlan(settings), context.connection(), engine));
    startupCheck = new StartupCheck(context);
    positionReader = new ArchivedPositionReader(context);
  }

  public StartupCheck getStartupCheck() {
    return startupCheck;
  }

  /** Returns the service of the metadata shard's leader. */
  public LeaderService getLeaderService() {
    return leader;
  }

  /**
   * Reads each shard's position at the latest point of the last archive, unless that has diverged
   * (R40). Old disks may know it as stopped, or not know the point's epoch.
   */
  public CompletableFuture<Dependencies> readLatestPositions() {
    ArchiveConfig config = ArchiveConfig.find(topology.getMetadata());
    return config == null || config.mode() == ArchiveConfig.Mode.DIVERGED
        ? CompletableFuture.completedFuture(new Dependencies())
        : positionReader.readPositions(config.target());
  }

  public ArchiveConnection getConnection() {
    return context.connection();
  }

  @Override
  public CompletableFuture<ArchiveStatus> startArchive(
      String url, @Nullable String retention, @Nullable ChangeToken token) {
    return CompletableFuture.completedFuture(url)
        .thenApply(StoreUrl::parse)
        .thenCompose(parsed -> recordStart(parsed, retention, token))
        .thenCompose(_ -> getArchiveStatus());
  }

  @Override
  public CompletableFuture<ArchiveStatus> stopArchive(@Nullable ChangeToken token) {
    return topology
        .getAdministration()
        .receive(token, "stop", SUBJECT)
        .applyOnce(
            metadata ->
                ArchiveConfig.acceptDivergence(
                    ArchiveConfig.acceptLoss(
                        ArchiveConfig.endArchive(metadata, ArchiveConfig.Mode.STOPPED))))
        .thenCompose(_ -> getArchiveStatus());
  }

  @Override
  public CompletableFuture<ArchiveStatus> getArchiveStatus() {
    return callLeader(null).thenApply(body -> ArchiveProtos.decodeStatus(body.readBytes()));
  }

  @Override
  public CompletableFuture<ArchiveVerification> pollVerification(
      String verificationId, boolean isDeep) {
    if (verificationId.length() > MAX_VERIFICATION_ID_LENGTH) {
      return CompletableFuture.failedFuture(
          createRefusal(
              "verification_id is longer than " + MAX_VERIFICATION_ID_LENGTH + " characters"));
    }
    return callLeader(new VerificationRunner.Job(verificationId, isDeep))
        .thenApply(body -> ArchiveProtos.decodeVerification(body.readBytes()));
  }

  @Override
  public void close() {
    context.connection().close();
  }

  private CompletableFuture<?> recordStart(
      StoreUrl url, @Nullable String retention, @Nullable ChangeToken token) {
    if (retention != null) {
      ArchiveConfig.validateRetention(retention);
    }
    if (hasExternalDatabases(context.settings())) {
      throw createRefusal(
          "a cluster with data in PostgreSQL or MongoDB cannot be archived; use `twofold backup`");
    }
    Administration.Change change =
        topology.getAdministration().receive(token, "start " + url + " " + retention, SUBJECT);
    return change
        .checkApplicable()
        .thenComposeAsync(
            isApplicable ->
                isApplicable
                    ? prepareTarget(url)
                        .thenCompose(
                            location ->
                                change.applyOnce(
                                    metadata ->
                                        addArchive(metadata, location, retention, token != null)))
                    : topology.fetchMetadata(),
            context.loop());
  }

  /** Returns whether a cluster with {@code settings} keeps data outside its shards' files. */
  public static boolean hasExternalDatabases(Settings settings) {
    return settings.get(TopologySettings.ROW_STORE_SERVERS) > 0
        || settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0;
  }

  private CompletableFuture<PreparedTarget> prepareTarget(StoreUrl url) {
    requireNoOtherArchive(topology.getMetadata(), url.toString());
    String historyId = topology.getServedHistory().historyId();
    if (historyId == null) {
      throw TwofoldException.unavailable("this node has not heard from its cluster");
    }
    boolean isKnownUrl = ArchiveConfig.isKnownLocation(topology.getMetadata(), url.toString());
    int randomNumber = context.loop().random().nextInt();
    return context.submitTask(
        url.toString(),
        () -> {
          ArchiveHeader header;
          boolean hasPoints;
          try (ObjectStore store = stores.openStore(url)) {
            if (isKnownUrl && ArchiveHeader.find(store) == null) {
              throw createRefusal(
                  url
                      + " lacks the cluster's archive, as when its file system is not mounted; give a new archive another location");
            }
            header = ArchiveHeader.createIfAbsent(store, historyId, randomNumber);
            hasPoints = Archive.open(store, url).findLastPointNumber().isPresent();
          } catch (IOException e) {
            throw createRefusal(
                "cannot start an archive at %s: %s"
                    .formatted(url, ObjectStore.describeException(e)));
          }
          if (!header.historyId().equals(historyId)) {
            throw TwofoldException.invalid(
                ErrorCode.ALREADY_EXISTS,
                url
                    + " holds the archive of another cluster, or of this one before a restore; choose another location");
          }
          return new PreparedTarget(
              new ArchiveTarget(url.toString(), header.archiveId()), hasPoints);
        });
  }

  private static ClusterMetadata addArchive(
      ClusterMetadata metadata,
      PreparedTarget prepared,
      @Nullable String retention,
      boolean hasToken) {
    ArchiveTarget target = prepared.target;
    requireNoOtherArchive(metadata, target.url());
    ArchiveConfig current = ArchiveConfig.find(metadata);
    ArchiveConfig known = ArchiveConfig.findById(metadata, target);
    // Only a later state of this cluster can have started an archive that this one knows nothing
    // of.
    if ((prepared.hasPoints && current == null) || ArchiveConfig.hasDiverged(metadata, target)) {
      throw TwofoldException.invalid(ErrorCode.ALREADY_EXISTS, ArchiveDriver.DIVERGENCE_PROBLEM);
    }
    if (known == null && prepared.hasPoints && (retention == null || !hasToken)) {
      throw createRefusal(
          "the cluster has no record of the retention of %s, so resuming it needs a retention and a change_token"
              .formatted(target.url()));
    }
    if (current != null
        && current.mode() == ArchiveConfig.Mode.RUNNING
        && !current.target().equals(target)) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          target.url() + " holds another archive than the running one; stop that first");
    }
    String previousRetention =
        known == null ? ArchiveConfig.getDefaultRetention() : known.retention();
    ArchiveConfig changed =
        new ArchiveConfig(
            target, requireNonNullElse(retention, previousRetention), ArchiveConfig.Mode.RUNNING);
    if (known != null && changed.getRetentionMs() < known.getRetentionMs() && !hasToken) {
      throw createRefusal("a shorter retention deletes restore points, so it needs a change_token");
    }
    // A change of the retention accepts no loss.
    return target.equals(ArchiveConfig.findRunningTarget(metadata))
        ? changed.applyTo(metadata)
        : ArchiveConfig.acceptLoss(changed.applyTo(metadata));
  }

  private static void requireNoOtherArchive(ClusterMetadata metadata, String url) {
    ArchiveTarget running = ArchiveConfig.findRunningTarget(metadata);
    if (running != null && !running.url().equals(url)) {
      throw TwofoldException.invalid(
          ErrorCode.ALREADY_EXISTS,
          "the cluster archives to " + running.url() + "; stop that archive first");
    }
  }

  /** Asks for the status, or for the progress of {@code job}. */
  private CompletableFuture<ByteReader> callLeader(VerificationRunner.@Nullable Job job) {
    return CompletableFuture.completedFuture(ShardId.METADATA)
        .thenComposeAsync(
            shard ->
                context
                    .client()
                    .callNode(
                        topology.getRouter().getLeaderNodeId(Endpoint.METADATA, shard),
                        ArchiveLeader.ADDRESS,
                        writer -> writer.writeOptional(job, Message::encode),
                        LEADER_TIMEOUT_MS / 2,
                        LEADER_TIMEOUT_MS,
                        LEADER_TIMEOUT_MS,
                        () ->
                            TwofoldException.unavailable(
                                "the metadata shard's leader, which runs the archive, did not answer")),
            context.loop());
  }

  private static TwofoldException createRefusal(String message) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, message);
  }
}
