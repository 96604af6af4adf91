package io.twofold.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.ViewAddress;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a backup. The simulator tests the cut, and the settling of prepared attempts. */
class BackupTest {
  private final FakeCluster cluster = new FakeCluster();
  @TempDir Path directory;

  @BeforeEach
  void createTable() {
    List<Column> columns =
        Stream.of("id", "first", "second").map(name -> Column.of(name, ColumnType.INT64)).toList();
    changeSchema(
        new SchemaChange.CreateTable(new TableSchema("t", List.of("id"), List.of(), columns)));
    for (int id = -50; id < 50; id++) {
      ByteWriter key = new ByteWriter().writeRaw(RowKeys.encodeTablePrefix(1));
      KeyCodec.encode(Value.of(id), key);
      cluster.put(
          new ShardId(Role.ROW, Math.floorMod(id, 3)),
          key.toByteArray(),
          RowCodec.encode(new Value[] {Value.of(1), Value.of(2)}));
    }
  }

  @Test
  void rowsOfAllShardsAndPagesComeBackInKeyOrder() throws IOException {
    Backup backup = takeBackup();

    assertThat(readRows(backup))
        .extracting(row -> row.get("id").asLong())
        .isEqualTo(LongStream.range(-50, 50).boxed().toList());
    assertThat(backup.getManifest().countEntries(Role.ROW)).isEqualTo(100);
    assertThat(cluster.openViews).isEmpty();
  }

  @Test
  @Timeout(60)
  void overloadedPageIsRepeatedAfterTheOtherPages() throws Exception {
    AtomicReference<@Nullable Thread> pendingThread = new AtomicReference<>();
    Semaphore budget = new Semaphore(1);
    UnaryOperator<byte[]> transport =
        message -> {
          if (!budget.tryAcquire()) {
            throw new TwofoldException(
                Status.UNKNOWN, new TransactionError(ErrorCode.OVERLOADED, "the budget is full"));
          }
          Thread thread = pendingThread.getAndSet(null);
          if (thread != null) {
            // This page holds the budget until the other read has failed or waits.
            thread.start();
            while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
              LockSupport.parkNanos(1_000_000);
            }
          }
          byte[] response = cluster.apply(message);
          budget.release();
          return response;
        };
    byte keyspace = CoordinatorKeys.PERMANENT_OUTCOME;
    ViewAddress view = new ViewAddress(new ShardId(Role.COORDINATOR, 0), 0);
    cluster.put(view.shard(), new byte[] {keyspace, 'a'}, new byte[] {1});
    LongAdder entryCount = new LongAdder();
    try (CutReader reader = new CutReader(transport, (_, _) -> () -> {})) {
      FutureTask<Boolean> otherRead =
          new FutureTask<>(
              () -> {
                reader.readKeyspace(view, keyspace, _ -> entryCount.increment());
                return true;
              });
      pendingThread.set(new Thread(otherRead));

      reader.readKeyspace(view, keyspace, _ -> entryCount.increment());
      otherRead.get();
    }

    assertThat(entryCount.sum()).isEqualTo(2);
  }

  @Test
  void rowsHaveTheColumnsOfTheCut() throws IOException {
    changeSchema(new SchemaChange.DropColumn("t", "first"));
    changeSchema(
        new SchemaChange.AddColumn("t", Column.ofDecimal("first", 3, 2).withDefault(Value.of(7))));
    Backup backup = takeBackup();

    assertThat(backup.getManifest().catalog()).isEqualTo(cluster.catalog);
    assertThat(readRows(backup).getLast())
        .isEqualTo(
            Map.of(
                "id",
                Value.of(49),
                "second",
                Value.of(2),
                "first",
                Value.of(new BigDecimal("7.00"))));
  }

  @Test
  void outcomesComeWithTheHighestWatermark() throws IOException {
    for (int index = 0; index < 2; index++) {
      ShardId shard = new ShardId(Role.COORDINATOR, index);
      cluster.put(
          shard,
          new byte[] {CoordinatorKeys.RETENTION},
          new Retention.State(5 - index, 0, 7L * index, List.of(), null).toBytes());
      cluster.put(
          shard,
          new byte[] {CoordinatorKeys.PERMANENT_OUTCOME, (byte) ('a' + index)},
          new byte[] {(byte) index});
    }
    Backup backup = takeBackup();
    List<String> outcomes = new ArrayList<>();
    backup.readOutcomes((id, outcome) -> outcomes.add(id + outcome[0]));

    assertThat(outcomes).containsExactly("a0", "b1");
    assertThat(backup.getManifest().retention().watermarkMs()).isEqualTo(5);
    assertThat(backup.getManifest().retention().importedWatermarkMs()).isEqualTo(7);
  }

  @Test
  void failedShardLeavesNoFileAndNoView() {
    cluster.failingShard = new ShardId(Role.ROW, 1);

    assertThatThrownBy(this::takeBackup)
        .hasMessage("no snapshot of shard row-1: the view is closed");
    assertThat(directory).isEmptyDirectory();
    assertThat(cluster.openViews).isEmpty();
  }

  @Test
  void failedManifestWriteLeavesNoFileAndNoView() throws IOException {
    // The manifest is staged under this name, which must not exist.
    File stagedFile = directory.resolve("manifest.partial").toFile();

    assertThatThrownBy(
            () ->
                BackupWriter.takeBackup(
                    cluster,
                    directory,
                    Runnable::run,
                    (_, _) -> () -> {},
                    (_, _) -> stagedFile.mkdir()))
        .isInstanceOf(IOException.class);

    assertThat(directory).isEmptyDirectory();
    assertThat(cluster.openViews).isEmpty();
    assertThat(readRows(takeBackup())).hasSize(100);
  }

  @Test
  void documentsAreCopiedFirstSinceMongoDbKeepsASnapshotOnlyBriefly() throws IOException {
    List<Set<ShardId>> openViewHistory = new ArrayList<>();

    BackupWriter.takeBackup(
        cluster,
        directory,
        Runnable::run,
        (_, _) -> () -> {},
        (_, _) -> openViewHistory.add(Set.copyOf(cluster.openViews)));

    assertThat(openViewHistory.get(FakeCluster.SHARD_COUNTS.document() - 1))
        .extracting(ShardId::role)
        .doesNotContain(Role.DOCUMENT);
  }

  @Test
  void secondBackupIsRefusedWhileTheFirstAwaitsItsCut() throws IOException {
    List<Throwable> secondFailures = new ArrayList<>();
    UnaryOperator<byte[]> transport =
        message -> {
          if (secondFailures.isEmpty()) {
            secondFailures.add(catchThrowable(this::takeBackup));
            assertThat(secondFailures.getFirst())
                .hasMessageContaining("another command is writing");
          }
          return cluster.apply(message);
        };

    BackupWriter.takeBackup(transport, directory, Runnable::run, (_, _) -> () -> {}, (_, _) -> {});

    assertThat(secondFailures).hasSize(1);
    assertThat(readRows(Backup.open(directory))).hasSize(100);
  }

  @Test
  void waitingViewsAreRenewedWhileEachPageTakesAWholeLease() throws IOException {
    List<Runnable> timerTasks = new ArrayList<>();
    UnaryOperator<byte[]> transport =
        message -> {
          if (DriverRequest.decode(new ByteReader(message)) instanceof DriverRequest.Call) {
            cluster.renewedViews.clear();
            timerTasks.forEach(Runnable::run);
            cluster.openViews.retainAll(cluster.renewedViews);
          }
          return cluster.apply(message);
        };
    RenewalTimer timer =
        (_, task) -> {
          timerTasks.add(task);
          return timerTasks::clear;
        };

    BackupWriter.takeBackup(transport, directory, Runnable::run, timer, (_, _) -> {});

    assertThat(readRows(Backup.open(directory))).hasSize(100);
    assertThat(timerTasks).isEmpty();
  }

  @Test
  void existingBackupIsNotOverwritten() throws IOException {
    takeBackup();

    assertThatThrownBy(this::takeBackup).hasMessageContaining("not an empty directory");
    assertThat(readRows(Backup.open(directory))).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "row-2.data"})
  void everyChangedByteAndEveryTruncationIsDetected(String name) throws IOException {
    takeBackup();
    Path file = directory.resolve(name);
    byte[] original = Files.readAllBytes(file);

    for (int index = 0; index < original.length; index++) {
      byte[] changed = original.clone();
      changed[index] ^= 1;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(original, index))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> Backup.open(directory)).hasMessageContaining(name + " is damaged");
      }
    }
  }

  /** Release 0.6.0 reads the format versions 1 to 3. */
  @ParameterizedTest
  @CsvSource({"6, 3", "7, 4"})
  void formatVersionFollowsTheClusterVersion(int clusterVersion, int formatVersion)
      throws IOException {
    cluster.clusterVersion = clusterVersion;

    Manifest manifest = takeBackup().getManifest();

    assertThat((int) Files.readAllBytes(directory.resolve(Manifest.FILE_NAME))[0])
        .isEqualTo(formatVersion);
    assertThat(manifest.hasVersion7Formats()).isEqualTo(clusterVersion == 7);
  }

  @Test
  void laterFormatVersionIsRefused() throws IOException {
    ByteWriter manifest = new ByteWriter().writeByte(99);
    manifest.writeInt(Checksums.computeCrc(manifest.array(), 0, 1));
    Files.write(directory.resolve(Manifest.FILE_NAME), manifest.toByteArray());

    assertThatThrownBy(() -> Backup.open(directory)).hasMessageContaining("has format version 99");
  }

  private void changeSchema(SchemaChange change) {
    cluster.catalog = cluster.catalog.apply(change);
  }

  private Backup takeBackup() throws IOException {
    BackupWriter.takeBackup(cluster, directory, Runnable::run, (_, _) -> () -> {}, (_, _) -> {});
    return Backup.open(directory);
  }

  private static List<Map<String, Value>> readRows(Backup backup) throws IOException {
    List<Map<String, Value>> rows = new ArrayList<>();
    backup.readRows((_, columns) -> rows.add(columns));
    return rows;
  }
}
