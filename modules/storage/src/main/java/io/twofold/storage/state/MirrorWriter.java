package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.storage.Checkpoint;
import io.twofold.storage.Mirror;
import io.twofold.storage.memory.Memtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes each memtable of a {@link LocalStore} to a {@link Mirror} too. The last write makes the
 * mirror a <em>fork</em>: only its header has metadata. A failure ends the mirror and never the
 * store. Runs on the store's loop.
 */
public final class MirrorWriter {
  private static final byte[] NO_METADATA = {};

  private final EventLoop loop;
  private final StorageResources resources;

  /** The frozen memtables that no write has taken yet, each with a reference. */
  private final List<Memtable> queue = new ArrayList<>();

  private BitSet transientKeyspaces = new BitSet();
  private @Nullable Mirror mirror;
  private byte[] forkMetadata = NO_METADATA;
  private long backlogBytes;
  private boolean isWriting;
  private boolean isForked;
  private @Nullable String failure;

  MirrorWriter(EventLoop loop, StorageResources resources) {
    this.loop = loop;
    this.resources = resources;
  }

  public boolean isLinked() {
    return mirror != null;
  }

  /** Returns the metadata of the fork once that is durable, or else null. */
  public byte @Nullable [] getForkMetadata() {
    return isForked ? forkMetadata : null;
  }

  /** Returns why no fork will follow, or null. */
  public @Nullable String getFailure() {
    return failure;
  }

  /** Ends the writes, and discards the mirror unless its last write was requested. */
  public void cancel(String reason) {
    if (isOpen()) {
      fail(reason);
    }
  }

  /** Returns whether the mirror takes further memtables. */
  boolean isOpen() {
    return failure == null && forkMetadata.length == 0;
  }

  long getBacklogBytes() {
    return backlogBytes;
  }

  void linkFiles(Executor worker, DiskTasks.Task<Mirror> linker) {
    submitTask(worker, linker, linked -> mirror = linked);
  }

  void addMemtable(Memtable frozen, BitSet newTransientKeyspaces) {
    Invariants.check(frozen.tryRetain(), "a store is open while it freezes a memtable");
    queue.add(frozen);
    backlogBytes += frozen.getUsedBytes();
    transientKeyspaces = newTransientKeyspaces;
    loop.execute(this::writeQueue);
  }

  /** Makes the memtables that were added so far the fork. */
  void finish(byte[] metadata, BitSet newTransientKeyspaces) {
    forkMetadata = metadata;
    transientKeyspaces = newTransientKeyspaces;
    writeQueue();
  }

  private void writeQueue() {
    Mirror target = mirror;
    if (target == null || isWriting || isForked) {
      return;
    }
    if (failure != null) {
      mirror = null;
      resources.getMirrorWriter().execute(target::discard);
    } else if (!queue.isEmpty() || !isOpen()) {
      List<Memtable> memtables = new ArrayList<>(queue);
      queue.clear();
      long byteCount = memtables.stream().mapToLong(Memtable::getUsedBytes).sum();
      byte[] metadata = forkMetadata;
      BitSet keyspaces = transientKeyspaces;
      submitTask(
          resources.getMirrorWriter(),
          () -> writeMemtables(target, memtables, metadata, keyspaces),
          _ -> {
            backlogBytes -= byteCount;
            isForked = metadata.length > 0;
          });
    }
  }

  /** Runs on a worker, and releases {@code memtables}. */
  private CheckpointHeader writeMemtables(
      Mirror target, List<Memtable> memtables, byte[] metadata, BitSet keyspaces)
      throws IOException {
    try (Checkpoint checkpoint = target.openCheckpoint()) {
      CheckpointHeader previous = CheckpointHeader.read(checkpoint);
      if (memtables.size() != 1) {
        memtables.add(Memtable.merge(resources.getPool(), memtables));
      }
      Memtable merged = memtables.getLast();
      try (HeaderWriter writer =
          new HeaderWriter(target.beginUpdate(merged.getDeletedRanges()), previous)) {
        merged.writeTo(writer, previous.highestKeys(), resources.getCheckpointWindow());
        CheckpointHeader header = writer.writeHeader(metadata, keyspaces);
        writer.commit();
        return header;
      }
    } finally {
      memtables.forEach(Memtable::release);
    }
  }

  private <T> void submitTask(Executor worker, DiskTasks.Task<T> task, Consumer<T> onResult) {
    isWriting = true;
    worker.execute(
        () -> {
          try {
            T result = task.run();
            loop.execute(() -> endTask(() -> onResult.accept(result)));
          } catch (IOException e) {
            loop.execute(() -> endTask(() -> fail(String.valueOf(e.getMessage()))));
          }
        });
  }

  private void endTask(Runnable resultHandler) {
    isWriting = false;
    resultHandler.run();
    writeQueue();
  }

  private void fail(String reason) {
    failure = reason;
    queue.forEach(Memtable::release);
    queue.clear();
    writeQueue();
  }
}
