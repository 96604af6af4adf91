package io.twofold.storage.state;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.DamagedDataException;
import io.twofold.storage.Database;
import io.twofold.storage.DatabaseExport;
import io.twofold.storage.DatabaseExport.ExportedFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a checkpoint as {@link FileChunk}s. A file's last fragment waits until the engine
 * has verified its checksums, so damage never spreads (R131). Runs on the store's loop.
 */
final class FileSnapshotReader {
  private static final Logger LOG = LoggerFactory.getLogger(FileSnapshotReader.class);

  /** An offer takes about 100 bytes for each file. */
  private static final InternalLimit MAX_FILE_COUNT =
      new InternalLimit("snapshot_file_count", 1 << 16, 1);

  /** A transfer without a chunk for 10 s is abandoned, and a large file takes longer to verify. */
  private static final int KEEPALIVE_INTERVAL_MS = 1_000;

  private final Database database;
  private final EventLoop loop;
  private final DiskTasks diskTasks;
  private final StorageResources resources;

  /** Guarded by this, since the store may stop while a worker creates it. */
  private @Nullable CheckpointExport export;

  /** Reported only after the transfer, since the peer may still get the entries. */
  private volatile @Nullable DamagedDataException exportDamage;

  private volatile boolean isClosed;
  private List<ExportedFile> files = List.of();
  private BitSet unsentFiles = new BitSet();
  private int fileIndex = -1;
  private long offset;
  private boolean isVerified;
  private @Nullable Runnable verificationWaiter;

  FileSnapshotReader(
      Database database, EventLoop loop, DiskTasks diskTasks, StorageResources resources) {
    this.database = database;
    this.loop = loop;
    this.diskTasks = diskTasks;
    this.resources = resources;
  }

  /** Reads the offer, which has no files if the engine cannot export them now. */
  void readOffer(Consumer<byte @Nullable []> callback) {
    int maxFileCount = loop.getLimit(MAX_FILE_COUNT);
    submit(
        () -> {
          List<ExportedFile> exported = exportFiles();
          return exported.size() > maxFileCount ? List.<ExportedFile>of() : exported;
        },
        offered -> {
          files = offered;
          callback.accept(new FileChunk.Offer(offered).encode());
        });
  }

  /** Returns whether {@code response} accepts the offer. */
  boolean trySelectFiles(byte[] response) {
    unsentFiles = BitSet.valueOf(response);
    if (files.isEmpty() || unsentFiles.length() != files.size() + 1) {
      return false;
    }
    unsentFiles.clear(files.size());
    selectNextFile();
    return true;
  }

  byte[] getMetadata() {
    return requireNonNull(getExport().metadata());
  }

  /** Reads the next fragment, or null after the last. */
  void readFragment(Consumer<byte @Nullable []> callback) {
    if (fileIndex < 0) {
      submit(() -> true, _ -> callback.accept(null));
      return;
    }
    ExportedFile file = files.get(fileIndex);
    int byteCount = (int) Math.min(file.byteCount() - offset, resources.getSnapshotChunkBytes());
    boolean isLast = offset + byteCount == file.byteCount();
    if (isLast && !isVerified) {
      awaitVerification(callback);
      return;
    }
    int index = fileIndex;
    long start = offset;
    offset += byteCount;
    if (isLast) {
      selectNextFile();
    }
    submit(
        () -> {
          DatabaseExport source = getExport().files();
          byte[] bytes = new byte[byteCount];
          try (InputStream input = source.openFile(file.name(), start)) {
            if (input.readNBytes(bytes, 0, byteCount) != byteCount) {
              throw new DamagedDataException(
                  "file " + file.name() + " is shorter than " + file.byteCount() + " bytes");
            }
          }
          if (isLast) {
            source.releaseFile(file.name());
          }
          return new FileChunk.Fragment(index, start, ByteSlice.of(bytes)).encode();
        },
        chunk -> callback.accept(chunk));
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      resources.getTransferWorkers().execute(this::closeExport);
      DamagedDataException damage = exportDamage;
      if (damage != null) {
        loop.execute(() -> diskTasks.runIfOpen(() -> diskTasks.reportFailure(damage)));
      }
    }
  }

  private void awaitVerification(Consumer<byte @Nullable []> callback) {
    Cancellable keepalive =
        loop.schedule(
            KEEPALIVE_INTERVAL_MS,
            () -> {
              if (!isClosed) {
                verificationWaiter = null;
                callback.accept(
                    new FileChunk.Fragment(fileIndex, offset, ByteSlice.of(new byte[0])).encode());
              }
            });
    verificationWaiter =
        () -> {
          keepalive.cancel();
          readFragment(callback);
        };
  }

  private void selectNextFile() {
    fileIndex = unsentFiles.nextSetBit(fileIndex + 1);
    offset = 0;
    isVerified = fileIndex < 0 || files.get(fileIndex).byteCount() == 0;
    if (!isVerified) {
      String name = files.get(fileIndex).name();
      submit(
          resources.getVerifiers(),
          () -> {
            getExport().files().verifyFile(name);
            return true;
          },
          _ -> onVerified());
    }
  }

  private void onVerified() {
    isVerified = true;
    Runnable waiter = verificationWaiter;
    verificationWaiter = null;
    if (waiter != null) {
      waiter.run();
    }
  }

  /**
   * Lists the newest files first. A compaction replaces those soonest, and only sending frees them.
   */
  private synchronized List<ExportedFile> exportFiles() {
    if (isClosed) {
      return List.of();
    }
    try {
      export = CheckpointExport.create(database);
    } catch (DamagedDataException e) {
      exportDamage = e;
      return List.of();
    } catch (IOException e) {
      LOG.debug("Cannot export the files of a snapshot", e);
      return List.of();
    }
    return export.files().listFiles().stream()
        .map(
            file ->
                new ExportedFile(
                    file.name(), file.byteCount(), loop.nodeId() + " " + file.identity()))
        .sorted(Comparator.comparing(ExportedFile::name).reversed())
        .toList();
  }

  private synchronized CheckpointExport getExport() {
    return requireNonNull(export);
  }

  private synchronized void closeExport() {
    try {
      if (export != null) {
        export.files().close();
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the files of a snapshot; the next start retries", e);
    }
  }

  private <T> void submit(DiskTasks.Task<T> task, Consumer<T> callback) {
    submit(resources.getTransferWorkers(), task, callback);
  }

  /** Closing deletes the files, so a failure after it means nothing. */
  private <T> void submit(Executor worker, DiskTasks.Task<T> task, Consumer<T> callback) {
    diskTasks.submit(
        worker,
        task,
        result -> {
          if (!isClosed) {
            callback.accept(result);
          }
        },
        failure -> {
          if (!isClosed) {
            diskTasks.reportFailure(failure);
          }
        });
  }
}
