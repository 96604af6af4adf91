package io.twofold.coordinator;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of coordinator shards. */
public final class CoordinatorSettings {
  public static final Setting<Long> OUTCOME_RETENTION =
      Setting.ofDuration(
          "outcome_retention",
          "35d",
          "How long after the time in a transaction id its outcome is remembered.");
  public static final Setting<Long> FEED_RETENTION =
      Setting.ofDuration("feed_retention", "24h", "How long the change feed keeps a transaction.");

  public static final Setting<Integer> ADMISSION_WINDOW =
      Setting.ofCount(
          "admission_window",
          1_536,
          "Credits with which a coordinator shard starts, for the row shards and again for the document shards. They then follow each shard's rate.");
  public static final Setting<Integer> MAX_QUEUED_REQUESTS =
      Setting.addMinimum(
          "1",
          Setting.ofCount(
              "max_queued_requests",
              4_096,
              "Requests that may wait to start on a coordinator node before it refuses new transactions. HTTP batches may fill six times as many."));

  public static final Setting<Integer> MAX_TICK_MS =
      Setting.addMaximum(
          "64",
          Setting.ofCount(
              "max_tick_ms",
              10,
              "The longest period at which a busy node and its clients start one-shot transactions together, which saves CPU time. Below 2, none waits."));

  public static final List<Setting<?>> ALL =
      List.of(
          MAX_QUEUED_REQUESTS, MAX_TICK_MS, OUTCOME_RETENTION, FEED_RETENTION, ADMISSION_WINDOW);

  private CoordinatorSettings() {}
}
