package io.twofold.runtime;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A limit on the bytes in one kind of buffer, for a whole node. Thread-safe.
 *
 * <p>Large buffers may fill only a part of it, so that they cannot get small ones refused.
 */
public final class ByteBudget {
  /** The size of the largest buffer that has {@link Priority#HIGH} by default. */
  public static final int SMALL_BUFFER_BYTES = 64 << 10;

  public static final int MIN_BULK_BYTES = 1 << 20;

  /** Lets the largest request run at any priority. */
  private static final int MIN_LIMIT_BYTES = 40 << 20;

  /** What an {@link Account} reserves ahead of its need. */
  private static final int SLACK_BYTES = 16 << 10;

  /** How much of the capacity may be in use after a reservation. */
  public enum Priority {
    /**
     * For arriving requests of megabytes, so that those already accepted can be forwarded and run.
     */
    BULK(25),
    LOW(50),
    /** For a large request that a gateway has already validated. */
    FORWARDED(70),
    MEDIUM(75),
    /** For the one transaction that holds most of what {@link #LOW} allows. */
    DOMINANT(90),
    HIGH(100);

    private final int percent;

    Priority(int percent) {
      this.percent = percent;
    }

    /** Returns the priority of a buffer that will have {@code totalBytes}. */
    public static Priority ofSize(long totalBytes) {
      return totalBytes <= SMALL_BUFFER_BYTES ? HIGH : LOW;
    }

    /** Returns the priority of a request that a gateway has validated. */
    public static Priority ofValidatedSize(long totalBytes) {
      return totalBytes <= SMALL_BUFFER_BYTES ? HIGH : FORWARDED;
    }

    /** Returns the priority of a reply that its client can ask for again. */
    public static Priority ofRepeatableReplySize(long totalBytes) {
      return totalBytes <= SMALL_BUFFER_BYTES ? HIGH : MEDIUM;
    }

    /** Returns the priority of a request from a client. */
    public static Priority ofRequestSize(long totalBytes) {
      return totalBytes > MIN_BULK_BYTES ? BULK : ofSize(totalBytes);
    }
  }

  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();

  private final ConcurrentMap<Object, Long> bytesByOwner = new ConcurrentHashMap<>();

  public ByteBudget(long capacityBytes) {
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

  /** Counts {@code byteCount} as used and returns true, if {@code priority} allows that. */
  public boolean tryReserve(long byteCount, Priority priority) {
    long limitBytes = Math.max(MIN_LIMIT_BYTES, capacityBytes / 100 * priority.percent);
    long used;
    do {
      used = usedBytes.get();
      if (used + byteCount > limitBytes) {
        refusalCount.incrementAndGet();
        return false;
      }
    } while (!usedBytes.compareAndSet(used, used + byteCount));
    return true;
  }

  public void release(long byteCount) {
    Invariants.check(usedBytes.addAndGet(-byteCount) >= 0, "only reserved bytes are released");
  }

  /** Attributes reserved bytes to an owner that uses several accounts, and returns its total. */
  public long addOwnedBytes(Object owner, long deltaBytes) {
    Long total =
        bytesByOwner.compute(
            owner,
            (_, bytes) -> {
              long sum = (bytes == null ? 0 : bytes) + deltaBytes;
              return sum == 0 ? null : sum;
            });
    return total == null ? 0 : total;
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
        usedBytes.addAndGet(byteCount);
        reservedBytes += byteCount;
        accountBytes += byteCount;
      }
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

    /** Releases everything that the account holds. */
    public void close() {
      release(accountBytes);
      isClosed = true;
    }
  }
}
