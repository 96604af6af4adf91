package io.twofold.backup;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.coordinator.outcome.Retention;
import io.twofold.document.store.DocumentFormat;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterService;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.runtime.Feature;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.ViewAddress;
import io.twofold.storage.KeyValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** Writes a snapshot of a running cluster: one data file for each shard, and last the manifest. */
public final class BackupWriter {
  private final CutReader reader;
  private final Cut cut;
  private final ImportFilter importFilter;
  private final Path directory;
  private final Progress progress;

  private final AtomicInteger copiedShardCount = new AtomicInteger();
  private volatile boolean hasFailed;
  private Retention.State retention = Retention.State.INITIAL;

  /** Learns how far a backup is. It is called from several threads. */
  public interface Progress {
    void onShardCopied(int copiedCount, int shardCount);
  }

  private BackupWriter(CutReader reader, Path directory, Progress progress) {
    this.reader = reader;
    this.cut = reader.getCut();
    this.importFilter = new ImportFilter(reader.readCatalog());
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
      UnaryOperator<byte[]> transport,
      Path directory,
      Executor executor,
      RenewalTimer timer,
      Progress progress)
      throws IOException {
    try (var _ = OutputDirectory.claim(directory);
        CutReader reader = new CutReader(transport, timer)) {
      return new BackupWriter(reader, directory, progress).writeFiles(executor);
    }
  }

  private Manifest writeFiles(Executor executor) throws IOException {
    // A restored cluster has none of the feed's entries, and must accept none of its cursors.
    Catalog catalog = importFilter.getCatalog().withFeedId(Catalog.NO_FEED);
    for (ViewAddress view : cut.views()) {
      if (view.shard().role() == Role.COORDINATOR) {

        reader.readKeyspace(view, CoordinatorKeys.RETENTION, this::addRetention);
      }
    }
    try {
      return writeManifest(catalog, copyShards(executor));
    } catch (IOException | RuntimeException e) {
      Manifest.delete(directory);
      for (ViewAddress view : cut.views()) {
        Files.deleteIfExists(DataFile.getPath(directory, view.shard()));
      }
      throw e;
    }
  }

  /** Starts with the documents, since MongoDB keeps a snapshot only for minutes. */
  private List<DataFile> copyShards(Executor executor) {
    Map<ViewAddress, CompletableFuture<Optional<DataFile>>> copies = new LinkedHashMap<>();
    cut.views().stream()
        .sorted(Comparator.comparing(view -> view.shard().role() != Role.DOCUMENT))
        .forEach(
            view ->
                copies.put(
                    view, CompletableFuture.supplyAsync(() -> copyUnlessFailed(view), executor)));
    try {
      CompletableFuture.allOf(copies.values().toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    return cut.views().stream()
        .map(view -> requireNonNull(copies.get(view)).join().orElseThrow())
        .toList();
  }

  private Manifest writeManifest(Catalog catalog, List<DataFile> files) throws IOException {
    Manifest manifest =
        new Manifest(
            cut.timeMs(),
            catalog,
            retention,
            files,
            reader.getHistoryId(),
            reader.getSalvage(),
            Feature.VERSIONED_BACKUPS.isEnabledAt(reader.getClusterVersion()));
    manifest.write(directory);
    return manifest;
  }

  /** Keeps the highest watermark, since below it some shard may have dropped outcomes (R17). */
  private void addRetention(KeyValue entry) {
    retention = Retention.State.decode(entry.value()).mergeWith(retention);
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

    try (DataFileWriter file = new DataFileWriter(directory, shard)) {
      EntryHandler handler = importFilter.filterEntries(shard.role(), file::write);
      switch (shard.role()) {
        case ROW -> reader.readKeyspace(view, RowKeys.ROW_KEYSPACE, handler);
        case DOCUMENT -> reader.readKeyspace(view, DocumentFormat.BODY_KEYSPACE, handler);
        case COORDINATOR -> {
          reader.readKeyspace(view, CoordinatorKeys.TIMED_OUTCOME, handler);
          reader.readKeyspace(view, CoordinatorKeys.PERMANENT_OUTCOME, handler);
        }
        case METADATA -> throw new IllegalStateException("a cut has no view of " + shard);
      }
      reader.closeView(view);
      progress.onShardCopied(copiedShardCount.incrementAndGet(), cut.views().size());
      return file.finish();
    }
  }
}
