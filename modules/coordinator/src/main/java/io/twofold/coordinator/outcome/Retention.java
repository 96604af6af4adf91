package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicated expiry watermark (R17).
 *
 * <p>Leaders log samples of the cluster's wall clock, and age them by monotonic time. The watermark
 * rises to a sample once it is as old as the retention, and then with monotonic time, but never
 * above the present wall clock less the retention. So an id expires early only if the wall clock is
 * ahead both now and a whole retention earlier.
 */
public final class Retention {
  private static final byte[] KEY = {CoordinatorKeys.RETENTION};
  private static final int SAMPLES_PER_RETENTION = 16;
  private static final long MIN_ADVANCE_INTERVAL_MS = 100;
  private static final long MAX_ADVANCE_INTERVAL_MS = 10_000;
  private static final long MAX_DELETE_INTERVAL_MS = 3_600_000;

  /** A reading of the wall clock, taken at least {@code ageMs} of monotonic time ago. */
  public record ClockSample(long timeMs, long ageMs) {
    static ClockSample decode(ByteReader reader) {
      return new ClockSample(reader.readLong(), reader.readLong());
    }

    void encode(ByteWriter writer) {
      writer.writeLong(timeMs).writeLong(ageMs);
    }
  }

  /**
   * The stored record.
   *
   * @param watermarkMs ids with a lower time are expired. 0 until the first sample is old enough.
   * @param importedWatermarkMs ids with a lower time had expired in the cluster of an imported
   *     export, so they never run here. Those with an outcome keep it. 0 without such an import.
   * @param samples those that the watermark has not reached, oldest first
   */
  public record State(
      long watermarkMs, long deletedBelowMs, long importedWatermarkMs, List<ClockSample> samples)
      implements Message {
    public static final State INITIAL = new State(0, 0, 0, List.of());

    /** Formats 1 and 2 start with an unused clock and have no samples. 1 has no import either. */
    private static final int FORMAT_VERSION = 3;

    public static State decode(byte[] value) {
      ByteReader reader = new ByteReader(value);
      int version = reader.readByte();
      if (version < 1 || version > FORMAT_VERSION) {
        throw new DecodingException(
            "coordinator shard has format version %d, expected 1 to %d"
                .formatted(version, FORMAT_VERSION));
      }
      if (version < FORMAT_VERSION) {
        reader.skip(Long.BYTES);
      }
      return new State(
          reader.readLong(),
          reader.readLong(),
          version > 1 ? reader.readLong() : 0,
          version == FORMAT_VERSION ? reader.readList(ClockSample::decode) : List.of());
    }

    public State withImportedWatermarkMs(long timeMs) {
      return new State(watermarkMs, deletedBelowMs, timeMs, samples);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(FORMAT_VERSION)
          .writeLong(watermarkMs)
          .writeLong(deletedBelowMs)
          .writeLong(importedWatermarkMs)
          .writeList(samples, ClockSample::encode);
    }
  }

  /** The inputs of expiry, which may change at any time. */
  public interface Policy {
    /** Returns the Unix time by which ids expire, or 0 while none may expire. */
    long getTimeMs();

    long getRetentionMs();
  }

  private final ReplicatedStore store;
  private final Policy policy;
  private State state = State.INITIAL;
  private long advancedAtMs;

  /** The policy's time at {@link #advancedAtMs}. */
  private long lastTimeMs;

  public Retention(ReplicatedStore store, Policy policy) {
    this.store = store;
    this.policy = policy;
  }

  public void load(Runnable onLoaded) {
    store.get(
        KEY,
        value -> {
          if (value != null) {
            state = State.decode(value);
          }
          advancedAtMs = store.loop().nowMs();
          advance();
          store.loop().scheduleRepeating(MIN_ADVANCE_INTERVAL_MS, this::advanceIfDue);
          onLoaded.run();
        });
  }

  /** Returns whether an id is too old to run. That is a fact once all writes are durable. */
  public boolean isExpired(long idTimeMs) {
    return !isRetained(idTimeMs) || idTimeMs < state.importedWatermarkMs;
  }

  /** Returns whether this cluster keeps the outcome of an id, if it has one. */
  public boolean isRetained(long idTimeMs) {
    return idTimeMs >= state.watermarkMs;
  }

  /** Returns a recent time of the cluster, or 0. */
  public long getLastTimeMs() {
    return lastTimeMs;
  }

  long getWatermarkMs() {
    return state.watermarkMs;
  }

  public void raiseImportedWatermark(long watermarkMs) {
    if (watermarkMs > state.importedWatermarkMs) {
      save(state.withImportedWatermarkMs(watermarkMs));
    }
  }

  private void advanceIfDue() {
    long intervalMs = Math.min(policy.getRetentionMs() / 60, MAX_ADVANCE_INTERVAL_MS);
    if (store.loop().nowMs() - advancedAtMs >= intervalMs) {
      advance();
    }
  }

  private void advance() {
    long elapsedMs = store.loop().nowMs() - advancedAtMs;
    advancedAtMs += elapsedMs;
    long timeMs = policy.getTimeMs();
    lastTimeMs = timeMs == 0 ? lastTimeMs : timeMs;
    long retentionMs = policy.getRetentionMs();

    long limitMs = state.watermarkMs == 0 ? 0 : state.watermarkMs + elapsedMs;
    List<ClockSample> samples = new ArrayList<>();
    for (ClockSample sample : state.samples) {
      long ageMs = sample.ageMs + elapsedMs;
      if (ageMs >= retentionMs && timeMs != 0) {
        limitMs = Math.max(limitMs, sample.timeMs + ageMs - retentionMs);
      } else {
        samples.add(new ClockSample(sample.timeMs, ageMs));
      }
    }
    if (timeMs != 0
        && (samples.isEmpty() || samples.getLast().ageMs > retentionMs / SAMPLES_PER_RETENTION)) {
      samples.add(new ClockSample(timeMs, 0));
    }

    long watermarkMs = Math.max(state.watermarkMs, Math.min(limitMs, timeMs - retentionMs));
    save(
        new State(
            watermarkMs, deleteOutcomesIfDue(watermarkMs), state.importedWatermarkMs, samples));
  }

  /** Returns the time below which no outcome is stored. */
  private long deleteOutcomesIfDue(long watermarkMs) {
    long intervalMs = Math.min(policy.getRetentionMs() / 2, MAX_DELETE_INTERVAL_MS);
    if (watermarkMs - state.deletedBelowMs <= intervalMs) {
      return state.deletedBelowMs;
    }
    store.deleteRange(
        CoordinatorKeys.encodeTimePrefix(0), CoordinatorKeys.encodeTimePrefix(watermarkMs));
    return watermarkMs;
  }

  private void save(State newState) {
    state = newState;
    store.put(KEY, state.toBytes());
  }
}
