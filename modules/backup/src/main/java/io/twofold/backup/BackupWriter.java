package io.twofold.backup;

import io.twofold.backup.cut.Cut;
import io.twofold.backup.cut.ViewAddress;
import io.twofold.coordinator.CommitRecord;
import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.Retention;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.TransientLog;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.ByteKey;
import io.twofold.storage.Directories;
import io.twofold.storage.KeyValue;
import io.twofold.transaction.AttemptId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes a backup of a running cluster: one data file for each shard, and last the manifest. */
public final class BackupWriter {
  private final CutReader reader;
  private final Cut cut;
  private final Path directory;
  private final Progress progress;
  private final Map<ShardId, Map<AttemptId, byte[]>> committedVotes = new HashMap<>();
  private final AtomicInteger copiedShardCount = new AtomicInteger();
  private volatile boolean hasFailed;
  private Retention.State retention = new Retention.State(0, 0, 0);

  /** Learns how far a backup is. It is called from several threads. */
  public interface Progress {
    void onShardCopied(int copiedCount, int shardCount);
  }

  private BackupWriter(CutReader reader, Path directory, Progress progress) {
    this.reader = reader;
    this.cut = reader.getCut();
    this.directory = directory;
    this.progress = progress;
  }

  /**
   * Writes a backup to {@code directory}, which must be absent or empty.
   *
   * @param transport passes a message to {@link ClusterService#exchangeBackupMessage} and returns
   *     the answer, retrying while that makes sense
   * @param executor copies the shards, as many at a time as it has threads
   */
  public static Manifest takeBackup(
      UnaryOperator<byte[]> transport, Path directory, Executor executor, Progress progress)
      throws IOException {
    createEmptyDirectory(directory);
    try (CutReader reader = new CutReader(transport)) {
      return new BackupWriter(reader, directory, progress).writeFiles(executor);
    }
  }

  /** Creates an output directory that only its owner can read, or accepts an empty one. */
  public static void createEmptyDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      Directories.createDurably(directory);
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } else if (!Files.isDirectory(directory) || !Directories.list(directory).isEmpty()) {
      throw new BackupException(directory + " exists and is not an empty directory");
    }
  }

  private Manifest writeFiles(Executor executor) throws IOException {
    for (ViewAddress view : cut.views()) {
      if (view.shard().role() == Role.COORDINATOR) {
        readTransientLog(view, CoordinatorKeys.COMMIT_RECORD).forEach(this::addCommitRecord);
        reader.readKeyspace(view, CoordinatorKeys.RETENTION, this::addRetention);
      }
    }
    List<CompletableFuture<Optional<DataFile>>> copies = new ArrayList<>();
    for (ViewAddress view : cut.views()) {
      copies.add(CompletableFuture.supplyAsync(() -> copyUnlessFailed(view), executor));
    }
    try {
      CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      for (ViewAddress view : cut.views()) {
        Files.deleteIfExists(DataFile.getPath(directory, view.shard()));
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    List<DataFile> files = copies.stream().map(copy -> copy.join().orElseThrow()).toList();
    Manifest manifest = new Manifest(cut.timeMs(), cut.catalog(), retention, files);
    manifest.write(directory);
    return manifest;
  }

  private List<ReplicatedStore.Entry> readTransientLog(ViewAddress view, byte keyspace)
      throws IOException {
    List<ReplicatedStore.Entry> entries = new ArrayList<>();
    reader.readKeyspace(
        view,
        keyspace,
        entry -> entries.add(new ReplicatedStore.Entry(entry.key(), entry.value())));
    return TransientLog.decodeRecords(keyspace, entries);
  }

  private void addCommitRecord(ReplicatedStore.Entry entry) {
    CommitRecord commit = CommitRecord.decode(entry);
    commit.forEachVote(
        (participant, token) ->
            committedVotes
                .computeIfAbsent(participant, _ -> new HashMap<>())
                .put(commit.getAttempt(), token));
  }

  /** Keeps the highest watermark, since below it some shard may have dropped outcomes (R17). */
  private void addRetention(KeyValue entry) {
    Retention.State state = Retention.State.decode(entry.value());
    if (state.watermarkMs() >= retention.watermarkMs()) {
      retention = state;
    }
  }

  private Optional<DataFile> copyUnlessFailed(ViewAddress view) {
    if (hasFailed) {
      return Optional.empty();
    }
    try {
      return Optional.of(copyShard(view));
    } catch (IOException e) {
      hasFailed = true;
      throw new UncheckedIOException("cannot write the backup of shard " + view.shard(), e);
    } catch (RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  private DataFile copyShard(ViewAddress view) throws IOException {
    ShardId shard = view.shard();
    Map<AttemptId, byte[]> votes = committedVotes.getOrDefault(shard, Map.of());
    try (DataFileWriter file = new DataFileWriter(directory, shard)) {
      switch (shard.role()) {
        case ROW -> {
          RowSettlement settlement = new RowSettlement(cut.catalog(), votes);
          readTransientLog(view, RowKeys.PREPARE_KEYSPACE).forEach(settlement::addPrepared);
          copySettled(view, settlement, file);
        }
        case DOCUMENT -> {
          DocumentSettlement settlement = new DocumentSettlement(cut.catalog(), votes);
          reader.readKeyspace(view, settlement.getPreparedKeyspace(), settlement::addPrepared);
          copySettled(view, settlement, file);
        }
        case COORDINATOR -> {
          reader.readKeyspace(view, CoordinatorKeys.TIMED_OUTCOME, file::write);
          reader.readKeyspace(view, CoordinatorKeys.PERMANENT_OUTCOME, file::write);
        }
        case METADATA -> throw new IllegalStateException("a cut has no view of " + shard);
      }
      reader.closeView(view);
      progress.onShardCopied(copiedShardCount.incrementAndGet(), cut.views().size());
      return file.finish();
    }
  }

  /** Writes the stored keys merged with those that exist only in prepared attempts. */
  private void copySettled(ViewAddress view, ShardSettlement settlement, DataFileWriter file)
      throws IOException {
    TreeSet<ByteKey> changedKeys = new TreeSet<>(settlement.getChangedKeys());
    reader.readKeyspace(
        view,
        settlement.getValueKeyspace(),
        entry -> {
          ByteKey storedKey = new ByteKey(entry.key());
          changedKeys.remove(storedKey);
          while (!changedKeys.isEmpty() && changedKeys.first().compareTo(storedKey) < 0) {
            writeSettled(settlement, changedKeys.removeFirst().bytes(), null, file);
          }
          writeSettled(settlement, entry.key(), entry.value(), file);
        });
    for (ByteKey key : changedKeys) {
      writeSettled(settlement, key.bytes(), null, file);
    }
  }

  private static void writeSettled(
      ShardSettlement settlement, byte[] key, byte @Nullable [] storedValue, DataFileWriter file)
      throws IOException {
    byte[] value = settlement.settleValue(key, storedValue);
    if (value != null) {
      file.write(new KeyValue(key, value));
    }
  }
}
