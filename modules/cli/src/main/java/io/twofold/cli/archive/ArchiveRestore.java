package io.twofold.cli.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.twofold.archive.BlockingTask;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.PointSearch;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.restore.PointRestorer;
import io.twofold.archive.restore.ShardRestorer;
import io.twofold.backup.OutputDirectory;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.DataDirectory;
import io.twofold.localcluster.LocalCluster;
import io.twofold.model.Catalog;
import io.twofold.model.ShardId;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import io.twofold.storage.Directories;
import io.twofold.storage.RocksStorageEngine;
import io.twofold.storage.StorageEngine;
import io.twofold.storage.StorageSettings;
import io.twofold.storage.memory.SlabPool;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.metadata.ClusterMetadata;
import io.twofold.topology.placement.ShardPlacement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One run of {@code twofold restore --archive}. A repeated run resumes an interrupted one. */
public final class ArchiveRestore {
  private static final long MEMTABLE_BYTES = 64 << 20;

  /** Downloads wait for the store, so a small machine runs more of them than it has cores. */
  private static final int MIN_THREAD_COUNT = 8;

  /** The heap that one thread needs for a segment and a checkpoint's sort. */
  private static final int HEAP_BYTES_PER_THREAD = 64 << 20;

  /** An archive with a point this recent may still be running. */
  private static final Duration RECENT_POINT_AGE = Duration.ofMinutes(1);

  private static final Duration NEXT_POINT_TIMEOUT = Duration.ofSeconds(4);

  private final Archive archive;
  private final long maxTimeMs;

  /** The number of the point that was asked for, or 0. */
  private final long requestedNumber;

  private final LongAdder byteCount = new LongAdder();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private RestorePoint point;

  /** Chooses the last point at or before {@code time}, or else the latest. */
  public ArchiveRestore(Archive archive, @Nullable Instant time) throws IOException {
    this.archive = archive;
    this.maxTimeMs = time == null ? Long.MAX_VALUE : time.toEpochMilli();
    this.requestedNumber = 0;
    this.point = new PointSearch(archive).getPointAt(maxTimeMs);
  }

  public ArchiveRestore(Archive archive, long pointNumber) throws IOException {
    this.archive = archive;
    this.maxTimeMs = Long.MAX_VALUE;
    this.requestedNumber = pointNumber;
    this.point = archive.readPoint(pointNumber);
  }

  public RestorePoint getPoint() {
    return point;
  }

  public Catalog readCatalog() throws IOException {
    return archive.readCatalog(point);
  }

  public Map<String, Object> describeRestore() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("time", point.getTime().toString());
    fields.put("point", point.number());
    fields.put("bytes", byteCount.sum());
    return fields;
  }

  /** Writes the configuration last, so that an interrupted restore leaves nothing to start. */
  public void restoreLocalCluster(ClusterConfig config, Path directory) throws IOException {
    Path configFile = directory.resolve(LocalCluster.CONFIG_FILE_NAME);
    if (Files.exists(configFile)) {
      throw new CommandException(directory + " already holds a cluster");
    }
    List<DataDirectory> targets =
        config.nodes().stream()
            .map(
                node ->
                    new DataDirectory(
                        ConfigFile.getDataDirectory(configFile, node.name()), config, node))
            .toList();
    PointRestorer.requireRestorable(point, config);
    try (RestoreMarker marker =
        RestoreMarker.acquire(directory, () -> OutputDirectory.claim(directory))) {
      resumeOrRestart(marker, targets, requireNonNull(targets.getFirst().path().getParent()));
      restoreNodes(targets);
      ConfigFile.write(configFile, config);
      marker.deleteFile();
    }
  }

  public void restoreNode(DataDirectory target) throws IOException {
    PointRestorer.requireRestorable(point, target.config());
    if (target.config().nodes().size() > 1 && requestedNumber == 0) {
      requireFinalPoint();
    }
    try (RestoreMarker marker = RestoreMarker.acquire(target.path(), target::claimForRestore)) {
      resumeOrRestart(marker, List.of(target), target.getCheckpointDirectory());
      restoreNodes(List.of(target));
      marker.deleteFile();
    }
  }

  /** Opens an engine whose writes are not paced, since no commit waits behind them. */
  static StorageEngine openEngine(Path directory, Settings settings) throws IOException {
    return RocksStorageEngine.open(
        directory, settings.with(StorageSettings.COMPACTION_RATE.key(), "64GiB"));
  }

  static MemoryPlan createMemoryPlan() {
    return new MemoryPlan(
        Math.max(MemoryPlan.MIN_HEAP_BYTES, Runtime.getRuntime().maxMemory()), Settings.DEFAULTS);
  }

  /**
   * Every machine must restore the same point, which the latest one of a running archive is not.
   */
  private void requireFinalPoint() throws IOException {
    if (point.timeMs() < maxTimeMs
        && archive.findLastPointNumber().orElse(0) == point.number()
        && point.getTime().isAfter(Instant.now().minus(RECENT_POINT_AGE))) {
      Uninterruptibles.sleepUninterruptibly(NEXT_POINT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
    if (new PointSearch(archive).getPointAt(maxTimeMs).number() != point.number()) {
      throw new CommandException(
          "the archive is still running, so each machine would restore another point; give all of them the same past time, such as --time "
              + point.getTime());
    }
  }

  /** Continues with the point of an interrupted restore, or deletes its {@code outputDirectory}. */
  private void resumeOrRestart(
      RestoreMarker marker, List<DataDirectory> targets, Path outputDirectory) throws IOException {
    String request =
        "%s %s %s %s"
            .formatted(
                archive.getHeader().archiveId(),
                requestedNumber == 0 ? Long.toString(maxTimeMs) : "point-" + requestedNumber,
                targets.stream()
                    .map(target -> target.node().id() + ":" + target.node().name())
                    .toList(),
                ClusterMetadata.createInitial(targets.getFirst().config())
                    .placement()
                    .values()
                    .stream()
                    .map(ShardPlacement::replicas)
                    .toList());
    OptionalLong pointNumber = marker.findPointNumber(request);
    if (pointNumber.orElse(0) < archive.findFirstPointNumber().orElse(0)) {
      // Retention has deleted the point of the interrupted restore.
      pointNumber = OptionalLong.empty();
    }
    if (pointNumber.isPresent()) {
      point = archive.readPoint(pointNumber.getAsLong());
    } else {
      marker.clearRequest();
      Directories.deleteRecursively(outputDirectory);
      Directories.sync(requireNonNull(outputDirectory.toAbsolutePath().getParent()));
      marker.recordRequest(request, point.number());
    }
    System.err.println(
        (pointNumber.isPresent() ? "resuming the restore of " : "restoring ") + point.getTime());
  }

  private void restoreNodes(List<DataDirectory> targets) throws IOException {
    ClusterConfig config = targets.getFirst().config();
    PointRestorer restorer =
        new PointRestorer(
            new ShardRestorer(
                archive,
                new SlabPool(ForkJoinPool.commonPool()),
                createMemoryPlan(),
                MEMTABLE_BYTES,
                this::countBytes),
            point,
            config);
    try (Closer engines = Closer.create()) {
      List<BlockingTask<ShardId>> tasks = new ArrayList<>();
      for (DataDirectory target : targets) {
        StorageEngine engine = openEngine(target.getCheckpointDirectory(), config.settings());
        engines.register(engine::close);
        tasks.addAll(restorer.listTasks(target.node().id(), engine));
      }
      runTasks(tasks);
    }
    for (DataDirectory target : targets) {
      target.recordRestore(restorer.getSource().format());
    }
  }

  /** Returns once no task runs. The first failure ends the others, and is thrown. */
  private void runTasks(List<BlockingTask<ShardId>> tasks) {
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
            1,
            Math.max(MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    try (ExecutorService workers = Executors.newFixedThreadPool(threadCount)) {
      for (BlockingTask<ShardId> task : tasks) {
        var _ =
            BlockingTask.submit(workers, Runnable::run, task)
                .whenComplete((_, failure) -> firstFailure.compareAndSet(null, failure));
      }
    }
    if (firstFailure.get() != null) {
      throw new CompletionException(firstFailure.get());
    }
  }

  private void countBytes(long count) {
    byteCount.add(count);
    if (firstFailure.get() != null) {
      throw new CancellationException("the restore of another replica has failed");
    }
  }
}
