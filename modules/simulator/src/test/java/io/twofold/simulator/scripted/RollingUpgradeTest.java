package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterService;
import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.StoreName;
import io.twofold.model.UpgradeStatus;
import io.twofold.runtime.Feature;
import io.twofold.runtime.Settings;
import io.twofold.runtime.VersionRange;
import io.twofold.simulation.CrashMode;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.Host;
import io.twofold.simulator.SimulatedCluster;
import io.twofold.snapshot.cut.DriverRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R76 and R77, with nodes whose releases differ only in their cluster versions. */
class RollingUpgradeTest {
  private static final int OLD = VersionRange.OF_BUILD.max();
  private static final int NEW = OLD + 1;
  private static final List<Role> ROLES = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);

  private final SimulatedWorld world = new SimulatedWorld(76);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          SimulatedCluster.createConfig(
              Collections.nCopies(3, ROLES), new ShardCounts(1, 1, 1), 3, Settings.DEFAULTS),
          1);
  private final Host gateway = cluster.hosts().getFirst();
  private final Host lastHost = cluster.hosts().getLast();
  private int commitCount;

  @Test
  void versionRisesOnlyByFinalizationAndNodesRollBackUntilThen() {
    requireCommit();
    for (int version : List.of(NEW, OLD, NEW)) {
      restartInTurn(version);
      world.runFor(3_000);
      assertThat(listClusterVersions()).containsOnly(OLD);
    }
    assertThat(UpgradeStatus.findUpgrade(getStatus(gateway)))
        .contains(new UpgradeStatus(NEW, false, List.of()));

    finalizeUpgrade();

    assertThat(listClusterVersions()).containsOnly(NEW);
    assertThat(UpgradeStatus.findUpgrade(getStatus(gateway))).isEmpty();
    assertThat(startAndAwaitHalt(lastHost, OLD))
        .hasMessageContaining("requires cluster version " + NEW);
  }

  @Test
  void finalizationChecksTheConstraintsOfRecordsThatWereAcceptedBefore() {
    int version = Feature.CONSTRAINT_REVALIDATION.getVersion();
    cluster.hosts().forEach(host -> restartHost(host, version - 1));
    cluster.changeSchema(new SchemaChange.CreateCollection("trips"));
    for (String name : List.of("first", "second")) {
      cluster.changeSchema(
          new SchemaChange.AddCollectionIndex("trips", name, List.of("/" + name), true));
    }
    // Like an acceptance, this leaves the first index id unused.
    cluster.changeSchema(StoreName.ofCollection("trips").createIndexDrop("first"));
    restartInTurn(version);
    long catalogVersion =
        cluster.waitFor("the catalog arrives", gateway.node().cluster().getCatalog()).version();

    finalizeUpgrade();
    world.runFor(10_000);

    Catalog catalog = cluster.waitFor("the catalog arrives", gateway.node().cluster().getCatalog());
    assertThat(catalog.version()).isEqualTo(catalogVersion + 2);
    assertThat(catalog.getCollection("trips").getIndex("second").isPending()).isFalse();
  }

  /** Release 0.6.0 sends no version, and would write a manifest that it restores itself. */
  @Test
  void backupByAReleaseThatMislabelsItIsRefused() {
    requireCommit();
    ClusterService service = gateway.node().cluster();

    assertThat(service.exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()))
        .satisfies(cut -> world.runUntil("the cut is taken", 5_000, cut::isDone))
        .isCompletedWithValueMatching(response -> response[response.length - 1] == OLD);
    assertThat(service.exchangeBackupMessage(new DriverRequest.TakeCut(0).toBytes()))
        .satisfies(cut -> world.runUntil("the cut is refused", 5_000, cut::isDone))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("run backup from the release of its nodes");
  }

  @Test
  void refusedFinalizationMarksNoDirectory() {
    restartInTurn(NEW);
    restartHost(lastHost, OLD);
    assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("is not running on " + lastHost);
    restartInTurn(NEW);
    lastHost.machine().crash(CrashMode.PROCESS_KILL);
    assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("is not running on " + lastHost);

    restartHost(lastHost, OLD);
    restartInTurn(OLD);
  }

  @Test
  void nodeThatIsRolledBackDuringFinalizationBlocksTheVersionUntilItReturns() {
    restartInTurn(NEW);
    Host follower =
        cluster.findLeader(gateway, ShardId.METADATA).orElseThrow().equals(lastHost)
            ? cluster.hosts().get(1)
            : lastHost;
    Host.Image unmarked = follower.takeImage();
    var _ = gateway.node().cluster().changeCluster(new ClusterChange.Finalize());
    world.runUntil(
        "the first step is recorded",
        5_000,
        () -> UpgradeStatus.parseRequiredVersion(getStatus(gateway).settings()) == NEW);
    follower.machine().crash(CrashMode.POWER_LOSS);
    follower.restoreImage(unmarked);
    world.runFor(1_000);
    restartHost(gateway, NEW);
    restartHost(follower, OLD);
    world.runFor(10_000);

    assertThat(listClusterVersions()).containsOnly(OLD);
    assertThat(UpgradeStatus.findUpgrade(getStatus(gateway)))
        .contains(new UpgradeStatus(NEW, true, List.of(follower.toString())));

    restartHost(follower, NEW);
    world.runFor(5_000);
    assertThat(listClusterVersions()).containsOnly(NEW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldReleaseOnAnUnmarkedDiskIsRefusedAfterFinalization(boolean isDiskEmpty) {
    restartInTurn(NEW);
    Host.Image unmarked = lastHost.takeImage();
    finalizeUpgrade();
    lastHost.machine().crash(CrashMode.POWER_LOSS);
    lastHost.restoreImage(unmarked);
    if (isDiskEmpty) {
      lastHost.eraseDisk();
    }

    restartHost(lastHost, OLD);
    world.runFor(3_000);

    assertThat(getStatus(gateway).nodes().getLast().reachable()).isFalse();
    for (Host observer : List.of(gateway, lastHost)) {
      assertThat(listWarnings(observer))
          .anyMatch(text -> text.contains("requires cluster version " + NEW));
    }
    requireCommit();
    restartHost(lastHost, NEW);
    world.runFor(1_000);
    cluster.waitUntilSettled();
    assertThat(listClusterVersions()).containsOnly(NEW);
  }

  @Test
  void releaseCannotBeSkippedOnAnUnfinalizedOrEmptyDirectory() {
    restartInTurn(NEW);
    assertThat(startAndAwaitHalt(lastHost, NEW + 1)).hasMessageContaining("one release at a time");

    lastHost.eraseDisk();
    restartHost(lastHost, NEW + 1);
    world.runFor(3_000);

    for (Host observer : List.of(gateway, lastHost)) {
      assertThat(listWarnings(observer)).anyMatch(text -> text.contains("one release at a time"));
    }
    restartHost(lastHost, OLD);
    world.runFor(1_000);
    restartInTurn(OLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void clusterIsFoundedAtTheHighestVersionOfAllFounders(int newFounderCount) {
    cluster.hosts().subList(0, newFounderCount).forEach(host -> restartHost(host, NEW));

    requireCommit();

    assertThat(listClusterVersions()).containsOnly(newFounderCount == 3 ? NEW : OLD);
  }

  @Test
  void delayedRequestDoesNotFinalizeALaterUpgrade() {
    requireCommit();
    ChangeToken token =
        cluster.waitFor("a token is issued", gateway.node().cluster().issueChangeToken());
    finalizeUpgrade(token);
    restartInTurn(NEW);

    assertThatThrownBy(() -> finalizeUpgrade(token)).hasMessageContaining("was not applied");
    assertThat(listClusterVersions()).containsOnly(OLD);
  }

  private void finalizeUpgrade() {
    cluster.waitFor(
        "finalization ends", gateway.node().cluster().changeCluster(new ClusterChange.Finalize()));
  }

  private void finalizeUpgrade(ChangeToken token) {
    cluster.waitFor(
        "finalization ends",
        gateway.node().cluster().changeCluster(new ClusterChange.Finalize(), token));
  }

  private void restartInTurn(int version) {
    cluster.waitUntilSettled();
    for (Host host : cluster.hosts()) {
      restartHost(host, version);
      world.runFor(1_000);
      cluster.waitUntilSettled();
      requireCommit();
    }
  }

  private static void restartHost(Host host, int version) {
    host.machine().installRelease(version);
    host.machine().restart(CrashMode.PROCESS_KILL);
  }

  private Throwable startAndAwaitHalt(Host host, int version) {
    CompletableFuture<Throwable> halt = new CompletableFuture<>();
    world.setHaltHandler(
        (_, cause) -> assertThat(halt.complete(cause)).as("is the first halt").isTrue());
    restartHost(host, version);
    return cluster.waitFor(host + " halts", halt);
  }

  private void requireCommit() {

    cluster.changeSchema(new SchemaChange.CreateCollection("trips"));
    Request request =
        new Request.OneShot(
            "id-" + commitCount++, List.of(new Operation.DocumentPut("trips", "key", "{}")), 500);
    cluster.waitUntil(
        "a transaction commits",
        5_000,
        () ->
            cluster
                    .waitFor("a reply arrives", gateway.node().transactions().submit(request))
                    .status()
                == Status.COMMITTED);
  }

  private List<Integer> listClusterVersions() {
    return cluster.hosts().stream().map(host -> host.machine().loop().getClusterVersion()).toList();
  }

  private static List<String> listWarnings(Host observer) {
    return getStatus(observer).nodes().stream().flatMap(node -> node.warnings().stream()).toList();
  }

  private static ClusterStatus getStatus(Host observer) {
    return observer.node().cluster().getStatus().join();
  }
}
