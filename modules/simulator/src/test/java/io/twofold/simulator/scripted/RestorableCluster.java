package io.twofold.simulator.scripted;

import io.twofold.backup.Backup;
import io.twofold.backup.BackupWriter;
import io.twofold.backup.NodeRestorer;
import io.twofold.model.ClusterService;
import io.twofold.model.ShardId;
import io.twofold.node.Node;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import io.twofold.topology.identity.ClusterIdentityFile;
import io.twofold.topology.metadata.ClusterMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** A scripted cluster that can be replaced with a restore of its latest backup. */
abstract class RestorableCluster extends ScriptedCluster {
  private Backup backup;

  @TempDir Path directory;

  final void takeBackup(String name) throws IOException {
    BackupWriter.takeBackup(
        message -> waitFor(getService().exchangeBackupMessage(message)),
        directory.resolve(name),
        Runnable::run,
        (_, _) -> () -> {},
        (_, _) -> {});
    backup = Backup.open(directory.resolve(name));
  }

  final void restoreWholeCluster() throws IOException {
    restoreDisks(List.of());
    startAllNodes();
    cluster.waitUntilSettled();
  }

  final void restoreDisks(List<Integer> nodeIdsWithoutCheckpoints) throws IOException {
    eraseAllDisks();
    for (Host host : cluster.hosts()) {
      if (!nodeIdsWithoutCheckpoints.contains(host.id())) {
        NodeRestorer.restoreNode(backup, cluster.config(), host.id(), host.engine());
      }
      new ClusterIdentityFile(
              host.machine().disk(), cluster.config(), Node.SHARED_SETTINGS, host.id())
          .recordRestore(backup.getManifest().toRestoreSource().format());
    }
  }

  final void startAllNodes() {
    cluster.hosts().forEach(host -> host.machine().start());
  }

  final void eraseAllDisks() {
    for (Host host : cluster.hosts()) {
      host.machine().crash(CrashMode.POWER_LOSS);
      host.eraseDisk();
    }
  }

  final List<Integer> listReplicaNodeIds(ShardId shard) {
    return ClusterMetadata.createInitial(cluster.config()).getReplicas(shard);
  }

  final ClusterService getService() {
    return getGateway().node().cluster();
  }
}
