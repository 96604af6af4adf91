package io.twofold.simulator;

import io.twofold.document.participant.DocumentSettings;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ColdService;
import io.twofold.model.ColdStatus;
import io.twofold.runtime.Settings;
import io.twofold.topology.TopologySettings;
import io.twofold.topology.metadata.ColdSettings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Tiers every collection at once, so the other workloads meet moves, recalls, rewrites and
 * deletions, on a store that fails and hangs.
 */
final class ColdTrial {
  private static final int MAX_STEP_DELAY_MS = 1_500;
  private static final int TIMEOUT_MS = 60_000;

  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Choices choices;
  private final List<String> collections;
  private boolean isHealed;

  private ColdTrial(SimulatedCluster cluster, Timeline timeline) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.choices = new Choices(cluster.world().random());
    this.collections = List.copyOf(repeatCall(ClusterService::getCatalog).collections().keySet());
  }

  /** Starts a trial in half of the seeds that can have a cold tier. */
  static Optional<ColdTrial> startAtRandom(SimulatedCluster cluster, Timeline timeline) {
    Settings settings = cluster.config().settings();
    if (settings.get(TopologySettings.DOCUMENT_STORE_SERVERS) > 0
        || settings.get(DocumentSettings.PLACEMENT) != DocumentSettings.ParticipantHost.STORE
        || cluster.world().random().nextBoolean()) {
      return Optional.empty();
    }
    timeline.count("cold.started");
    ColdTrial trial = new ColdTrial(cluster, timeline);
    trial.start();
    return Optional.of(trial);
  }

  private void start() {
    for (String key : List.of(ColdSettings.REWRITE_INTERVAL_KEY, ColdSettings.DELETION_DELAY_KEY)) {
      ClusterChange change =
          new ClusterChange.SetSetting(key, choices.pick(List.of("1s", "1s", "7d")));
      repeatCall(service -> service.changeCluster(change));
    }
    repeatCall(service -> service.getColdTier().startColdTier("/cold"));
    setAllPolicies("0s");
    scheduleStep();
  }

  void endFaults() {
    isHealed = true;
    cluster.getObjectStore().setCondition(SimulatedObjectStore.Condition.HEALTHY);
    setHung(false);
  }

  /** Demands that every cold document can be recalled, so no segment that a head names is lost. */
  void checkRecall() {
    setAllPolicies(ColdService.NO_TIERING);
    long deadlineMs = cluster.world().nowMs() + TIMEOUT_MS;
    while (true) {
      ColdStatus status = repeatCall(service -> service.getColdTier().getColdStatus());
      if (status.state() == ColdStatus.State.DIVERGED || cluster.world().nowMs() > deadlineMs) {
        throw new AssertionError("the cold documents were not recalled: " + status);
      }
      if (status.collections().isEmpty()) {
        return;
      }
      cluster.world().runFor(100);
    }
  }

  private void setAllPolicies(String after) {
    for (String collection : collections) {
      repeatCall(
          service ->
              service
                  .getCatalog()
                  .thenCompose(
                      catalog ->
                          catalog.collections().containsKey(collection)
                              ? service.getColdTier().setTiering(collection, after, null)
                              : service.getColdTier().getColdStatus()));
    }
  }

  private void scheduleStep() {
    cluster.world().schedule(choices.random().nextInt(MAX_STEP_DELAY_MS), this::takeStep);
  }

  private void takeStep() {
    if (isHealed) {
      return;
    }
    SimulatedObjectStore.Condition condition =
        choices.random().nextInt(3) > 0
            ? SimulatedObjectStore.Condition.HEALTHY
            : choices.pick(List.of(SimulatedObjectStore.Condition.values()));
    boolean isHung = choices.random().nextInt(8) == 0;
    timeline.log("the object store is %s%s", condition, isHung ? ", and the cold tier hangs" : "");
    cluster.getObjectStore().setCondition(condition);
    setHung(isHung);
    String collection = choices.pick(collections);
    String after = choices.pick(List.of("0s", "0s", "1s", ColdService.NO_TIERING));
    var _ =
        cluster.callGateway(service -> service.getColdTier().setTiering(collection, after, null));
    scheduleStep();
  }

  private void setHung(boolean isHung) {
    cluster
        .hosts()
        .forEach(host -> host.machine().blockWorkers(name -> isHung && name.startsWith("cold-")));
  }

  private <T> T repeatCall(Function<ClusterService, CompletableFuture<T>> call) {
    long deadlineMs = cluster.world().nowMs() + TIMEOUT_MS;
    while (true) {
      CompletableFuture<T> result = cluster.callGateway(call);
      cluster.world().runUntil("a call of the cold tier ends", TIMEOUT_MS, result::isDone);
      if (!result.isCompletedExceptionally() || cluster.world().nowMs() > deadlineMs) {
        return result.join();
      }
      cluster.world().runFor(100);
    }
  }
}
