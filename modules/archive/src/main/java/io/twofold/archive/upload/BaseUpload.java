package io.twofold.archive.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.archive.ArchiveTarget;
import io.twofold.archive.format.Base;
import io.twofold.archive.format.ShardArchive;
import io.twofold.objectstore.ObjectStore;
import io.twofold.raft.RaftFormats;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.storage.Database;
import io.twofold.storage.DatabaseExport;
import io.twofold.storage.DatabaseExport.ExportedFile;
import io.twofold.storage.state.CheckpointExport;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * One attempt to upload a base. It reuses the parts of the previous base, and those of earlier
 * attempts at this one, and no others (B7). Blocks, and runs on several workers at once.
 */
final class BaseUpload {
  /** Bounds the time of one request, and what a failure wastes. Most files have one part. */
  private static final InternalLimit MAX_PART_BYTES =
      new InternalLimit("archive_part_bytes", 96 << 20, 1 << 10);

  private final NodeUploader node;
  private final ArchiveTarget target;
  private final ShardArchive archive;
  private final StoredParts storedParts;
  private final Base.Summary summary;
  private final DatabaseExport export;
  private final int maxPartBytes;
  private final Queue<ExportedFile> remainingFiles;
  private final Map<String, Base.StoredFile> storedFiles = new ConcurrentSkipListMap<>();
  private boolean hasFiles = true;

  /** The parts that the store has: those of the previous base by key, and the keys of this one. */
  private record StoredParts(Map<String, Base.Part> previous, Set<String> ownKeys) {
    static StoredParts list(ShardArchive archive, long baseNumber) throws IOException {
      Base previousBase = archive.findBase(baseNumber - 1);
      Map<String, Base.Part> previous = new HashMap<>();
      Map<Long, Set<String>> keysByBase = new HashMap<>();
      for (Base.Part part :
          previousBase == null ? List.<Base.Part>of() : previousBase.listParts()) {
        Set<String> keys = keysByBase.get(part.baseNumber());
        if (keys == null) {
          keys = Set.copyOf(archive.listPartKeys(part.baseNumber()));
          keysByBase.put(part.baseNumber(), keys);
        }
        if (keys.contains(part.key())) {
          previous.put(part.key(), part);
        }
      }
      return new StoredParts(previous, Set.copyOf(archive.listPartKeys(baseNumber)));
    }
  }

  private BaseUpload(
      NodeUploader node,
      ArchiveTarget target,
      ShardArchive archive,
      StoredParts storedParts,
      Base.Summary summary,
      DatabaseExport export,
      int maxPartBytes) {
    this.node = node;
    this.target = target;
    this.archive = archive;
    this.storedParts = storedParts;
    this.summary = summary;
    this.export = export;
    this.maxPartBytes = maxPartBytes;
    this.remainingFiles = new ConcurrentLinkedQueue<>(export.listFiles());
  }

  /** Exports the newest checkpoint of {@code database}. The caller must call {@link #finish}. */
  static BaseUpload open(
      NodeUploader node, UploadRequest.ForBase request, EventLoop loop, Database database)
      throws IOException {
    ShardArchive archive = node.connection.getArchive(request.target()).getShard(request.shard());
    StoredParts storedParts = StoredParts.list(archive, request.number());
    CheckpointExport checkpoint = CheckpointExport.create(database);
    Base.Summary summary =
        new Base.Summary(
            request.number(),
            request.chainId(),
            RaftFormats.decodeCheckpointPosition(checkpoint.metadata()),
            loop.nodeId(),
            request.timeMs());
    return new BaseUpload(
        node,
        request.target(),
        archive,
        storedParts,
        summary,
        checkpoint.files(),
        loop.getLimit(MAX_PART_BYTES));
  }

  /** Takes files until none remains or a worker has failed. Returns how many it has stored. */
  int putRemainingFiles() throws IOException {
    try {
      int fileCount = 0;
      for (ExportedFile file = remainingFiles.poll(); file != null; file = remainingFiles.poll()) {
        storedFiles.put(file.name(), putFile(file));
        export.releaseFile(file.name());
        fileCount++;
      }
      return fileCount;
    } finally {
      remainingFiles.clear();
    }
  }

  /** Frees the files at once, which makes the upload fail. Returns whether it still had them. */
  synchronized boolean abandonFiles() throws IOException {
    boolean hadFiles = hasFiles;
    hasFiles = false;
    export.close();
    return hadFiles;
  }

  /** Frees the files, and publishes the base if all of them are stored. */
  void finish(boolean isComplete) throws IOException {
    if (!abandonFiles()) {
      throw new IOException("it is short of disk space");
    }
    if (isComplete) {
      Base base = new Base(summary, List.copyOf(storedFiles.values()));
      if (!archive.hasNewParts(base)) {
        throw new IOException("the store has lost a part of base " + summary.number());
      }
      archive.putBase(base);
    }
  }

  private Base.StoredFile putFile(ExportedFile file) throws IOException {
    List<Base.Part> parts = new ArrayList<>();
    boolean isVerified = false;
    for (long offset = 0; offset < file.byteCount(); offset += maxPartBytes) {
      long byteCount = Math.min(maxPartBytes, file.byteCount() - offset);
      String identity =
          "%s %s %s %s".formatted(summary.nodeId(), offset, byteCount, file.identity());
      String key = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
      Base.Part part = storedParts.previous.get(key);
      if (part == null && !isVerified) {
        export.verifyFile(file.name());
        isVerified = true;
      }
      parts.add(part != null ? part : putPart(file, offset, byteCount, key));
    }
    return new Base.StoredFile(file.name(), parts);
  }

  private Base.Part putPart(ExportedFile file, long offset, long byteCount, String key)
      throws IOException {
    if (!node.isRunning(target)) {
      throw new IOException("the archive is not running according to its metadata");
    }
    ObjectStore.Content content = () -> export.openFile(file.name(), offset);
    Base.Part part;
    try (InputStream input = content.openStream()) {
      int checksum = ShardArchive.copyBytes(input, byteCount, OutputStream.nullOutputStream());
      part = new Base.Part(summary.number(), key, byteCount, checksum);
    }
    if (!storedParts.ownKeys.contains(key)) {
      archive.putPart(part, content);
      node.baseByteCounter.increment((double) byteCount);
    }
    return part;
  }
}
