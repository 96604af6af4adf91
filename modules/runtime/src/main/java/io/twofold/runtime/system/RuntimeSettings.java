package io.twofold.runtime.system;

import io.twofold.runtime.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongUnaryOperator;

/** The settings of the production runtime. */
public final class RuntimeSettings {
  /** Whether a node's ports use TLS, with certificates between nodes and tokens for clients. */
  public enum Security {
    AUTO,
    TLS,
    NONE
  }

  public static final Setting<Security> SECURITY =
      Setting.ofEnum(
          "security",
          Security.AUTO,
          "tls, none, or auto: tls unless every address of the cluster is a loopback address.");

  public static final Setting<Integer> BATCH_INTERVAL_US =
      Setting.addMaximum(
          "20000",
          Setting.ofCount(
              "batch_interval_us",
              2_000,
              "Microseconds for which a fully loaded event loop collects work. It waits less at less load."));
  public static final Setting<Integer> NETWORK_INTERVAL_US =
      Setting.addMaximum(
          "20000",
          Setting.ofCount(
              "network_interval_us",
              800,
              "Microseconds for which a busy network thread collects messages. An idle one never waits."));
  public static final Setting<OptionalInt> FRAMES_PER_SECOND =
      new Setting<>(
          "frames_per_second",
          "auto",
          "Frames that a node sends to all peers together, or auto for 600 for each core, and 32000 on loopback. Beyond this rate, frames grow instead. Must be at least 100.",
          RuntimeSettings::parseFrameRate);
  public static final Setting<Path> SYNC_MARKER_DIRECTORY =
      new Setting<>(
          "witness_directory",
          "/dev/shm",
          "A directory in memory, for the proof that a restarted node's disk is intact. If it is"
              + " absent or on a disk, a restarted node must hear from all other replicas.",
          Path::of);

  /** Maps the heap size to the budget, both in bytes. */
  public static final Setting<LongUnaryOperator> BUFFER_BUDGET =
      new Setting<>(
          "buffer_budget",
          "auto",
          "Memory for each of a node's requests, open transactions and unsent replies: at least 96MiB, or auto for an eighth of the heap and at least 128MiB. Together they must also fit the heap.",
          RuntimeSettings::parseBufferBudget);

  public static final List<Setting<?>> ALL =
      List.of(
          SECURITY,
          BATCH_INTERVAL_US,
          NETWORK_INTERVAL_US,
          FRAMES_PER_SECOND,
          SYNC_MARKER_DIRECTORY,
          BUFFER_BUDGET);

  /** The largest request or result must fit the half that large buffers may use. */
  private static final long MIN_BUFFER_BUDGET_BYTES = 96 << 20;

  /** The commands of the largest request, and its rows at twice their length, fit 90% of this. */
  private static final long MIN_AUTO_BUFFER_BUDGET_BYTES = 128 << 20;

  /** At lower rates, heartbeats wait for a frame until their links count as cut. */
  private static final int MIN_FRAMES_PER_SECOND = 100;

  private RuntimeSettings() {}

  private static OptionalInt parseFrameRate(String text) {
    if (text.equals("auto")) {
      return OptionalInt.empty();
    }
    int framesPerSecond = Setting.parseCount(text);
    if (framesPerSecond < MIN_FRAMES_PER_SECOND) {
      throw new IllegalArgumentException("expected auto or at least " + MIN_FRAMES_PER_SECOND);
    }
    return OptionalInt.of(framesPerSecond);
  }

  private static LongUnaryOperator parseBufferBudget(String text) {
    if (text.equals("auto")) {
      return heapBytes -> Math.max(MIN_AUTO_BUFFER_BUDGET_BYTES, heapBytes / 8);
    }
    long byteCount = Setting.parseSize(text);
    if (byteCount < MIN_BUFFER_BUDGET_BYTES) {
      throw new IllegalArgumentException("expected auto or at least 96MiB");
    }
    return _ -> byteCount;
  }
}
