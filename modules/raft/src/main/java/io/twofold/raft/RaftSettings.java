package io.twofold.raft;

import io.twofold.runtime.Setting;
import java.util.List;

/** The settings of Raft. */
public final class RaftSettings {
  public static final Setting<Long> HEARTBEAT_INTERVAL =
      Setting.addMaximum(
          "10s",
          Setting.addMinimum(
              "5ms",
              Setting.ofDuration(
                  "heartbeat_interval",
                  "50ms",
                  "Time between a leader's heartbeats to a follower.")));
  public static final Setting<Long> ELECTION_TIMEOUT =
      Setting.addMaximum(
          "10m",
          Setting.addMinimum(
              "100ms",
              Setting.ofDuration(
                  "election_timeout",
                  "300ms",
                  "Shortest silence of a leader that starts an election; the longest is 5/3 of it. Keep it"
                      + " above four heartbeat intervals and two round trips.")));

  /** The value of {@code catch_up_rate: auto}. */
  static final long AUTOMATIC_RATE = 0;

  public static final Setting<Long> CATCH_UP_RATE =
      addAutomaticDefault(
          Setting.addMaximum(
              "1024GiB",
              Setting.addMinimum(
                  "4KiB",
                  Setting.ofSize(
                      "catch_up_rate",
                      "64MiB",
                      "Bytes per second that a node sends to all lagging replicas together, on top of twice"
                          + " the rate at which their logs grow."))));

  public static final List<Setting<?>> ALL =
      List.of(HEARTBEAT_INTERVAL, ELECTION_TIMEOUT, CATCH_UP_RATE);

  private RaftSettings() {}

  private static Setting<Long> addAutomaticDefault(Setting<Long> rate) {
    return new Setting<>(
        rate.key(),
        "auto",
        rate.description()
            + " With auto, log entries get 64MiB, and snapshots what the disks and the network can spare.",
        text -> text.equals("auto") ? AUTOMATIC_RATE : rate.parser().apply(text));
  }
}
