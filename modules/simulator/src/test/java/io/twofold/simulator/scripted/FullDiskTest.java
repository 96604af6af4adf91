package io.twofold.simulator.scripted;

import static io.twofold.simulator.scripted.Messages.matchEndpoint;
import static io.twofold.simulator.scripted.Messages.matchReceiver;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.model.ClusterStatus;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.Cancellable;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard accepts writes for as long as a quorum of its replicas has disk space. */
final class FullDiskTest extends ScriptedCluster {
  private static final long REACTION_MS = 3_000;

  @Test
  void leaderWithAFullDiskHandsOverAndLeadsAgainOnceSpaceReturns() {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(first.shard());

    leader.machine().disk().setCapacityBytes(0);
    world.runFor(REACTION_MS);
    commit(first.increment());
    world.runFor(2 * REACTION_MS);
    assertThat(getLeader(first.shard())).isNotEqualTo(leader);

    leader.machine().disk().setCapacityBytes(Long.MAX_VALUE);
    world.runFor(2 * REACTION_MS);
    assertThat(getLeader(first.shard())).isEqualTo(leader);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  /** As without free inodes: the log overwrites its files, and the free bytes are ample. */
  @Test
  void leaderThatCannotWriteCheckpointsIsFullAndHandsOver() {
    startCluster(StoreKind.ROWS);
    Host leader = getLeader(first.shard());

    leader.engine().setDiskFull(true);
    for (int count = 0;
        count < 3_000 && world.getCounter("twofold.storage.disk.full") == 0;
        count++) {
      waitFor(submit(createId(), first.increment()));
    }
    world.runFor(2 * REACTION_MS);

    assertThat(waitFor(getGateway().node().cluster().getStatus()).nodes().get(leader.id()).full())
        .isTrue();
    assertThat(getLeader(first.shard())).isNotEqualTo(leader);
    commit(first.increment());
  }

  @ParameterizedTest
  @CsvSource({"ROWS,ROW", "DOCUMENTS,DOCUMENT", "ROWS,COORDINATOR"})
  void shardWithAFullQuorumIsReportedAndAcceptsOnlyDeletions(StoreKind kind, Role fullRole) {
    startCluster(kind, "disk_reserve=64MiB");
    List<Host> fullHosts =
        cluster.hosts().stream()
            .filter(host -> host.config().roles().contains(fullRole))
            .limit(2)
            .toList();

    setFreeBytes(fullHosts.getFirst(), 48 << 20);
    assertThat(getStatus().listFullNodes()).containsExactly(fullHosts.getFirst().config().name());
    assertThat(getStatus().isHealthy()).isTrue();
    commit(first.increment());

    setFreeBytes(fullHosts.getLast(), 48 << 20);
    assertThat(getStatus().isHealthy()).isFalse();
    assertThat(getStatus().listFullShards()).contains(new ShardId(fullRole, 0));
    Reply refusal = waitFor(submit(createId(), first.increment(), second.delete()));
    assertThat(refusal.status()).isEqualTo(Status.RETRY);
    assertThat(refusal.toString()).contains("OVERLOADED", "are full");
    commit(first.read(), second.delete());

    setFreeBytes(fullHosts.getFirst(), 1 << 30);
    assertThat(getStatus().isHealthy()).isTrue();
    commit(first.increment(), second.insert());
    assertThat(readCounts(first)).containsExactly(2L);
  }

  @Test
  void fullFollowerRecoversAfterTheDropOfDataThatExceedsItsDisk() {
    startCluster(StoreKind.DOCUMENTS, "disk_reserve=1MiB");
    Host follower = getLeader(first.shard());
    cluster.changeSchema(new SchemaChange.CreateCollection("large"));
    SplittableRandom random = new SplittableRandom(1);
    byte[] incompressibleBytes = new byte[24 << 10];
    for (int i = 0; i < 200; i++) {
      random.nextBytes(incompressibleBytes);
      String json = '"' + Base64.getEncoder().encodeToString(incompressibleBytes) + '"';
      // A change of the leader may refuse a transaction, which then adds no data.
      waitFor(submit(createId(), new Operation.DocumentPut("large", "key-" + i, json)));
      runWithSmallDisk(follower, 200);
    }
    commit(first.increment());
    runWithSmallDisk(follower, 30_000);
    assertThat(getStatus().listFullNodes()).containsExactly(follower.config().name());
    assertThat(follower.machine().disk().getUsableBytes()).isPositive();

    cluster.changeSchema(new SchemaChange.DropCollection("large"));
    runWithSmallDisk(follower, 60_000);

    assertThat(getStatus().listFullNodes()).isEmpty();
    assertThat(getLeader(first.shard())).isEqualTo(follower);
    assertThat(readCounts(first, second)).containsExactly(1L, 0L);
  }

  @ParameterizedTest
  @EnumSource(
      value = Role.class,
      names = {"ROW", "COORDINATOR"})
  void shardTakesNoNewDataWhileOnlyAFullFollowerKeepsUp(Role role) {
    startCluster(StoreKind.ROWS, "disk_reserve=64MiB");
    cluster.waitUntilSettled();
    ShardId shard = new ShardId(role, 0);
    Host leader = getLeader(shard);
    List<Host> followers =
        cluster.hosts().stream()
            .filter(host -> host.config().canHold(role) && !host.equals(leader))
            .toList();
    setFreeBytes(followers.getFirst(), 48 << 20);
    Cancellable lag =
        network.drop(matchEndpoint(Endpoint.RAFT, shard).and(matchReceiver(followers.getLast())));
    commit(first.increment());
    world.runFor(REACTION_MS);

    assertThat(waitFor(submit(createId(), first.increment())).toString())
        .contains("OVERLOADED", "are full");
    assertThat(getStatus().listFullShards()).containsExactly(shard);
    assertThat(getStatus().isHealthy()).isFalse();
    commit(second.delete());

    lag.cancel();
    world.runFor(REACTION_MS);
    assertThat(getStatus().isHealthy()).isTrue();
    commit(first.increment());
  }

  @Test
  void nodeThatRestartsWithoutFreeSpaceRejoinsOnceSpaceReturns() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host host = getLeader(first.shard());
    host.machine().crash(CrashMode.POWER_LOSS);
    host.machine().disk().setCapacityBytes(0);
    host.engine().setOpeningLacksSpace(true);
    host.machine().start();
    world.runFor(REACTION_MS);
    commit(first.increment());
    assertThat(getStatus().listFullNodes()).containsExactly(host.config().name());

    host.machine().disk().setCapacityBytes(Long.MAX_VALUE);
    host.engine().setOpeningLacksSpace(false);
    cluster.waitUntilSettled();

    assertThat(getLeader(first.shard())).isEqualTo(host);
    assertThat(readCounts(first)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replicaReopensItsDatabaseAfterAQuotaError(int replicaCount) {
    replicationFactor = replicaCount;
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host host = getLeader(first.shard());

    long commitCount = exceedQuotaTemporarily(host);
    cluster.waitUntilSettled();

    assertThat(waitFor(submit("increment-" + commitCount, first.increment())).isCommitted())
        .isTrue();
    assertThat(getLeader(first.shard())).isEqualTo(host);
    assertThat(readCounts(first)).containsExactly(commitCount);
  }

  @Test
  void shardResumesAfterAQuotaErrorWhileOneFollowerIsStopped() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host leader = getLeader(first.shard());
    cluster.hosts().stream()
        .filter(host -> host.config().canHold(Role.ROW) && !host.equals(leader))
        .findFirst()
        .orElseThrow()
        .machine()
        .crash(CrashMode.PROCESS_KILL);
    exceedQuotaTemporarily(leader);
    world.runFor(10_000);

    Reply reply = call(createOneShot(createId(), 2_000, first.increment()));

    assertSoftly(softly -> softly.assertThat(reply.status()).isEqualTo(Status.COMMITTED));
  }

  /** Returns the number of increments submitted until the quota error stopped {@code host}. */
  private long exceedQuotaTemporarily(Host host) {
    host.engine().setQuotaExceeded(true);
    host.engine().setOpeningLacksSpace(true);
    long commitCount = 0;
    // The log's growth starts a checkpoint, which fails.
    while (cluster.findLeader(getGateway(), first.shard()).filter(host::equals).isPresent()) {
      assertThat(++commitCount).isLessThan(20_000);
      CompletableFuture<Reply> reply = submit("increment-" + commitCount, first.increment());
      world.runFor(20);
      if (!reply.isDone() || !reply.join().isCommitted()) {
        break;
      }
    }
    world.runFor(REACTION_MS);
    assertThat(cluster.findLeader(getGateway(), first.shard()).filter(host::equals)).isEmpty();
    host.engine().setQuotaExceeded(false);
    host.engine().setOpeningLacksSpace(false);
    return commitCount;
  }

  /** Lets the log and the databases of {@code host} share 3 MiB. */
  private void runWithSmallDisk(Host host, long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      host.machine().disk().setCapacityBytes((3 << 20) - host.engine().getSizeBytes());
      host.engine().setDiskFull(host.machine().disk().getUsableBytes() == 0);
      world.runFor(100);
    }
  }

  private void setFreeBytes(Host host, long byteCount) {
    host.machine().disk().setCapacityBytes(host.machine().disk().getUsedBytes() + byteCount);
    world.runFor(REACTION_MS);
  }

  private ClusterStatus getStatus() {
    return waitFor(getGateway().node().cluster().getStatus());
  }
}
