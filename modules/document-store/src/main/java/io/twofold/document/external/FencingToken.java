package io.twofold.document.external;

import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.Versions;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The range in which a shard's log knows its database's fence to be. A fence is a term and a
 * counter. A lower one means that the database has lost writes, and a higher one that the log has,
 * or that a later leader exists.
 */
final class FencingToken {
  static final byte[] KEY = {DocumentFormat.FENCE_KEYSPACE};
  private static final int FORMAT_VERSION = 1;

  /** Lets a batch without writes start before the log has the one before it. */
  private static final int RESERVED_COUNT = 4;

  private final ReplicatedStore log;
  private long min;
  private long max;
  private long durableMax;
  private long lastIssued;

  /** The stored value. */
  record Range(long min, long max) implements Message {
    static Range decode(byte[] stored) {
      ByteReader reader = new ByteReader(stored);
      int formatVersion = reader.readByte();
      if (formatVersion != FORMAT_VERSION) {
        throw new DecodingException(
            "fence has format version " + formatVersion + ", expected " + FORMAT_VERSION);
      }
      return new Range(Versions.decode(reader), Versions.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      Versions.encode(max, Versions.encode(min, writer.writeByte(FORMAT_VERSION)));
    }
  }

  FencingToken(ReplicatedStore log) {
    this.log = log;
    this.lastIssued = Versions.getFirstVersion(log.term());
  }

  void recover(Runnable onRecovered) {
    log.get(
        KEY,
        stored -> {
          if (stored != null) {
            Range range = Range.decode(stored);
            min = range.min;
            max = range.max;
            // Only a salvaged shard can have adopted the fence of a later term.
            skipReserved();
          }
          onRecovered.run();
        });
  }

  /** Returns the highest fence that the database has acknowledged. */
  long getMin() {
    return min;
  }

  /** Returns why a database with the fence {@code found} must not be used, or null. */
  @Nullable String findMismatch(long found) {
    if (found < min) {
      return ("it has lost acknowledged writes (its fence is %s, expected at least %s); bring back"
              + " its latest state, or restore the whole cluster from a backup")
          .formatted(found, min);
    }
    return found > max
        ? ("it is ahead of this node (its fence is %s, expected at most %s): the shard has a new"
                + " leader, or its nodes have lost data")
            .formatted(found, max)
        : null;
  }

  /** Passes a new fence to {@code callback}, once the log allows for it. */
  void issueNext(LongConsumer callback) {
    long next = ++lastIssued;
    if (next <= durableMax) {
      callback.accept(next);
    } else {
      advance(min, () -> callback.accept(next));
    }
  }

  /** Makes the next fence exceed the range that any earlier state of the log accepts. */
  void skipReserved() {
    lastIssued = Math.max(lastIssued, max);
  }

  /** Records that the database has reached {@code acknowledged}. */
  void advance(long acknowledged, Runnable onDurable) {
    long reserved = lastIssued + RESERVED_COUNT;
    min = acknowledged;
    max = reserved;
    log.put(KEY, new Range(min, max).toBytes());
    log.whenDurable(
        () -> {
          durableMax = reserved;
          onDurable.run();
        });
  }
}
