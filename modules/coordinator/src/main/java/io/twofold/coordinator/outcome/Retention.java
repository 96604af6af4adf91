package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.model.TimeRange;
import io.twofold.model.TimeRanges;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The replicated expiry watermark (R17).
 *
 * <p>Leaders log samples of the cluster's wall clock, and age them by monotonic time. The watermark
 * rises to a sample once it is as old as the retention, and then with monotonic time, but never
 * above the present wall clock less the retention. Each reading lowers the samples that it
 * contradicts, so an id expires early only if every reading of a whole retention was ahead.
 *
 * <p>A watermark in the future looks like a clock that is behind, so only an operator lowers it.
 */
public final class Retention {
  private static final byte[] KEY = {CoordinatorKeys.RETENTION};
  private static final int SAMPLES_PER_RETENTION = 16;
  private static final long MIN_ADVANCE_INTERVAL_MS = 100;
  private static final long MAX_ADVANCE_INTERVAL_MS = 10_000;
  private static final long MAX_DELETE_INTERVAL_MS = 3_600_000;

  /** Exceeds the age of the heartbeats behind a reading. */
  private static final long MAX_READING_AGE_MS = 3_000;

  /** A reading of the wall clock, taken at least {@code ageMs} of monotonic time ago. */
  public record ClockSample(long timeMs, long ageMs) {
    static ClockSample decode(ByteReader reader) {
      return new ClockSample(reader.readLong(), reader.readLong());
    }

    void encode(ByteWriter writer) {
      writer.writeLong(timeMs).writeLong(ageMs);
    }
  }

  /** Times that no id has had, according to an operator. {@code order} identifies the statement. */
  public record UnusedTimes(long order, TimeRange range) {}

  /**
   * What remains of the lowerings of a watermark.
   *
   * @param unusedOrder that of the last {@link UnusedTimes} that were applied
   * @param expiredTimes the times below a former watermark whose ids may have run, here or in the
   *     cluster of an imported export
   */
  public record Lowering(long unusedOrder, TimeRanges expiredTimes) {
    static Lowering decode(ByteReader reader) {
      return new Lowering(reader.readLong(), decodeTimes(reader));
    }

    void encode(ByteWriter writer) {
      encodeTimes(expiredTimes, writer.writeLong(unusedOrder));
    }
  }

  public static TimeRanges decodeTimes(ByteReader reader) {
    return new TimeRanges(
        reader.readList(input -> new TimeRange(input.readLong(), input.readLong())));
  }

  public static void encodeTimes(TimeRanges times, ByteWriter writer) {
    writer.writeList(
        times.ranges(),
        (range, output) -> output.writeLong(range.fromMs()).writeLong(range.untilMs()));
  }

  /**
   * The stored record.
   *
   * @param watermarkMs ids with a lower time are expired. 0 until the first sample is old enough.
   * @param importedWatermarkMs ids with a lower time had expired in the cluster of an imported
   *     export, so they never run here. Those with an outcome keep it. 0 without such an import.
   * @param samples the last one that the watermark has reached and all later ones, oldest first
   * @param lowering null until an operator has stated unused times, or an import has added expired
   *     ones
   */
  public record State(
      long watermarkMs,
      long deletedBelowMs,
      long importedWatermarkMs,
      List<ClockSample> samples,
      @Nullable Lowering lowering)
      implements Message {
    public static final State INITIAL = new State(0, 0, 0, List.of(), null);

    /** Formats 1 and 2 start with an unused clock and have no samples. 1 has no import either. */
    private static final int FORMAT_VERSION = 3;

    /** Ends with a {@link Lowering}. */
    private static final int LOWERED_FORMAT_VERSION = 4;

    public static State decode(byte[] value) {
      ByteReader reader = new ByteReader(value);
      int version = reader.readByte();
      if (version < 1 || version > LOWERED_FORMAT_VERSION) {
        throw new DecodingException(
            "coordinator shard has format version %d, expected 1 to %d"
                .formatted(version, LOWERED_FORMAT_VERSION));
      }
      if (version < FORMAT_VERSION) {
        reader.skip(Long.BYTES);
      }
      return new State(
          reader.readLong(),
          reader.readLong(),
          version > 1 ? reader.readLong() : 0,
          version >= FORMAT_VERSION ? reader.readList(ClockSample::decode) : List.of(),
          version == LOWERED_FORMAT_VERSION ? Lowering.decode(reader) : null);
    }

    State withImportedWatermarkMs(long timeMs) {
      return new State(watermarkMs, deletedBelowMs, timeMs, samples, lowering);
    }

    /**
     * Returns a state under which every id is expired that is so under this one or {@code other}.
     */
    public State mergeWith(State other) {
      State highest = watermarkMs >= other.watermarkMs ? this : other;
      return new State(
          highest.watermarkMs,
          highest.deletedBelowMs,
          Math.max(importedWatermarkMs, other.importedWatermarkMs),
          highest.samples,
          lowering == null && other.lowering == null
              ? null
              : new Lowering(
                  highest.getUnusedOrder(),
                  getExpiredTimes().computeUnion(other.getExpiredTimes())));
    }

    private State addExpiredTimes(TimeRanges times) {
      Lowering added = new Lowering(getUnusedOrder(), getExpiredTimes().computeUnion(times));
      return new State(watermarkMs, deletedBelowMs, importedWatermarkMs, samples, added);
    }

    private long getUnusedOrder() {
      return lowering == null ? 0 : lowering.unusedOrder;
    }

    public TimeRanges getExpiredTimes() {
      return lowering == null ? TimeRanges.EMPTY : lowering.expiredTimes;
    }

    /** Lets the times of {@code unused} from {@code minTimeMs} on run, and no others. */
    private State applyUnusedTimes(UnusedTimes unused, long minTimeMs) {
      long fromMs = Math.max(unused.range.fromMs(), minTimeMs);
      long loweredMs = Math.min(watermarkMs, fromMs);
      TimeRanges expired =
          getExpiredTimes()
              .computeUnion(TimeRanges.of(new TimeRange(loweredMs, watermarkMs)))
              .withoutRange(new TimeRange(fromMs, unused.range.untilMs()))
              .withoutRange(new TimeRange(Long.MIN_VALUE, loweredMs));
      return new State(
          loweredMs,
          Math.min(deletedBelowMs, loweredMs),
          importedWatermarkMs,
          samples,
          new Lowering(unused.order, expired));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(lowering == null ? FORMAT_VERSION : LOWERED_FORMAT_VERSION)
          .writeLong(watermarkMs)
          .writeLong(deletedBelowMs)
          .writeLong(importedWatermarkMs)
          .writeList(samples, ClockSample::encode);
      if (lowering != null) {
        lowering.encode(writer);
      }
    }
  }

  /** The inputs of expiry, which may change at any time. */
  public interface Policy {
    /** Returns the Unix time by which ids expire, or 0 while none may expire. */
    long getTimeMs();

    long getRetentionMs();

    default Optional<UnusedTimes> findUnusedTimesAfter(long order) {
      return Optional.empty();
    }
  }

  private final ReplicatedStore store;
  private final Policy policy;
  private State state = State.INITIAL;
  private long advancedAtMs;

  /** The policy's last time less the monotonic time of that reading. */
  private long timeOffsetMs = Long.MIN_VALUE / 2;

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
    return !isRetained(idTimeMs)
        || idTimeMs < state.importedWatermarkMs
        || state.getExpiredTimes().contains(idTimeMs);
  }

  /** Returns whether this cluster keeps the outcome of an id, if it has one. */
  public boolean isRetained(long idTimeMs) {
    return idTimeMs >= state.watermarkMs;
  }

  /** Says why an id with {@code idTimeMs} is expired, as the end of a sentence about that time. */
  public String describeExpiry(long idTimeMs) {
    if (state.getExpiredTimes().contains(idTimeMs)) {
      return "had expired under wrong clocks, and is not among the unused_id_times";
    }
    if (isRetained(idTimeMs)) {
      return "had expired in the cluster of an imported export";
    }
    return getMinTimeMs() > 0 && state.watermarkMs > getMinTimeMs() + MAX_READING_AGE_MS
        ? "is below the watermark %s, which is ahead of the nodes' clocks; if those are right, set unused_id_times"
            .formatted(Instant.ofEpochMilli(state.watermarkMs))
        : "is older than outcome_retention";
  }

  /** Returns the cluster's time by the last reading, or a negative number before the first. */
  private long getMinTimeMs() {
    return store.loop().nowMs() + timeOffsetMs;
  }

  /**
   * Raises {@code timeMs} to the last reading, or without one to the oldest sample. An outcome with
   * the returned time keeps its results for the retention.
   */
  public long raiseToReadings(long timeMs) {
    long raisedMs = Math.max(timeMs, getMinTimeMs());
    if (state.samples.isEmpty()) {
      return raisedMs;
    }
    ClockSample oldest = state.samples.getFirst();
    return Math.max(raisedMs, oldest.timeMs + oldest.ageMs + store.loop().nowMs() - advancedAtMs);
  }

  /**
   * Returns the time below which results are expired (R85). Unlike the watermark, it falls below
   * the times of clocks that were behind within the retention.
   */
  long getResultWatermarkMs() {
    if (state.samples.isEmpty()) {
      return state.watermarkMs;
    }
    ClockSample oldest = state.samples.getFirst();
    return Math.min(state.watermarkMs, oldest.timeMs + oldest.ageMs - policy.getRetentionMs());
  }

  public void raiseImportedWatermark(long watermarkMs) {
    if (watermarkMs > state.importedWatermarkMs) {
      save(state.withImportedWatermarkMs(watermarkMs));
    }
  }

  public void addExpiredTimes(TimeRanges times) {
    save(state.addExpiredTimes(times));
  }

  private void advanceIfDue() {
    long intervalMs = Math.min(policy.getRetentionMs() / 60, MAX_ADVANCE_INTERVAL_MS);
    if (store.loop().nowMs() - advancedAtMs >= intervalMs || findNewUnusedTimes().isPresent()) {
      advance();
    }
  }

  private Optional<UnusedTimes> findNewUnusedTimes() {
    return policy.findUnusedTimesAfter(state.getUnusedOrder());
  }

  private void advance() {
    long elapsedMs = store.loop().nowMs() - advancedAtMs;
    advancedAtMs += elapsedMs;
    long timeMs = policy.getTimeMs();
    if (timeMs != 0) {
      timeOffsetMs = timeMs - advancedAtMs;
      // Ids up to the present time have been answered EXPIRED, so they must not run.
      findNewUnusedTimes()
          .ifPresent(unused -> state = state.applyUnusedTimes(unused, timeMs + MAX_READING_AGE_MS));
    }
    long retentionMs = policy.getRetentionMs();

    long limitMs = state.watermarkMs == 0 ? 0 : state.watermarkMs + elapsedMs;
    List<ClockSample> samples = new ArrayList<>();
    for (ClockSample sample : state.samples) {
      long ageMs = sample.ageMs + elapsedMs;
      long sampleTimeMs = timeMs == 0 ? sample.timeMs : Math.min(sample.timeMs, timeMs - ageMs);
      if (ageMs >= retentionMs && timeMs != 0) {
        limitMs = Math.max(limitMs, sampleTimeMs + ageMs - retentionMs);
        samples.clear();
      }
      samples.add(new ClockSample(sampleTimeMs, ageMs));
    }
    if (timeMs != 0
        && (samples.isEmpty() || samples.getLast().ageMs > retentionMs / SAMPLES_PER_RETENTION)) {
      samples.add(new ClockSample(timeMs, 0));
    }

    long watermarkMs = Math.max(state.watermarkMs, Math.min(limitMs, timeMs - retentionMs));
    save(
        new State(
            watermarkMs,
            deleteOutcomesIfDue(watermarkMs),
            state.importedWatermarkMs,
            samples,
            state.lowering));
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
