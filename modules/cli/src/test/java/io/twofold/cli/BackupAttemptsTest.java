package io.twofold.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.backup.Backup;
import io.twofold.backup.Manifest;
import io.twofold.cli.transfer.BackupAttempts;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupAttemptsTest {
  /** Follows the cut, the catalog and the first pages. */
  private static final int FAULTY_MESSAGE_NUMBER = 6;

  @TempDir Path directory;
  private Path configFile;
  private EmbeddedCluster cluster;
  private int messageCount;

  @BeforeEach
  void startCluster() throws IOException {
    configFile =
        EmbeddedCluster.writeConfig(
            directory.resolve("cluster"), new ShardCounts(1, 1, 1), Settings.DEFAULTS);
    cluster = new EmbeddedCluster(configFile, true);
    SampleData.load(cluster);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void backupStartsAgainAfterARestartOfItsNode() throws IOException {
    assertBackupIsComplete(this::restartCluster);
  }

  @Test
  void backupStartsAgainIfAReplicaStopsAnswering() throws IOException {
    assertBackupIsComplete(
        () -> {
          throw TwofoldException.unavailable("its replica did not answer within 10000 ms");
        });
  }

  @Test
  void backupThatGetsNoCutIsNotRepeated() {
    UnaryOperator<byte[]> transport =
        _ -> {
          messageCount++;
          throw TwofoldException.unavailable("connection refused");
        };

    assertThatThrownBy(() -> takeBackup(transport)).hasMessageContaining("connection refused");
    assertThat(messageCount).isOne();
  }

  private void assertBackupIsComplete(Runnable fault) throws IOException {
    takeBackup(
        message -> {
          if (++messageCount == FAULTY_MESSAGE_NUMBER) {
            fault.run();
          }
          return cluster.getService().exchangeBackupMessage(message).join();
        });

    Manifest manifest = Backup.open(directory.resolve("backup")).getManifest();
    assertThat(manifest.countEntries(Role.ROW)).isEqualTo(60);
    assertThat(manifest.countEntries(Role.DOCUMENT)).isEqualTo(7);
  }

  private void takeBackup(UnaryOperator<byte[]> transport) throws IOException {
    BackupAttempts.takeBackup(
        transport, directory.resolve("backup"), Runnable::run, (_, _) -> () -> {});
  }

  private void restartCluster() {
    try {
      cluster.close();
      cluster = new EmbeddedCluster(configFile, true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
