package io.twofold.replication.external;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import org.jspecify.annotations.Nullable;

/**
 * Stores the Unix time of a shard's oldest unflushed write, so that the next leader continues its
 * flush lag. Parameters and results are times of the loop's clock. Only reports depend on it.
 */
public final class OldestWriteTime {
  /** The time while no write is unflushed. */
  public static final long NONE = Long.MAX_VALUE;

  private static final int FORMAT_VERSION = 1;

  private final ReplicatedStore store;
  private final byte[] key;
  private long timeMs = NONE;

  public OldestWriteTime(ReplicatedStore store, byte[] key) {
    this.store = store;
    this.key = key;
  }

  /** Reads the time that earlier leaders have stored. */
  public void recover(Runnable onRecovered) {
    store.get(
        key,
        stored -> {
          timeMs = decodeTimeMs(stored);
          onRecovered.run();
        });
  }

  /** Returns the stored time, or the present time if that is earlier or none is stored. */
  public long getTimeMs() {
    return Math.min(timeMs, store.loop().nowMs());
  }

  /** Stores the present time, unless a time is stored. */
  public void recordWrite() {
    if (timeMs == NONE) {
      setTimeMs(store.loop().nowMs());
    }
  }

  /** Stores {@code newTimeMs}, which may be {@link #NONE}, if it differs from the stored time. */
  public void setTimeMs(long newTimeMs) {
    if (newTimeMs == timeMs) {
      return;
    }
    timeMs = newTimeMs;
    if (timeMs == NONE) {
      store.delete(key);
    } else {
      store.put(
          key,
          new ByteWriter()
              .writeByte(FORMAT_VERSION)
              .writeLong(timeMs + getClockOffsetMs())
              .toByteArray());
    }
  }

  private long decodeTimeMs(byte @Nullable [] stored) {
    if (stored == null) {
      return NONE;
    }
    ByteReader reader = new ByteReader(stored);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new DecodingException("unknown oldest write time format version " + version);
    }
    return reader.readLong() - getClockOffsetMs();
  }

  private long getClockOffsetMs() {
    return store.loop().wallClockMs() - store.loop().nowMs();
  }
}
