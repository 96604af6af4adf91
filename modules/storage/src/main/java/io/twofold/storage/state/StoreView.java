package io.twofold.storage.state;

import io.twofold.runtime.Invariants;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import io.twofold.storage.memory.Memtable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The applied state of a store at one moment. It is read on workers while writes go on. */
public final class StoreView {
  private final SharedCheckpoint checkpoint;
  private final List<Memtable> frozenMemtables;
  private final DiskTasks diskTasks;

  private final Runnable onClosed;

  /** One reference for each scan in progress, and one until {@link #close}. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private boolean closed;

  StoreView(
      SharedCheckpoint checkpoint,
      List<Memtable> frozenMemtables,
      DiskTasks diskTasks,
      Runnable onClosed) {
    this.checkpoint = checkpoint;
    this.frozenMemtables = frozenMemtables;
    this.diskTasks = diskTasks;

    this.onClosed = onClosed;
    for (Memtable memtable : frozenMemtables) {
      Invariants.check(memtable.tryRetain(), "a store is open while a view of it opens");
    }
  }

  /** Reads the first entries of a range, until they exceed {@code maxBytes}. */
  public void scan(KeyRange range, int maxBytes, Consumer<Page> callback) {
    Invariants.check(!closed, "a view is open while it is read");
    referenceCount.incrementAndGet();
    diskTasks.scan(
        checkpoint,
        () -> {
          try {
            return readPage(range, maxBytes);
          } finally {
            releaseReference();
          }
        },
        callback);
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

  private Page readPage(KeyRange range, int maxBytes) throws IOException {
    RangeScan scan = new RangeScan(range, ScanOrder.ASCENDING, Integer.MAX_VALUE, maxBytes);
    RangeScan.Step step;
    do {
      step = scan.prepareStep(checkpoint.getData(), frozenMemtables).run();
    } while (!scan.finishStep(step, frozenMemtables));
    return scan.getPage();
  }
}
