package io.twofold.raft.log;

import io.micrometer.core.instrument.Counter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Reads entries that have left the cache, on its own threads. */
final class EntryReader {
  /** Where an entry's record is. */
  record Location(long index, long position, int size) {}

  /** Receives a mutable list of the entries, which is incomplete after a {@code failure}. */
  interface Callback {
    void onRead(List<LogEntry> entries, @Nullable IOException failure);
  }

  /** After a start every group replays its entries, which lie scattered over the whole log. */
  private static final int THREAD_COUNT = 3;

  /** A node reads only one longer record at a time. */
  private static final int MAX_SMALL_RECORD_BYTES = 8 << 20;

  private final SegmentChain chain;
  private final Executor worker;
  private final Counter readCounter;

  /** The first is in progress until its callback has run. Guarded by this reader. */
  private final Queue<Runnable> largeReads = new ArrayDeque<>();

  private volatile boolean closed;

  EntryReader(NodeRuntime runtime, SegmentChain chain) {
    this.chain = chain;
    this.worker = runtime.createWorker("log-reader", THREAD_COUNT);
    this.readCounter = runtime.meters().counter("twofold.log.disk.reads");
  }

  /** Reads the entries at {@code locations} and runs {@code callback} on {@code loop}. */
  void read(int groupId, List<Location> locations, EventLoop loop, Callback callback) {
    if (locations.stream().allMatch(location -> location.size <= MAX_SMALL_RECORD_BYTES)) {
      startRead(groupId, locations, loop, callback);
      return;
    }
    Callback releasingCallback =
        (entries, failure) -> {
          try {
            callback.onRead(entries, failure);
          } finally {
            finishLargeRead();
          }
        };
    submitLargeRead(() -> startRead(groupId, locations, loop, releasingCallback));
  }

  private synchronized void submitLargeRead(Runnable starter) {
    largeReads.add(starter);
    if (largeReads.size() == 1) {
      starter.run();
    }
  }

  private synchronized void finishLargeRead() {
    largeReads.remove();
    if (!largeReads.isEmpty()) {
      largeReads.element().run();
    }
  }

  private void startRead(int groupId, List<Location> locations, EventLoop loop, Callback callback) {
    List<LogEntry> entries = new ArrayList<>();
    worker.execute(
        () -> {
          try {
            for (Location location : locations) {
              entries.add(
                  chain.readEntry(groupId, location.index, location.position, location.size));
            }
            readCounter.increment(locations.size());
            loop.execute(() -> callback.onRead(entries, null));
          } catch (IOException e) {
            if (!closed) {
              loop.execute(() -> callback.onRead(entries, e));
            }
          }
        });
  }

  /** Drops the reads that fail from now on, because the files are about to close. */
  void close() {
    closed = true;
  }
}
