package io.twofold.coordinator.outcome;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;

/**
 * The replicated expiry watermark (R17).
 *
 * <p>It follows a replicated clock, which moves toward the cluster's wall clock but never backward,
 * and at most twice as fast as monotonic time, so that a wrong wall clock cannot make it jump.
 *
 * <p>A wrong first value would therefore last. So the replicated clock starts only when the time in
 * a transaction id agrees with the wall clock. Until then nothing is deleted, and the watermark
 * rises no further than the ids that were answered EXPIRED.
 */
public final class Retention {
  private static final byte[] KEY = {CoordinatorKeys.RETENTION};
  private static final int MAX_CLOCK_SPEED = 2;
  private static final long NOT_STARTED = 0;
  private static final long MIN_ADVANCE_INTERVAL_MS = 100;
  private static final long MAX_ADVANCE_INTERVAL_MS = 10_000;
  private static final long MAX_DELETE_INTERVAL_MS = 3_600_000;

  /**
   * The stored record.
   *
   * @param clockMs the replicated clock, or 0 until it starts
   * @param watermarkMs ids with a lower time are expired
   * @param importedWatermarkMs ids with a lower time had expired in the cluster of an imported
   *     export, so they never run here. Those with an outcome keep it. 0 without such an import.
   */
  public record State(long clockMs, long watermarkMs, long deletedBelowMs, long importedWatermarkMs)
      implements Message {
    /** Ends before {@code importedWatermarkMs}, and is written while that is 0. */
    private static final int MIN_FORMAT_VERSION = 1;

    private static final int FORMAT_VERSION = 2;

    public static State decode(byte[] value) {
      ByteReader reader = new ByteReader(value);
      int version = reader.readByte();
      if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
        throw new DecodingException(
            "coordinator shard has format version %d, expected %d to %d"
                .formatted(version, MIN_FORMAT_VERSION, FORMAT_VERSION));
      }
      return new State(
          reader.readLong(),
          reader.readLong(),
          reader.readLong(),
          version == FORMAT_VERSION ? reader.readLong() : 0);
    }

    public State withImportedWatermarkMs(long timeMs) {
      return new State(clockMs, watermarkMs, deletedBelowMs, timeMs);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeByte(importedWatermarkMs == 0 ? MIN_FORMAT_VERSION : FORMAT_VERSION)
          .writeLong(clockMs)
          .writeLong(watermarkMs)
          .writeLong(deletedBelowMs);
      if (importedWatermarkMs != 0) {
        writer.writeLong(importedWatermarkMs);
      }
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
  private State state = new State(NOT_STARTED, 0, 0, 0);
  private long advancedAtMs;

  /** Until the clock starts, the lowest id time that is accepted. It is not replicated. */
  private long provisionalWatermarkMs;

  public Retention(ReplicatedStore store, Policy policy) {
    this.store = store;
    this.policy = policy;
  }

  public void load(Runnable onLoaded) {
    store.get(
        KEY,
        value -> {
          if (value == null) {
            save(state);
          } else {
            state = State.decode(value);
          }
          advancedAtMs = store.loop().nowMs();
          advanceRepeatedly();
          onLoaded.run();
        });
  }

  /** Returns whether an id is too old to run. That is a fact once {@link #expire} is durable. */
  public boolean isExpired(long idTimeMs) {
    return !isRetained(idTimeMs) || idTimeMs < state.importedWatermarkMs;
  }

  /** Returns whether this cluster keeps the outcome of an id, if it has one. */
  public boolean isRetained(long idTimeMs) {
    return idTimeMs >= state.watermarkMs && idTimeMs >= provisionalWatermarkMs;
  }

  /** Raises the watermark past an id that only the provisional watermark has expired. */
  public void expire(long idTimeMs) {
    if (idTimeMs >= state.watermarkMs && !isRetained(idTimeMs)) {
      save(new State(state.clockMs, idTimeMs + 1, state.deletedBelowMs, state.importedWatermarkMs));
    }
  }

  public void raiseImportedWatermark(long watermarkMs) {
    if (watermarkMs > state.importedWatermarkMs) {
      save(state.withImportedWatermarkMs(watermarkMs));
    }
  }

  /** Expires no id yet, since the caller may have checked other ids that it is about to log. */
  public void onOutcomeLogged(long idTimeMs) {
    if (state.clockMs == NOT_STARTED && idTimeMs != CoordinatorKeys.NO_TIME) {
      store.loop().runAtIterationEnd(() -> startClock(idTimeMs));
    }
  }

  /** Starts the replicated clock, if the id is the first to agree with the wall clock. */
  private void startClock(long idTimeMs) {
    if (state.clockMs == NOT_STARTED) {
      long wallClockMs = policy.getTimeMs();
      if (Math.abs(idTimeMs - wallClockMs) <= policy.getRetentionMs() / 2) {
        provisionalWatermarkMs = 0;
        advancedAtMs = store.loop().nowMs();
        setClock(wallClockMs);
      }
    }
  }

  private void advanceRepeatedly() {
    advance();
    long intervalMs =
        state.clockMs == NOT_STARTED
            ? MIN_ADVANCE_INTERVAL_MS
            : Math.clamp(
                policy.getRetentionMs() / 60, MIN_ADVANCE_INTERVAL_MS, MAX_ADVANCE_INTERVAL_MS);
    store.loop().schedule(intervalMs, this::advanceRepeatedly);
  }

  private void advance() {
    long elapsedMs = store.loop().nowMs() - advancedAtMs;
    advancedAtMs += elapsedMs;
    if (state.clockMs == NOT_STARTED) {
      provisionalWatermarkMs = policy.getTimeMs() - policy.getRetentionMs();
    } else {
      setClock(
          Math.clamp(
              policy.getTimeMs(), state.clockMs, state.clockMs + MAX_CLOCK_SPEED * elapsedMs));
    }
  }

  private void setClock(long clockMs) {
    long watermarkMs = Math.max(state.watermarkMs, clockMs - policy.getRetentionMs());
    long deletedBelowMs = state.deletedBelowMs == 0 ? watermarkMs : state.deletedBelowMs;
    if (watermarkMs - deletedBelowMs
        > Math.min(policy.getRetentionMs() / 2, MAX_DELETE_INTERVAL_MS)) {
      store.deleteRange(
          CoordinatorKeys.encodeTimePrefix(0), CoordinatorKeys.encodeTimePrefix(watermarkMs));
      deletedBelowMs = watermarkMs;
    }
    save(new State(clockMs, watermarkMs, deletedBelowMs, state.importedWatermarkMs));
  }

  private void save(State newState) {
    state = newState;
    store.put(KEY, state.toBytes());
  }
}
