package io.twofold.topology.metadata;

import io.twofold.model.ErrorCode;
import io.twofold.model.TimeRange;
import io.twofold.model.TwofoldException;
import io.twofold.replication.FeatureGate;
import io.twofold.runtime.Feature;
import java.time.Instant;

/**
 * The operator's statement that no transaction id has had a time in a range. Each coordinator shard
 * whose watermark is in the future then lets those times run again (R17).
 */
public final class UnusedIdTimes {
  public static final String KEY = "unused_id_times";

  private static final String ORDER_KEY = KEY + "_order";
  private static final long MAX_START_OFFSET_MS = 600_000;

  private UnusedIdTimes() {}

  /** Returns the latest statement, or an empty range. */
  public static TimeRange getRange(ClusterMetadata metadata) {
    String value = metadata.state().settings().overrides().get(KEY);
    return value == null ? TimeRange.EMPTY : TimeRange.parse(value);
  }

  /**
   * Returns whether the statement {@code order} follows {@code appliedOrder}. That may be one of a
   * cluster that this one was restored from.
   */
  public static boolean isLater(long order, long appliedOrder) {
    return order != 0
        && (order >> Integer.SIZE != appliedOrder >> Integer.SIZE || order > appliedOrder);
  }

  /** Returns a hash of the founding id above the count of statements, or 0 without any. */
  public static long getOrder(ClusterMetadata metadata) {
    return Long.parseLong(metadata.state().settings().overrides().getOrDefault(ORDER_KEY, "0"));
  }

  /** Records {@code value}, or throws an INVALID {@link TwofoldException}. */
  public static ClusterMetadata applyChange(
      ClusterMetadata metadata, String value, long clusterTimeMs) {
    FeatureGate.requireEnabled(Feature.UNUSED_ID_TIMES, metadata.state().clusterVersion());
    TimeRange range;
    try {
      range = TimeRange.parse(value);
    } catch (IllegalArgumentException e) {
      throw createError(value, String.valueOf(e.getMessage()));
    }
    if (range.fromMs() < clusterTimeMs - MAX_START_OFFSET_MS
        || range.fromMs() > clusterTimeMs + MAX_START_OFFSET_MS) {
      throw createError(
          value,
          "it must start within 10 minutes of the nodes' clocks, which show "
              + Instant.ofEpochMilli(clusterTimeMs));
    }
    if (range.equals(getRange(metadata))) {
      return metadata;
    }
    long order =
        1
            + (getOrder(metadata) == 0
                ? (long) metadata.state().foundingId().hashCode() << Integer.SIZE
                : getOrder(metadata));
    return metadata.withState(
        metadata
            .state()
            .withSetting(KEY, range.toString())
            .withSetting(ORDER_KEY, Long.toString(order)));
  }

  private static TwofoldException createError(String value, String problem) {
    return TwofoldException.invalid(
        ErrorCode.MALFORMED, "%s is '%s': %s".formatted(KEY, value, problem));
  }
}
