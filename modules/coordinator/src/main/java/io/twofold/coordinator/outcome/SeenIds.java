package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.transaction.ScanPage;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Proves without a read of the store that an id is new, and so has no outcome. For a range of id
 * times it has the hash of every id that this leader has seen, or that an earlier one has decided.
 */
public final class SeenIds {
  /** The scan for earlier leaders' ids sorts a memtable, which must not slow a failover. */
  private static final InternalLimit SCAN_DELAY_MS =
      new InternalLimit("seen_id_scan_delay_ms", 1_000, 1);

  private static final InternalLimit SCAN_PAGE_COUNT =
      new InternalLimit("seen_id_scan_page_count", 1_024, 1);
  private static final int SCAN_PAGE_BYTES = 128 << 10;
  private static final byte[] FIRST_KEY = {CoordinatorKeys.TIMED_OUTCOME};
  private static final byte[] END_KEY = {CoordinatorKeys.TIMED_OUTCOME + 1};

  private final ReplicatedStore store;
  private final EventLoop loop;
  private final ToIntFunction<byte[]> keyHasher;
  private final IdHashSets hashes;

  /** Within their range, the hashes include those of earlier leaders' ids before this time. */
  private long scannedEndTimeMs;

  /** The last reading of the clock. It only selects where a hash is kept. */
  private long wallClockMs;

  public SeenIds(ReplicatedStore store, ToIntFunction<byte[]> keyHasher) {
    this.store = store;
    this.keyHasher = keyHasher;
    loop = store.loop();
    hashes = new IdHashSets(loop::getLimit);
    readClock();
  }

  /**
   * Starts the range after the last stored id of the past, and loads the ids of the future. Until
   * then no id is proved to be new.
   */
  public void scheduleScan() {
    loop.scheduleRepeating(1_000, this::readClock);
    loop.schedule(
        loop.getLimit(SCAN_DELAY_MS),
        () -> findLastKey(END_KEY, lastKey -> skipPast(lastKey == null ? FIRST_KEY : lastKey)));
  }

  /**
   * Adds an id, and returns true if it is certainly new. Every id must be added before it starts a
   * transaction or gets an outcome.
   */
  public boolean add(long idTimeMs, int keyHash) {
    return hashes.add(idTimeMs, keyHash, wallClockMs) && idTimeMs < scannedEndTimeMs;
  }

  private void readClock() {
    wallClockMs = Math.max(0, loop.wallClockMs());
  }

  private void findLastKey(byte[] toKey, Consumer<byte @Nullable []> callback) {
    store.scanReverse(
        FIRST_KEY,
        toKey,
        1,
        Integer.MAX_VALUE,
        last -> callback.accept(last.isEmpty() ? null : last.getFirst().key()));
  }

  /** Earlier leaders have stored no key after {@code lastKey}. */
  private void skipPast(byte[] lastKey) {
    readClock();
    byte[] presentKey = CoordinatorKeys.encodeTimePrefix(wallClockMs);
    findLastKey(
        presentKey,
        pastKey -> {
          if (pastKey != null) {
            hashes.discardBefore(CoordinatorKeys.decodeTimeMs(pastKey) + 1);
          }
          scanRange(presentKey, ScanPage.getResumeKey(lastKey, false));
        });
  }

  private void scanRange(byte[] fromKey, byte[] toKey) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      scannedEndTimeMs = CoordinatorKeys.NO_TIME;
      return;
    }
    int maxCount = loop.getLimit(SCAN_PAGE_COUNT);
    store.scan(fromKey, toKey, maxCount, SCAN_PAGE_BYTES, page -> addPage(page, toKey));
  }

  private void addPage(List<ReplicatedStore.Entry> page, byte[] toKey) {
    if (page.isEmpty()) {
      scannedEndTimeMs = CoordinatorKeys.NO_TIME;
      return;
    }
    for (ReplicatedStore.Entry record : page) {
      for (ReplicatedStore.Entry outcome : OutcomeBlock.expandRecord(record)) {
        add(CoordinatorKeys.decodeTimeMs(outcome.key()), keyHasher.applyAsInt(outcome.key()));
      }
    }
    byte[] lastKey = page.getLast().key();
    scannedEndTimeMs = CoordinatorKeys.decodeTimeMs(lastKey);
    readClock();
    if (scannedEndTimeMs < wallClockMs) {
      // The present has overtaken the scan, which would now read this leader's own outcomes.
      hashes.discardBefore(wallClockMs);
      scanRange(CoordinatorKeys.encodeTimePrefix(wallClockMs), toKey);
    } else if (scannedEndTimeMs < hashes.getEndTimeMs()) {
      scanRange(ScanPage.getResumeKey(lastKey, false), toKey);
    }
  }
}
