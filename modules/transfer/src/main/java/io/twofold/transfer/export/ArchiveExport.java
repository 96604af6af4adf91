package io.twofold.transfer.export;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.restore.PointReader;
import io.twofold.archive.restore.ShardRestorer;
import io.twofold.document.cold.ColdConnection;
import io.twofold.document.json.WriteTimes;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.StoreName;
import io.twofold.model.Value;
import io.twofold.objectstore.ObjectStore;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.MemoryPlan;
import io.twofold.server.json.ReplyJson;
import io.twofold.snapshot.view.CheckpointReader;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.memory.SlabPool;
import io.twofold.transfer.ProgressLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of one partition of an export. Partitions divide the shards, and a repeated run skips
 * those that are complete.
 */
public final class ArchiveExport {
  private static final long MEMTABLE_BYTES = 64 << 20;

  /** For a page with a large document, and a row group. */
  private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

  private final ExportOptions options;
  private final ExportOutput output;
  private final RestorePoint point;
  private final PointReader reader;
  private final List<StoreName> stores;
  private final Path workDirectory;
  private final ProgressLog progress = new ProgressLog();
  private final LongAdder archiveBytes = new LongAdder();
  private final LongAdder recordCount = new LongAdder();
  private final AtomicInteger completedShardCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** The part {@code index} of {@code count}, from 0. */
  public record Partition(int index, int count) {}

  /**
   * The result of a run.
   *
   * @param shards the shards of this partition
   * @param records what this run has written
   * @param isComplete whether every partition has finished
   */
  public record Report(Instant time, long point, int shards, long records, boolean isComplete) {}

  private interface ShardTask {
    void run(ShardId shard) throws IOException;
  }

  /** Adopts or writes the plan. {@code engine} and {@code workDirectory} hold temporary files. */
  public ArchiveExport(
      Archive archive,
      ExportOptions options,
      ObjectStore outputStore,
      StorageEngine engine,
      MemoryPlan memory,
      Path workDirectory)
      throws IOException {
    this.options = options;
    this.workDirectory = workDirectory;
    output = new ExportOutput(outputStore);
    ExportPlanner planner = new ExportPlanner(archive, options, output);
    point = planner.adoptPoint();
    SlabPool pool = new SlabPool(ForkJoinPool.commonPool());
    reader =
        new PointReader(
            new ShardRestorer(archive, pool, memory, MEMTABLE_BYTES, this::countArchiveBytes),
            point,
            engine);
    stores = planner.selectStores(reader.getCatalog());
  }

  /** {@code coldStores} opens the cold tier, if a document of the export is there. */
  public Report exportPartition(Partition partition, ObjectStore.Factory coldStores)
      throws IOException {
    System.err.println("exporting " + point.getTime());
    output.createDirectories(stores.stream().map(StoreName::name).toList());
    List<ShardId> shards = listStoreShards();
    List<ShardId> pendingShards = new ArrayList<>();
    int ownCount = 0;
    for (int index = partition.index; index < shards.size(); index += partition.count, ownCount++) {
      if (output.findProgress(shards.get(index)).isEmpty()) {
        pendingShards.add(shards.get(index));
      }
    }
    if (!pendingShards.isEmpty()) {
      List<ReplicatedStore.Entry> commitRecords = readCommitRecords(partition);
      try (ColdConnection cold = new ColdConnection(coldStores, reader::getCatalog)) {
        runInParallel(pendingShards, shard -> exportShard(shard, commitRecords, cold));
      }
    }
    return new Report(
        point.getTime(), point.number(), ownCount, recordCount.sum(), tryComplete(shards));
  }

  private List<ShardId> listStoreShards() {
    return Stream.of(Role.DOCUMENT, Role.ROW)
        .filter(role -> !listStores(role).isEmpty())
        .flatMap(role -> reader.listShards(role).stream())
        .toList();
  }

  private List<StoreName> listStores(Role role) {
    return stores.stream().filter(store -> store.isTable() == (role == Role.ROW)).toList();
  }

  /** Each partition starts at another coordinator shard, and takes what the others have shared. */
  private List<ReplicatedStore.Entry> readCommitRecords(Partition partition) throws IOException {
    List<ShardId> coordinators = new ArrayList<>(reader.listShards(Role.COORDINATOR));
    Collections.rotate(
        coordinators, (int) (-(long) partition.index * coordinators.size() / partition.count));
    Map<ShardId, List<ReplicatedStore.Entry>> recordsByShard = new ConcurrentHashMap<>();
    runInParallel(
        coordinators,
        shard -> {
          List<ReplicatedStore.Entry> records = output.findCommitRecords(shard).orElse(null);
          if (records == null) {
            records = reader.readCommitRecords(shard);
            output.putCommitRecords(shard, records);
          }
          recordsByShard.put(shard, records);
        });
    return recordsByShard.values().stream().flatMap(List::stream).toList();
  }

  private void exportShard(
      ShardId shard, List<ReplicatedStore.Entry> commitRecords, ColdConnection cold)
      throws IOException {
    List<ExportOutput.DataFile> files = new ArrayList<>();
    reader.readShard(
        shard,
        commitRecords,
        data -> {
          for (StoreName store : listStores(shard.role())) {
            files.addAll(
                store.isTable()
                    ? exportTable(shard, data, store)
                    : exportCollection(shard, data, store, cold));
          }
          return files;
        });
    output.putProgress(shard, createManifest(files));
    completedShardCount.incrementAndGet();
  }

  private List<ExportOutput.DataFile> exportTable(
      ShardId shard, CheckpointReader data, StoreName store) throws IOException {
    Catalog.Table table = reader.getCatalog().getTable(store.name());
    RecordFile.Factory<Map<String, Value>> factory =
        path ->
            options.format() == ExportOptions.Format.PARQUET
                ? new ParquetFile<>(
                    path, ParquetLayout.ofTable(table.schema(), options.timestamps()))
                : new JsonLinesFile<>(path, ReplyJson::encodeRow);
    try (FileSeries<Map<String, Value>> series = openSeries(shard, store, factory)) {
      if (!reader.isHidden(table.id())) {
        data.readRows(table, row -> writeRecord(series, row));
      }
      return series.finish();
    }
  }

  private List<ExportOutput.DataFile> exportCollection(
      ShardId shard, CheckpointReader data, StoreName store, ColdConnection cold)
      throws IOException {
    Catalog.DocumentCollection collection = reader.getCatalog().getCollection(store.name());
    RecordFile.Factory<ExportedDocument> factory =
        path ->
            options.format() == ExportOptions.Format.PARQUET
                ? new ParquetFile<>(path, ParquetLayout.ofCollection(store.name()))
                : new JsonLinesFile<>(path, ExportedDocument::encodeJson);
    long sinceMs = options.since() == null ? Long.MIN_VALUE : options.since().toEpochMilli();
    try (FileSeries<ExportedDocument> series = openSeries(shard, store, factory)) {
      if (!reader.isHidden(collection.id())) {
        data.readDocuments(
            collection,
            sinceMs,
            cold::readRecords,
            (key, stored) -> {
              // A commit that the shard had not applied yet happened just before the point.
              long writeTimeMs =
                  stored.writeTimeMs() == WriteTimes.PENDING
                      ? point.timeMs()
                      : stored.writeTimeMs();
              if (writeTimeMs >= sinceMs || writeTimeMs == WriteTimes.NONE) {
                writeRecord(
                    series,
                    new ExportedDocument(key, stored.text(), writeTimeMs, stored.hasLongId()));
              }
            });
      }
      return series.finish();
    }
  }

  private <T> FileSeries<T> openSeries(
      ShardId shard, StoreName store, RecordFile.Factory<T> factory) {
    return new FileSeries<>(
        output,
        factory,
        workDirectory.resolve(shard + ".part"),
        store.name() + "/" + shard,
        options.format());
  }

  private <T> void writeRecord(FileSeries<T> series, T record) throws IOException {
    series.writeRecord(record);
    recordCount.increment();
    if (series.isAtProgressInterval()) {
      reportProgress();
    }
  }

  private void countArchiveBytes(long byteCount) {
    archiveBytes.add(byteCount);
    reportProgress();
  }

  private void reportProgress() {
    if (firstFailure.get() != null) {
      throw new CancellationException("the export of another shard has failed");
    }
    progress.report(
        () ->
            "exported %d shards and %d records; read %d bytes of the archive"
                .formatted(completedShardCount.get(), recordCount.sum(), archiveBytes.sum()));
  }

  /** The partition that finishes last finds the progress of every shard. */
  private boolean tryComplete(List<ShardId> shards) throws IOException {
    List<ExportOutput.DataFile> files = new ArrayList<>();
    for (ShardId shard : shards) {
      Optional<ExportOutput.Manifest> part = output.findProgress(shard);
      if (part.isEmpty()) {
        return false;
      }
      files.addAll(part.get().files());
    }
    output.putSuccess(createManifest(files));
    return true;
  }

  private ExportOutput.Manifest createManifest(List<ExportOutput.DataFile> files) {
    return new ExportOutput.Manifest(point.getTime().toString(), point.number(), files);
  }

  /** Returns once no task runs. The first failure ends the others, and is thrown. */
  private void runInParallel(List<ShardId> shards, ShardTask task) {
    Runtime runtime = Runtime.getRuntime();
    int threadCount =
        Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_THREAD, 1, runtime.availableProcessors());
    try (ExecutorService workers = Executors.newFixedThreadPool(threadCount)) {
      for (ShardId shard : shards) {
        BlockingTask<ShardId> guarded =
            () -> {
              reportProgress();
              task.run(shard);
              return shard;
            };
        var _ =
            BlockingTask.submit(workers, Runnable::run, guarded)
                .whenComplete((_, failure) -> firstFailure.compareAndSet(null, failure));
      }
    }
    if (firstFailure.get() != null) {
      throw new CompletionException(firstFailure.get());
    }
  }
}
