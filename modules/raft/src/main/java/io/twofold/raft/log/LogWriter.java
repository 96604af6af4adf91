package io.twofold.raft.log;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.Disk;
import io.twofold.runtime.DiskFile;
import io.twofold.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes all waiting batches as one frame and syncs it, on one thread.
 *
 * <p>The order is: write, sync, update the sync marker, and only then notify the loops. A write
 * that fails for lack of space is retried. Any other failure, and any failed sync, halts the node.
 */
final class LogWriter {
  private static final int FRAME_SIZE_TARGET = 4 << 20;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;

  /**
   * With this many frames between two polls, the next frame follows about as soon as a seal would.
   */
  private static final int BUSY_FRAMES_PER_POLL = 64;

  private final NodeRuntime runtime;
  private final Executor worker;
  private final SegmentChain chain;
  private final SegmentAllocator allocator;
  private final SpaceManager space;
  private final Counter syncCounter;
  private final Counter byteCounter;
  private final SyncLatency syncLatency;

  private final Supplier<Redundancy> redundancy;

  /** Null unless the log is the {@link Redundancy#ONLY_COPY}. */
  private @Nullable DiskFile sealFile;

  private final long logId;
  private final long runId;

  private final Queue<WriteBatch> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private volatile boolean awaitingSpace;

  private final List<WriteBatch> frameBatches = new ArrayList<>();
  private final Frame frame = new Frame();
  private long nextFrameNumber;
  private int framesSincePoll;
  private boolean busy;
  private boolean sealed;
  private boolean closed;

  LogWriter(
      NodeRuntime runtime,
      LogRecovery.Result log,
      SpaceManager space,
      long runId,
      Supplier<Redundancy> redundancy) {
    this.runtime = runtime;
    this.worker = runtime.createBatchWorker("log-writer");
    this.chain = log.chain();
    this.allocator =
        new SegmentAllocator(runtime, space.getSegmentCapacity(), chain.getActive(), log.spares());
    this.space = space;
    this.syncCounter = runtime.meters().counter("twofold.log.syncs");
    this.byteCounter = runtime.meters().counter("twofold.log.written.bytes");
    this.syncLatency = new SyncLatency(runtime.loops().getFirst()::readClockMs);
    this.redundancy = redundancy;
    this.logId = log.logId();
    this.runId = runId;
    this.nextFrameNumber = log.nextFrameNumber();
  }

  private void updateSealFile() throws IOException {
    boolean isOnlyCopy = redundancy.get() == Redundancy.ONLY_COPY;
    if (isOnlyCopy && sealFile == null) {
      sealFile = runtime.disk().openLog(Redundancy.SEAL_PATH);
      runtime.disk().syncDirectory(Segment.DIRECTORY);
    } else if (!isOnlyCopy && sealFile != null) {
      sealFile.close();
      sealFile = null;
    }
  }

  /** Writes the first frame of this run on the calling thread. */
  synchronized void start(boolean provenIntact) throws IOException {
    enqueue(WriteBatch.of(new LogRecord.Start(provenIntact)));
    updateSealFile();
    space.poll();
    writeFrame();
  }

  /** Queues a batch. Thread-safe. */
  void submit(WriteBatch batch) {
    enqueue(batch);
    scheduleWrite();
  }

  /** Checks the free space, and retries a write that lacked it. Thread-safe. */
  void schedulePoll() {
    worker.execute(() -> runStep(true));
  }

  boolean hasReached(DiskLevel level) {
    return awaitingSpace || space.hasReached(level);
  }

  SyncLatency getSyncLatency() {
    return syncLatency;
  }

  long getUnsyncedBytes() {
    return unsyncedBytes.get();
  }

  boolean isCongested() {
    return awaitingSpace || unsyncedBytes.get() > MAX_UNSYNCED_BYTES || space.isExhausted();
  }

  private void enqueue(WriteBatch batch) {
    unsyncedBytes.addAndGet(batch.estimatedSize());
    queue.add(batch);
  }

  private void scheduleWrite() {
    if (writeScheduled.compareAndSet(false, true)) {
      syncLatency.onStepQueued();
      worker.execute(
          () -> {
            syncLatency.onStepStarted();
            writeScheduled.set(false);
            runStep(false);
            syncLatency.onStepEnded();
          });
    }
  }

  private synchronized void runStep(boolean polling) {
    if (closed) {
      return;
    }
    try {
      if (polling) {
        updateSealFile();
        space.poll();
        allocator.limitSpares(space.hasReached(DiskLevel.RECLAIMING));
        pollDamagedSegment();
        busy = framesSincePoll >= BUSY_FRAMES_PER_POLL;
        framesSincePoll = 0;
      }
      // Only a frame ends the active segment, which must end before it can be reclaimed.
      boolean needsSwitch = polling && space.isReclamationUrgent() && shouldEndActiveSegment();
      if (awaitingSpace ? polling : needsSwitch || !queue.isEmpty()) {
        writeFrame();
      } else if (polling) {
        writeSeal();
      }
    } catch (IOException e) {
      closed = true;
      runtime.halt(new IOException("cannot write or sync " + chain.getActive().path(), e));
    }
  }

  private void pollDamagedSegment() {
    if (space.isActiveSegmentDamaged()) {
      allocator.requestSpare(chain.getSize());
    } else if (allocator.isIdle()) {
      space.onSegmentsRecycled();
    }
  }

  private void writeFrame() throws IOException {
    if (!awaitingSpace) {
      switchSegmentIfFull();
      encodeFrame();
    }
    DiskFile file = chain.getActive().file();
    awaitingSpace = !tryWriteFrame(file);
    if (awaitingSpace) {
      return;
    }
    file.sync();
    syncCounter.increment();
    byteCounter.increment(frame.getByteCount());
    chain.advance(frame.getByteCount());
    frame.clear();
    nextFrameNumber++;
    framesSincePoll++;
    sealed = false;
    if (sealFile != null) {
      sealed = tryWriteSeal(sealFile, 0);
      sealFile.sync();
    }
    updateSyncMarker();
    reportSynced();
    manageSegments();
    if (!queue.isEmpty()) {
      scheduleWrite();
    } else if (!busy) {
      writeSeal();
    }
  }

  /** Moves to a spare segment. Until one is ready, the active segment grows. */
  private void switchSegmentIfFull() {
    if (shouldEndActiveSegment()) {
      Segment spare = allocator.pollSpare();
      if (spare != null) {
        chain.activate(spare);
      }
    }
  }

  private boolean shouldEndActiveSegment() {
    long offset = chain.getActiveOffset();
    return offset > 0 && (offset >= getActiveCapacity() || space.isActiveSegmentDamaged());
  }

  /** A segment from before a reduction of the retention size could never be filled. */
  private long getActiveCapacity() {
    return Math.min(chain.getActive().capacity(), 2 * space.getSegmentCapacity());
  }

  private void encodeFrame() {
    while (frame.getByteCount() < FRAME_SIZE_TARGET && !queue.isEmpty()) {
      WriteBatch batch = queue.remove();
      frameBatches.add(batch);
      batch.writes().forEach(this::encodeWrite);
    }
    if (frame.getByteCount() == FrameHeader.SIZE) {
      // No write of a live group was waiting, and a frame without a body is a seal.
      frame.addRecord(new LogRecord.Start(true));
    }
    frame.writeHeader(logId, runId, nextFrameNumber);
  }

  private void encodeWrite(LogWrite write) {
    if (write.group == null || !write.group.isRemoved()) {
      int start = frame.getByteCount();
      frame.addRecord(write.logRecord);
      write.position = chain.getEndPosition() + start;
      write.size = frame.getByteCount() - start;
    }
  }

  private boolean tryWriteFrame(DiskFile file) throws IOException {
    long offset = chain.getActiveOffset();
    for (ByteBuffer part : frame.listParts()) {
      if (!tryWrite(file, offset, part.slice())) {
        return false;
      }
      offset += part.remaining();
    }
    return true;
  }

  /** Returns false if the disk is full. */
  private boolean tryWrite(DiskFile file, long offset, ByteBuffer bytes) throws IOException {
    try {
      file.write(offset, bytes);
      return true;
    } catch (IOException e) {
      space.poll();
      // Another program may have freed space since the write.
      if (Disk.isNoSpaceError(e)
          || space.hasReached(DiskLevel.FULL)
          || runtime.disk().getUsableBytes(Segment.DIRECTORY) < bytes.limit()) {
        return false;
      }
      throw e;
    }
  }

  private void writeSeal() throws IOException {
    if (!sealed && !closed) {
      sealed = tryWriteSeal(chain.getActive().file(), chain.getActiveOffset());
    }
  }

  private boolean tryWriteSeal(DiskFile file, long offset) throws IOException {
    byte[] seal = new byte[FrameHeader.SIZE];
    new FrameHeader(logId, runId, nextFrameNumber, 0, 0).writeTo(seal);
    return tryWrite(file, offset, ByteBuffer.wrap(seal));
  }

  private void updateSyncMarker() {
    SyncedState state = new SyncedState(runId, nextFrameNumber - 1, chain.getOldest().sequence());
    runtime.syncMarker().write(state.toBytes());
  }

  private void reportSynced() {
    for (WriteBatch batch : frameBatches) {
      unsyncedBytes.addAndGet(-batch.estimatedSize());
      LoopBatcher source = batch.source();
      if (source != null) {
        source.reportSynced(batch.writes());
      }
      for (LogWrite write : batch.writes()) {
        if (write.size > 0) {
          space.onSynced(write);
        }
      }
    }
    frameBatches.clear();
  }

  private void manageSegments() {
    for (Segment old = space.pollReclaimable(); old != null; old = space.pollReclaimable()) {
      updateSyncMarker();
      allocator.recycle(old);
    }
    space.updateThresholds();
    if (!space.hasReached(DiskLevel.EXHAUSTED)
        && chain.getActiveOffset() >= getActiveCapacity() / 2) {
      allocator.requestSpare(chain.getSize());
    }
  }

  /** Waits for the frame in progress, drops the queued batches and closes the files. */
  synchronized void close() throws IOException {
    writeSeal();
    closed = true;
    allocator.close();
    chain.close();
    if (sealFile != null) {
      sealFile.close();
    }
  }
}
