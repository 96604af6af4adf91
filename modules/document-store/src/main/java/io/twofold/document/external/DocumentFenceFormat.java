package io.twofold.document.external;

import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.Versions;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.DatabaseMonitor;
import io.twofold.replication.external.FenceRange;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;

/** The stored form of a document shard's {@link FenceRange}. A fence is a term and a counter. */
record DocumentFenceFormat(ReplicatedStore log) implements FenceRange.Format {
  static final byte[] KEY = {DocumentFormat.FENCE_KEYSPACE};
  private static final int FORMAT_VERSION = 1;

  /** Lets a batch without writes start before the log has the one before it. */
  private static final int RESERVED_COUNT = 4;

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

  FenceRange createRange() {
    return new FenceRange(log, this, RESERVED_COUNT);
  }

  void recoverRange(FenceRange fence, Runnable onRecovered) {
    log.get(
        KEY,
        stored -> {
          Range range = stored == null ? new Range(0, 0) : Range.decode(stored);
          fence.restoreRange(range.min, range.max, Versions.getFirstVersion(log.term()));
          onRecovered.run();
        });
  }

  @Override
  public void logRange(long min, long max) {
    log.put(KEY, new Range(min, max).toBytes());
  }

  @Override
  public String describeLoss(long found, long min) {
    return (DatabaseMonitor.LOST_WRITES
            + " (its fence is %s, expected at least %s), which"
            + " database_replay_window does not cover; bring back its latest state, or restore the whole cluster from a backup")
        .formatted(found, min);
  }
}
