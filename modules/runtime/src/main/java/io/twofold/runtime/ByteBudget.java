package io.twofold.runtime;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of one {@link MemoryPool}, and refuses those that do not fit its capacity or the
 * {@link SharedHeap}. Thread-safe.
 *
 * <p>Large buffers may fill only a part of each, so that they cannot get small ones refused.
 */
public final class ByteBudget {
  /** The size of the largest buffer that has {@link Priority#HIGH} by default. */
  public static final int SMALL_BUFFER_BYTES = 64 << 10;

  public static final int MIN_BULK_BYTES = 1 << 20;

  /** Lets the largest request run at any priority. */
  private static final int MIN_LIMIT_BYTES = 40 << 20;

  /** What an {@link Account} reserves ahead of its need. */
  private static final int SLACK_BYTES = 16 << 10;

  /** The percentages of the pool and of the shared heap that may be in use after a reservation. */
  public enum Priority {
    /**
     * For arriving requests of megabytes, so that those already accepted can be forwarded and run.
     */
    BULK(25, 65),
    /** For a large buffer. */
    LOW(50, 70),
    /** For a large request that a gateway has validated, or the large results of one that ran. */
    ADMITTED(70, 75),
    /** For the one transaction that must not fail together with all others at {@link #LOW}. */
    DOMINANT(90, 75),
    /** For a small buffer of new work, which leaves memory for the work in progress. */
    MEDIUM(75, 90),
    /** For a small buffer. */
    HIGH(100, 100);

    final int heapPercent;
    private final int percent;

    Priority(int percent, int heapPercent) {
      this.percent = percent;
      this.heapPercent = heapPercent;
    }

    boolean isForSmallBuffers() {
      return this == MEDIUM || this == HIGH;
    }

    /** Returns the priority of a buffer that will have {@code totalBytes}. */
    public static Priority ofSize(long totalBytes) {
      return totalBytes <= SMALL_BUFFER_BYTES ? HIGH : LOW;
    }

    /** Returns the priority of a validated request, or of its results. */
    public static Priority ofAdmittedSize(long totalBytes) {
      return totalBytes <= SMALL_BUFFER_BYTES ? HIGH : ADMITTED;
    }

    /** Returns the priority of a request from a client. */
    public static Priority ofRequestSize(long totalBytes) {
      return totalBytes > MIN_BULK_BYTES ? BULK : ofSize(totalBytes);
    }
  }

  private record Ownership(long startTimeMs, long byteCount) {}

  private final MemoryPool pool;
  private final long capacityBytes;
  private final SharedHeap heap;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  private final ConcurrentMap<Object, Ownership> ownerships = new ConcurrentHashMap<>();

  ByteBudget(MemoryPool pool, long capacityBytes, SharedHeap heap) {
    this.pool = pool;
    this.heap = heap;
    this.capacityBytes = capacityBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns how many reservations have failed. */
  public long getRefusalCount() {
    return refusalCount.get();
  }

  /** Returns a count that rises with each refusal that a release in this pool might prevent. */
  public long getShortageCount() {
    return refusalCount.get()
        + (pool.region == MemoryPool.Region.DIRECT ? 0 : heap.getRefusalCount());
  }

  /** Returns the most that the pool may hold at {@code priority} on an otherwise idle node. */
  public long getLimitBytes(Priority priority) {
    return Math.min(getPoolLimitBytes(priority), heap.getLimitBytes(pool, priority));
  }

  /** Returns how many more bytes fit both the pool and the shared heap. It can be negative. */
  public long getFreeBytes() {
    return Math.min(capacityBytes - usedBytes.get(), getFreeHeapBytes());
  }

  long getFreeHeapBytes() {
    return heap.getFreeBytes(pool);
  }

  /** Returns the message for a refusal that the node's load has caused. */
  public String describeShortage() {
    return pool.contents + " fill the node's buffer_budget or heap";
  }

  /** Returns why a buffer of {@code totalBytes} was refused at {@code priority}. */
  public String describeShortage(long totalBytes, Priority priority) {
    long limitBytes = getLimitBytes(priority);
    return totalBytes + SLACK_BYTES <= limitBytes
        ? describeShortage()
        : "one of the %s needs %d bytes, but the node has %d for it; raise the node's %s"
            .formatted(
                pool.contents,
                totalBytes + SLACK_BYTES,
                limitBytes,
                limitBytes == getPoolLimitBytes(priority) ? "buffer_budget" : "heap (-Xmx)");
  }

  /** Counts {@code byteCount} as used and returns true, if {@code priority} allows that. */
  public boolean tryReserve(long byteCount, Priority priority) {
    long limitBytes = getPoolLimitBytes(priority);
    long used;
    do {
      used = usedBytes.get();
      if (used + byteCount > limitBytes) {
        refusalCount.incrementAndGet();
        return false;
      }
    } while (!usedBytes.compareAndSet(used, used + byteCount));
    if (!heap.tryReserve(pool, byteCount, priority)) {
      usedBytes.addAndGet(-byteCount);
      refusalCount.incrementAndGet();
      return false;
    }
    return true;
  }

  /** Counts bytes that cannot be refused (R30), or that the caller has admitted by its own rule. */
  public void forceReserve(long byteCount) {
    addBytes(byteCount);
  }

  public void release(long byteCount) {
    addBytes(-byteCount);
  }

  void addBytes(long deltaBytes) {
    Invariants.check(usedBytes.addAndGet(deltaBytes) >= 0, "only reserved bytes are released");
    heap.addBytes(pool, deltaBytes);
  }

  /** Attributes reserved bytes to an owner that uses several accounts, and returns its total. */
  public long addOwnedBytes(Object owner, long startTimeMs, long deltaBytes) {
    Ownership total =
        ownerships.compute(
            owner,
            (_, earlier) -> {
              long sum = (earlier == null ? 0 : earlier.byteCount) + deltaBytes;
              return sum == 0
                  ? null
                  : new Ownership(earlier == null ? startTimeMs : earlier.startTimeMs, sum);
            });
    return total == null ? 0 : total.byteCount;
  }

  /** Returns whether no owner has started earlier. Hash codes break a tie alike on all nodes. */
  public boolean isOldestOwner(Object owner, long startTimeMs) {
    return ownerships.entrySet().stream()
        .noneMatch(
            other ->
                other.getValue().startTimeMs == startTimeMs
                    ? other.getKey().hashCode() < owner.hashCode()
                    : other.getValue().startTimeMs < startTimeMs);
  }

  private long getPoolLimitBytes(Priority priority) {
    return Math.max(MIN_LIMIT_BYTES, capacityBytes / 100 * priority.percent);
  }

  public Account openAccount() {
    return new Account();
  }

  /** One thread's use of the budget. Most small changes touch no shared memory. */
  public final class Account {
    private long accountBytes;
    private long reservedBytes;
    private boolean isClosed;

    private Account() {}

    /** As {@link ByteBudget#tryReserve}. Returns false after {@link #close}. */
    public boolean tryReserve(long byteCount, Priority priority) {
      long missingBytes = accountBytes + byteCount - reservedBytes;
      if (missingBytes > 0) {
        if (isClosed || !ByteBudget.this.tryReserve(missingBytes + SLACK_BYTES, priority)) {
          return false;
        }
        reservedBytes += missingBytes + SLACK_BYTES;
      }
      accountBytes += byteCount;
      return true;
    }

    /**
     * Counts bytes that cannot be refused (R30), even past the capacity. Does nothing after {@link
     * #close}.
     */
    public void forceReserve(long byteCount) {
      if (!isClosed && byteCount > 0) {
        addBytes(byteCount);
        reservedBytes += byteCount;
        accountBytes += byteCount;
      }
    }

    /**
     * Returns whether the account of a queue may grow. It may hold twice the free bytes, so stalled
     * queues leave memory for the others, but at least {@code minBytes} and at most {@code
     * maxBytes}.
     */
    public boolean isWithinFairShare(long minBytes, long maxBytes) {
      return accountBytes <= minBytes || accountBytes <= Math.min(2 * getFreeBytes(), maxBytes);
    }

    /** As {@link ByteBudget#release}. Does nothing after {@link #close}. */
    public void release(long byteCount) {
      if (isClosed || byteCount == 0) {
        return;
      }
      accountBytes -= byteCount;
      Invariants.check(accountBytes >= 0, "only reserved bytes are released");
      if (accountBytes == 0 || reservedBytes - accountBytes > 2 * SLACK_BYTES) {
        ByteBudget.this.release(reservedBytes - accountBytes);
        reservedBytes = accountBytes;
      }
    }

    public void releaseAll() {
      release(accountBytes);
    }

    /** Releases everything. Later reservations fail. */
    public void close() {
      releaseAll();
      isClosed = true;
    }
  }
}
