package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import org.jspecify.annotations.Nullable;

/** The sampled calls that one step of an attempt runs, as a linked list. */
record TracedCalls(Call call, @Nullable TracedCalls next) {
  /** Returns {@code calls}, with {@code call} added if it is sampled. */
  static @Nullable TracedCalls addIfSampled(@Nullable Call call, @Nullable TracedCalls calls) {
    return call == null || call.getTrace() == null ? calls : new TracedCalls(call, calls);
  }

  void recordAdmission(ShardId coordinator, long nowMs) {
    for (TracedCalls entry = this; entry != null; entry = entry.next) {
      requireNonNull(entry.call.getTrace())
          .recordStage("admission", coordinator, nowMs - entry.call.getArrivalTimeMs());
    }
  }

  void recordResponse(ShardId participant, boolean isVote, long durationMs) {
    String store = participant.role() == Role.ROW ? "row" : "document";
    recordStage(store + (isVote ? "_vote" : "_execute"), participant, durationMs);
  }

  void recordStage(String name, ShardId shard, long durationMs) {
    for (TracedCalls entry = this; entry != null; entry = entry.next) {
      requireNonNull(entry.call.getTrace()).recordStage(name, shard, durationMs);
    }
  }
}
