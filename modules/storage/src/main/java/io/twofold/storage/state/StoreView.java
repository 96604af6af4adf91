package io.twofold.storage.state;

import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.memory.Memtable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The applied state of a store at one moment. It is read on workers while writes go on. */
public final class StoreView {
  private final EventLoop loop;
  private final SharedCheckpoint checkpoint;
  private final List<Memtable> frozenMemtables;
  private final Predicate<byte[]> keyFilter;
  private final DiskTasks diskTasks;

  /** The {@code onStopped} of each scan in progress in any view of the store. */
  private final List<Runnable> stopHandlers;

  private final Runnable onClosed;
  private final LongSupplier writtenBytes;

  /** One reference for each scan in progress, and one until {@link #close}. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private boolean closed;

  StoreView(
      EventLoop loop,
      SharedCheckpoint checkpoint,
      List<Memtable> frozenMemtables,
      Predicate<byte[]> keyFilter,
      DiskTasks diskTasks,
      List<Runnable> stopHandlers,
      LongSupplier writtenBytes,
      Runnable onClosed) {
    this.loop = loop;
    this.writtenBytes = writtenBytes;
    this.checkpoint = checkpoint;
    this.frozenMemtables = frozenMemtables;
    this.keyFilter = keyFilter;
    this.diskTasks = diskTasks;
    this.stopHandlers = stopHandlers;
    this.onClosed = onClosed;
    for (Memtable memtable : frozenMemtables) {
      Invariants.check(memtable.tryRetain(), "a store is open while a view of it opens");
    }
  }

  /** Returns the size of the memtables that the view retains. */
  public long getPinnedBytes() {
    return frozenMemtables.stream().mapToLong(Memtable::getUsedBytes).sum();
  }

  /** Returns the size of the mutations that the store has applied since the view. */
  public long getWrittenBytes() {
    return writtenBytes.getAsLong();
  }

  /** Returns false once the view is closed or its store has stopped. */
  public boolean isOpen() {
    return !closed && !diskTasks.isClosed();
  }

  /**
   * Reads up to {@code maxCount} entries of a range, until they exceed {@code maxBytes}. The page
   * is valid only if the view is still open then, because its files may be dropped after that.
   *
   * @param onStopped runs instead of {@code callback} if the store stops during the scan
   */
  public void scan(
      KeyRange range,
      ScanOrder order,
      int maxCount,
      int maxBytes,
      Consumer<Page> callback,
      Runnable onStopped) {
    Invariants.check(!closed, "a view is open while it is read");
    referenceCount.incrementAndGet();
    stopHandlers.add(onStopped);
    diskTasks.scan(
        checkpoint,
        () -> {
          try {
            return readPage(
                new RangeScan(range, order, maxCount, maxBytes, keyFilter, loop::getLimit));
          } finally {
            releaseReference();
          }
        },
        Page::getByteCount,
        page -> {
          stopHandlers.remove(onStopped);
          callback.accept(page);
        });
  }

  /** Frees the memory and the files that only this view still needs. */
  public void close() {
    if (!closed) {
      closed = true;
      diskTasks.release(checkpoint);
      releaseReference();
      onClosed.run();
    }
  }

  private void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      frozenMemtables.forEach(Memtable::release);
    }
  }

  private Page readPage(RangeScan scan) throws IOException {
    RangeScan.Step step;
    do {
      step = scan.prepareStep(checkpoint.getData(), frozenMemtables).run();
    } while (!scan.finishStep(step, frozenMemtables));
    return scan.getPage();
  }
}
