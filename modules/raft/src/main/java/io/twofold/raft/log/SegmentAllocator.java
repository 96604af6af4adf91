package io.twofold.raft.log;

import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares spare segments on its own thread, so that the writer overwrites allocated blocks and a
 * sync changes no file metadata. Its methods are called by the writer and do not block.
 */
final class SegmentAllocator {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentAllocator.class);
  private static final int MIN_CAPACITY = 1 << 20;

  /** Segments become free in bursts, and each one that is deleted must later be zeroed anew. */
  private static final int MAX_SPARE_COUNT = 8;

  /** A device flushes in order, so the log's next sync waits for all that a spare has unsynced. */
  private static final int ZERO_WRITE_SIZE = 256 << 10;

  private interface FileTask {
    void run() throws IOException;
  }

  private final Disk disk;
  private final Executor worker;
  private final long fullCapacity;
  private final Deque<Segment> spares;
  private final AtomicInteger pendingTaskCount = new AtomicInteger();
  private volatile int maxSpareCount = MAX_SPARE_COUNT;
  private long nextSequence;
  private boolean closed;

  SegmentAllocator(NodeRuntime runtime, long fullCapacity, Segment active, List<Segment> spares) {
    this.disk = runtime.disk();
    this.worker = runtime.createWorker("log-allocator", 1);
    this.fullCapacity = fullCapacity;
    this.spares = new ConcurrentLinkedDeque<>(spares);
    this.nextSequence = (spares.isEmpty() ? active : spares.getLast()).sequence() + 1;
  }

  /** Returns the next spare, whose name is durable, or null if none is ready. */
  @Nullable Segment pollSpare() {
    return spares.poll();
  }

  boolean isIdle() {
    return pendingTaskCount.get() == 0;
  }

  /** Creates a spare unless one is coming. Spares grow with the log, so a small log stays small. */
  void requestSpare(long logSize) {
    if (isIdle() && spares.isEmpty()) {
      submit(() -> createSpare(Math.min(fullCapacity, Math.max(MIN_CAPACITY, logSize))));
    }
  }

  /** Reuses or deletes the oldest segment. Its stale frames have lower numbers than any new one. */
  void recycle(Segment segment) {
    submit(
        () -> {
          long size = segment.file().size();
          segment.file().close();
          if (spares.size() < maxSpareCount
              && size >= fullCapacity
              && size < 2 * fullCapacity
              && tryRenameToSpare(segment)) {
            disk.syncDirectory(Segment.DIRECTORY);
            spares.add(Segment.open(disk, nextSequence++));
          } else {
            disk.delete(segment.path());
            disk.syncDirectory(Segment.DIRECTORY);
          }
        });
  }

  private boolean tryRenameToSpare(Segment segment) throws IOException {
    try {
      disk.rename(segment.path(), Segment.formatPath(nextSequence));
      return true;
    } catch (IOException e) {
      rethrowUnlessNoSpace(e);
      return false;
    }
  }

  private static void rethrowUnlessNoSpace(IOException exception) throws IOException {
    if (!Disk.isNoSpaceError(exception)) {
      throw exception;
    }
  }

  /** Keeps a single spare while {@code isSpaceScarce}. */
  void limitSpares(boolean isSpaceScarce) {
    maxSpareCount = isSpaceScarce ? 1 : MAX_SPARE_COUNT;
    if (isIdle() && spares.size() > maxSpareCount) {
      submit(this::deleteExcessSpares);
    }
  }

  /** Deletes from the end, so that the sequence numbers have no gap at any time. */
  private void deleteExcessSpares() throws IOException {
    while (spares.size() > maxSpareCount) {
      Segment spare = spares.pollLast();
      if (spare == null) {
        return;
      }
      spare.file().close();
      disk.delete(spare.path());
      disk.syncDirectory(Segment.DIRECTORY);
      nextSequence = spare.sequence();
    }
  }

  private void createSpare(long capacity) throws IOException {
    DiskFile file;
    try {
      file = disk.openLog(Segment.formatPath(nextSequence));
    } catch (IOException e) {
      // The writer requests a spare again after its next frame.
      rethrowUnlessNoSpace(e);
      return;
    }
    byte[] zeros = new byte[(int) Math.min(capacity, ZERO_WRITE_SIZE)];
    for (long offset = 0; offset < capacity; offset += zeros.length) {
      try {
        file.write(
            offset, ByteBuffer.wrap(zeros, 0, (int) Math.min(zeros.length, capacity - offset)));
      } catch (IOException e) {
        // A short spare is still valid. The writer handles a full disk when it extends the file.
        LOG.warn("Could not pre-write log segment {}: {}", nextSequence, e.toString());
        break;
      }
      file.sync();
    }
    disk.syncDirectory(Segment.DIRECTORY);
    spares.add(new Segment(nextSequence++, file, capacity));
  }

  private void submit(FileTask task) {
    pendingTaskCount.incrementAndGet();
    worker.execute(() -> runUnlessClosed(task));
  }

  private synchronized void runUnlessClosed(FileTask task) {
    try {
      if (!closed) {
        task.run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot prepare a log segment", e);
    }
    pendingTaskCount.decrementAndGet();
  }

  /** Waits for the running task and closes the spares. */
  synchronized void close() throws IOException {
    closed = true;
    for (Segment spare : spares) {
      spare.file().close();
    }
  }
}
