package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.backup.Backup;
import io.twofold.backup.Manifest;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cluster recover --salvage} (R40). */
final class SalvageTest extends RecoverableCluster {
  @Test
  void clusterThatHasLostNothingIsNotSalvaged() {
    startThreeNodes();
    getHost(2).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(2_000);

    assertThat(salvageWithout(getHost(2))).isEmpty();

    commit(first.increment());
  }

  @ParameterizedTest
  @ValueSource(strings = {"row_store_servers=0", "row_store_servers=1", "document_store_servers=1"})
  void lastNodeServesOnlyBackups(String setting) throws IOException {
    startThreeNodes(setting);
    Tally document = createTallyInOtherStore();
    waitFor(submit(ID, first.increment(), document.increment()));
    world.runFor(200);
    getHost(2).machine().crash(CrashMode.POWER_LOSS);
    getHost(1).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(2_000);

    assertThat(salvageWithout(getHost(1), getHost(2)))
        .hasSize(6)
        .allMatch(loss -> loss.contains("1 of 3 replicas"));

    getHost(0).machine().restart(CrashMode.POWER_LOSS);
    world.runFor(5_000);
    assertThat(getStatus(getGateway()).isHealthy()).isFalse();
    for (Request request :
        List.of(
            createOneShot(createId(), 2_000, first.increment()),
            createOneShot(null, 2_000, first.read()),
            new Request.GetOutcome(ID),
            new Request.Resolve(createId()),
            new Request.EnableFeed(null))) {
      assertThat(call(request).error().message()).as("%s", request).contains("salvaged");
    }
    assertThatThrownBy(() -> waitFor(getService().changeSchema(store.getDrop())))
        .hasMessageContaining("salvaged");
    Manifest manifest = takeBackupAndReadManifest();
    assertThat(manifest.salvage().losses()).hasSize(6);
    assertThat(manifest.countEntries(Role.ROW)).isEqualTo(2);
    assertThat(manifest.countEntries(Role.DOCUMENT)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(StoreKind.class)
  void restoredBackupHasTheShardsThatSurvived(StoreKind kind) throws IOException {
    startCluster(kind);
    Tally lost = createTallyInOtherStore();
    commit(first.increment(), lost.increment());
    Host[] lostHosts =
        listReplicaNodeIds(lost.shard()).stream().map(this::getHost).toArray(Host[]::new);
    Stream.of(lostHosts).forEach(host -> host.machine().crash(CrashMode.POWER_LOSS));
    world.runFor(2_000);

    assertThat(salvageWithout(lostHosts))
        .anyMatch(loss -> loss.startsWith(lost.shard() + ": 0 of 3 replicas"));

    takeBackup("salvaged");
    restoreWholeCluster();
    assertThat(readCounts(first, lost)).containsExactly(1L, -1L);
  }

  @ParameterizedTest
  @CsvSource({"ROWS, row_store_servers=1", "DOCUMENTS, document_store_servers=1"})
  void backupHasWhatOnlyTheDatabaseKept(StoreKind kind, String setting) throws IOException {
    startCluster(kind, setting);
    cluster.waitUntilSettled();
    Host leader =
        loseWrites(
            first.shard(),
            () -> {
              for (int count = 0; count < 10; count++) {
                createTally(first.shard());
                world.runFor(1_000);
              }
            });

    assertThat(salvageWithout(leader)).anyMatch(loss -> loss.contains("its database is at fence"));

    assertThat(takeBackupAndReadManifest().countEntries(kind.role)).isEqualTo(12);
  }

  @Test
  void backupHasTheCollectionThatOnlyCopiesOfTheMetadataKept() throws IOException {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Host leader =
        loseWrites(
            ShardId.METADATA,
            () -> {
              cluster.changeSchema(new SchemaChange.CreateCollection("notes"));
              commit(new Operation.DocumentInsert("notes", "key", "1"));
            });

    assertThat(salvageWithout(leader)).isNotEmpty();

    Manifest manifest = takeBackupAndReadManifest();
    assertThat(manifest.catalog().collections()).containsKey("notes");
    assertThat(manifest.countEntries(Role.DOCUMENT)).isEqualTo(1);
  }

  @Test
  void sourceThatLosesItsDiskGivesNoBackupUntilASecondSalvage() throws IOException {
    startCluster(StoreKind.ROWS);
    List.of(7, 8).forEach(nodeId -> getHost(nodeId).machine().crash(CrashMode.POWER_LOSS));
    world.runFor(2_000);
    salvageWithout(getHost(7), getHost(8));

    rebootOnEmptyDisk(getHost(3));
    world.runFor(5_000);
    assertThatThrownBy(() -> takeBackup("incomplete")).hasMessageContaining("row-");
    getHost(3).machine().crash(CrashMode.POWER_LOSS);
    world.runFor(2_000);
    salvageWithout(getHost(3));

    assertThat(takeBackupAndReadManifest().countEntries(Role.ROW)).isEqualTo(2);
  }

  @Test
  void restoredBackupHasAllCommitsOfTheOnlyReplicaThatIsNotEmpty() throws IOException {
    startCluster(StoreKind.ROWS);
    commit(first.increment(), second.increment());
    world.runFor(200);
    List.of(3, 4).forEach(nodeId -> rebootOnEmptyDisk(getHost(nodeId)));
    world.runFor(5_000);

    assertThat(salvageWithout()).allMatch(loss -> loss.contains("the replica on node-3 is empty"));

    takeBackup("salvaged");
    restoreWholeCluster();
    assertThat(readCounts(first, second)).containsExactly(1L, 1L);
  }

  private Manifest takeBackupAndReadManifest() throws IOException {
    takeBackup("salvaged");
    return Backup.open(directory.resolve("salvaged")).getManifest();
  }
}
