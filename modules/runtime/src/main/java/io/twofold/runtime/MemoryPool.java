package io.twofold.runtime;

import java.util.Locale;

/** Every kind of buffer that load can grow, with the rule by which {@link MemoryPlan} sizes it. */
public enum MemoryPool {
  /** Client connections, open gRPC calls and HTTP headers. */
  CONNECTIONS("connections and their headers", Region.HELD, 1, 3),
  /** Requests until their reply, as wire bytes and as bound commands. */
  REQUESTS("unanswered requests", Region.HELD, 2, 8),
  /** The commands, locks, rows and results of attempts. */
  PARTICIPANTS("open transactions", Region.HELD, 1, 8),
  /** Results until their client has read them, in two forms while they are converted. */
  REPLIES("unsent replies", Region.HELD, 2, 8),
  /** Committed rows that an external database lacks. */
  UNFLUSHED_ROWS("unflushed rows", Region.HELD, 1, 32),

  /** The Bloom filters of secondary indexes. */
  INDEX_FILTERS("index filters", Region.HELD, 1, 32),
  /** Large requests while they are parsed and bound. */
  DECODING("requests being decoded", Region.DRAINING, 3, 24),
  /** Large prepares and commits, as a record and as a log entry, until they are durable. */
  LARGE_WRITES("large writes", Region.DRAINING, 2, 128),
  /** The prepared and unflushed rows that new leaders have loaded. */
  INHERITED("inherited rows", Region.DRAINING, 1, 4),
  SCANS("scan pages", Region.DRAINING, 1, 32, 32),
  /** For each database server: pages, and the driver's copy of them. */
  DATABASE_SCANS("database scan pages", Region.DRAINING, 2, 24, 48),
  /** The pages of snapshots and backups. */
  VIEW_READS("snapshot pages", Region.DRAINING, 1, 16, 64),
  /** For each of large reads, small rewrites and large rewrites: a record and its body. */
  DOCUMENT_BODIES("document bodies", Region.DRAINING, 2, 24, 24),
  /** Large values on their way from a memtable to a file. */
  CHECKPOINTS("checkpoint values", Region.DRAINING, 1, 16),
  /** Log entries on their way to the archive, and their encoded segment. */
  ARCHIVE_SEGMENTS("archive segments", Region.DRAINING, 2, 32, 64),
  /** Small messages that await a loop. */
  INBOXES("unhandled messages", Region.DRAINING, 1, 12),
  /** Large messages from their first fragment until their handler returns. */
  INCOMING_MESSAGES("arriving messages", Region.DRAINING, 1, 8),
  /** The first fragments of large messages that wait for {@link #INCOMING_MESSAGES}. */
  DEFERRED_FRAGMENTS("deferred fragments", Region.DRAINING, 1, 32),
  /** Small messages that await a slow link. */
  OUTGOING_RUNS("unsent messages", Region.DRAINING, 1, 8),
  /** Large messages, most of whose bytes another pool or another peer's queue counts too. */
  OUTGOING_MESSAGES("unsent large messages", Region.DRAINING, 0.25, 6),

  /** Values that readers have produced and no loop has taken yet. */
  DISK_READS("disk reads", Region.FIXED, 1, 64, 16),
  LOG_CACHE("cached log entries", Region.FIXED, 1, 16),
  /** Unsynced log entries. The unacknowledged ones for each peer have the same limit. */
  LOG_BACKLOG("unsynced log entries", Region.FIXED, 1, 16),

  /** The index of the log entries that a node keeps only for the archive. */
  ARCHIVE_BACKLOG("unarchived log entries", Region.FIXED, 1, 48),

  /** The received bytes of gRPC messages that are incomplete or unread. */
  UPLOADS("arriving requests", Region.DIRECT, 1, 2, 512);

  /** Where a pool's memory comes from. */
  enum Region {
    /** The shared heap, for as long as a client or a database makes the node hold it. */
    HELD,
    /** The shared heap, for work that ends without a client. */
    DRAINING,
    /** A part of the heap that is always set aside. */
    FIXED,
    DIRECT
  }

  /** The subject of a refusal's message. */
  final String contents;

  final Region region;

  /** The bytes of memory that one counted byte stands for. */
  final double copyCount;

  private final int heapDivisor;
  private final long maxBytes;

  MemoryPool(String contents, Region region, double copyCount, int heapDivisor) {
    this(contents, region, copyCount, heapDivisor, Integer.MAX_VALUE);
  }

  MemoryPool(String contents, Region region, double copyCount, int heapDivisor, int maxMib) {
    this.contents = contents;
    this.region = region;
    this.copyCount = copyCount;
    this.heapDivisor = heapDivisor;
    this.maxBytes = (long) maxMib << 20;
  }

  /** {@code buffer_budget} sizes its pools as if it were an eighth of the heap. */
  long computeCapacityBytes(long heapBytes, long bufferBudgetBytes) {
    return switch (this) {
      case REQUESTS, PARTICIPANTS, REPLIES, UNFLUSHED_ROWS, LARGE_WRITES ->
          8 * bufferBudgetBytes / heapDivisor;
      default -> Math.min(heapBytes / heapDivisor, maxBytes);
    };
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
