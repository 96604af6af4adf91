package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.raft.StateMachine.SnapshotSink;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(EngineKind.class)
class SnapshotTest {
  private static final int KEY_COUNT = 30;
  private static final byte[] OLD_KEY = {9};

  @Parameter EngineKind kind;
  private final SimulatedWorld world = new SimulatedWorld(1);
  private StorageEngine engine;
  private ScriptedReplica source;
  private ScriptedReplica target;

  @BeforeEach
  void startReplicas(@TempDir Path directory) throws IOException {
    engine = kind.open(directory);
    source = new ScriptedReplica(world, 0, engine, Settings.DEFAULTS);
    target = new ScriptedReplica(world, 1, engine, Settings.DEFAULTS);
    for (int i = 0; i < KEY_COUNT; i++) {
      byte[] key = {1, (byte) i};
      source.run(() -> source.getStore().append(key, new byte[100_000]));
    }
    source.checkpointAll();
    target.run(() -> target.getStore().put(OLD_KEY, OLD_KEY));
    target.checkpointAll();
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void installedSnapshotReplacesTheStateAndSurvivesARestart() {
    assertThat(source.readSnapshot()).hasSize(4);

    target.copyFrom(source);
    target.restart();

    assertThat(target.get(OLD_KEY)).isNull();
    assertThat(target.scanAll())
        .hasSize(KEY_COUNT)
        .allMatch(entry -> entry.value().length == 100_000);
  }

  @Test
  void crashDuringTheTransferKeepsTheOldState() {
    target.writeSnapshotChunks(source.readSnapshot());

    target.restart();

    assertThat(target.scanAll()).extracting(ReplicatedStore.Entry::key).containsExactly(OLD_KEY);
  }

  @Test
  void abortedTransferKeepsTheOldStateAndAllowsAnother() {
    target.run(target.writeSnapshotChunks(source.readSnapshot().subList(0, 1))::abort);
    assertThat(target.scanAll()).hasSize(1);

    target.copyFrom(source);

    assertThat(target.scanAll()).hasSize(KEY_COUNT);
  }

  @Test
  void damagedChunkIsRefused() {
    List<byte[]> chunks = source.readSnapshot();
    chunks.get(1)[5000] ^= 1;

    assertThatThrownBy(() -> target.writeSnapshotChunks(chunks))
        .hasRootCauseMessage("snapshot chunk has a checksum mismatch");
  }

  @Test
  void skippedChunkIsRefused() {
    List<byte[]> chunks = source.readSnapshot();
    chunks.remove(1);

    assertThatThrownBy(() -> target.writeSnapshotChunks(chunks))
        .hasRootCauseMessage("expected snapshot chunk 1, got 2");
  }

  @Test
  void incompleteSnapshotIsNotInstalled() {
    SnapshotSink sink = target.writeSnapshotChunks(source.readSnapshot().subList(0, 2));

    assertThatThrownBy(() -> target.finishSnapshot(sink, OLD_KEY))
        .hasRootCauseMessage("snapshot is incomplete after 2 chunks");
  }
}
