package io.twofold.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.raft.StateMachine.SnapshotSink;
import io.twofold.raft.StateMachine.SnapshotSource;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulation.engine.MemoryStorageEngine;
import io.twofold.storage.StorageEngine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Snapshots that consist of files. The source has {@link #FILE_COUNT} large ones. */
@ParameterizedClass
@EnumSource(EngineKind.class)
class FileSnapshotTest {
  private static final int FILE_COUNT = 3;
  private static final int VALUE_BYTES = 1_000_000;
  private static final String BYTE_COUNTER = "twofold.storage.received.file.bytes";

  @Parameter EngineKind kind;
  @TempDir Path directory;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private StorageEngine engine;
  private ScriptedReplica source;
  private ScriptedReplica target;
  private SnapshotSource reader;
  private SnapshotSink sink;

  @BeforeEach
  void startReplicas() throws IOException {
    engine = kind.open(directory);
    source = new ScriptedReplica(world, 0, engine, Settings.DEFAULTS);
    target = new ScriptedReplica(world, 1, engine, Settings.DEFAULTS);
    for (int keyspace = 1; keyspace <= FILE_COUNT; keyspace++) {
      byte[] key = {(byte) keyspace, 0};
      byte[] value = new byte[VALUE_BYTES];
      new SplittableRandom(keyspace).nextBytes(value);
      source.run(() -> source.getStore().put(key, value));
      source.checkpointAll();
    }
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  /** R130. */
  @Test
  void transferResumesAfterBothReplicasRestart() throws IOException {
    offerFiles(Long.MAX_VALUE);
    while (world.getCounter(BYTE_COUNTER) < 2 * VALUE_BYTES) {
      assertThat(tryCopyChunk()).isTrue();
    }
    source.run(reader::close);
    world.runFor(100);
    source.restart();
    target.restart();
    offerFiles(Long.MAX_VALUE);
    assertTransferSucceeds();

    assertThat(world.getCounter(BYTE_COUNTER)).isBetween(3L * VALUE_BYTES, 4L * VALUE_BYTES);
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.map(Path::toString))
          .noneMatch(name -> name.matches(".*/(export-|received).*"));
    }
  }

  /** R131. */
  @Test
  void damagedFileIsNeverCompleted() throws IOException {
    openTransfer(Long.MAX_VALUE);
    damageFiles();
    exchangeOffer();
    List<byte[]> chunks = new ArrayList<>();
    source.run(() -> readAllChunks(chunks));
    world.runFor(3_000);

    assertThat(source.getDamages()).hasSize(1);
    assertThat(chunks.stream().mapToInt(chunk -> chunk.length).sum()).isLessThan(VALUE_BYTES);
  }

  @Test
  void receiverWithoutSpaceForTheFilesGetsEntries() {
    offerFiles(2 * VALUE_BYTES);

    assertThat(sink.getResponse()).isEmpty();
    assertThat(tryCopyChunk()).isTrue();
    assertThat(world.getCounter(BYTE_COUNTER)).isZero();
  }

  @Test
  void snapshotIsTheCheckpointOfItsOffer() {
    openTransfer(Long.MAX_VALUE);
    byte[] earlierMetadata = reader.getMetadata();
    source.run(() -> source.getStore().delete(new byte[] {1, 0}));
    source.checkpointAll();
    exchangeOffer();

    assertThat(reader.getMetadata()).isNotEqualTo(earlierMetadata);
    assertTransferSucceeds();
  }

  @Test
  void incompleteFilesAreNotInstalledAndEntriesFollow() {
    offerFiles(Long.MAX_VALUE);
    tryCopyChunk();
    assertThat(target.finishSnapshot(sink, reader.getMetadata())).isFalse();
    assertThat(target.scanAll()).isEmpty();

    offerFiles(Long.MAX_VALUE);
    assertThat(sink.getResponse()).isEmpty();
    assertTransferSucceeds();
  }

  @Test
  void filesOfAnotherCheckpointThanAnnouncedAreNotInstalled() {
    byte[] earlierMetadata = source.getStateMachine().getCheckpointMetadata();
    source.run(() -> source.getStore().delete(new byte[] {1, 0}));
    source.checkpointAll();
    offerFiles(Long.MAX_VALUE);
    while (tryCopyChunk()) {
      assertThat(source.getDamages()).isEmpty();
    }

    assertThat(target.finishSnapshot(sink, earlierMetadata)).isFalse();
    assertThat(target.scanAll()).isEmpty();
  }

  private void offerFiles(long maxGrowthBytes) {
    openTransfer(maxGrowthBytes);
    exchangeOffer();
  }

  private void openTransfer(long maxGrowthBytes) {
    source.run(() -> reader = source.getStateMachine().openSnapshot());
    target.run(() -> sink = target.getStateMachine().installSnapshot(maxGrowthBytes));
  }

  private void exchangeOffer() {
    tryCopyChunk();
    source.run(() -> reader.setResponse(sink.getResponse()));
  }

  private boolean tryCopyChunk() {
    byte[] chunk = source.await(reader::readChunk);
    return chunk != null
        && target.<Boolean>await(callback -> sink.writeChunk(chunk, () -> callback.accept(true)));
  }

  private void readAllChunks(List<byte[]> chunks) {
    reader.readChunk(
        chunk -> {
          if (chunk != null) {
            chunks.add(chunk);
            readAllChunks(chunks);
          }
        });
  }

  private void assertTransferSucceeds() {
    while (tryCopyChunk()) {
      assertThat(source.getDamages()).isEmpty();
    }
    target.loseLeadership();
    assertThat(target.finishSnapshot(sink, reader.getMetadata())).isTrue();
    source.run(reader::close);
    target.adoptLog(source, reader.getMetadata());
    assertThat(wrapValues(target)).isEqualTo(wrapValues(source));
  }

  private static List<ByteBuffer> wrapValues(ScriptedReplica replica) {
    return replica.scanAll().stream().map(entry -> ByteBuffer.wrap(entry.value())).toList();
  }

  private void damageFiles() throws IOException {
    if (engine instanceof MemoryStorageEngine memory) {
      memory.damageDatabases();
      return;
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toFile().length() > VALUE_BYTES).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[VALUE_BYTES / 2] ^= 1;
        Files.write(file, bytes);
      }
    }
  }
}
