package io.twofold.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.DecodingException;
import java.util.ArrayDeque;

/**
 * Limits the unacknowledged {@link Fragments} of one connection. The buffers of its sockets hold
 * many MiB, which on a slow link would delay the heartbeats of all shards past the election
 * timeout.
 *
 * <p>The limit is what the link delivers in its shortest round trip plus two sampling intervals, so
 * other messages wait for about two such intervals at any bandwidth. A peer that is busy, and not
 * behind a slow link, reads a whole window at once, which nearly doubles the limit.
 *
 * <p>Doubling takes too long on a link with a long round trip. So the limit also rises to what the
 * spacing of the last few frames predicts, but only up to a limit that the link has sustained
 * before.
 *
 * <p>Each frame with fragments is acknowledged by a frame whose body, shorter than any run, is the
 * receiver's clock (8 bytes). Rates are measured by that clock, because acknowledgements that wait
 * behind data in the opposite direction arrive in bursts.
 */
final class FragmentWindow {
  static final int MIN_BYTES = 16 << 10;
  private static final int MAX_BYTES = 4 << 20;
  private static final int MIN_FRAME_BYTES = MIN_BYTES / 4;
  private static final long SAMPLING_INTERVAL_NS = MILLISECONDS.toNanos(12);

  /** A limit that no acknowledgements have confirmed for this long may predate a slower link. */
  private static final long LIMIT_LIFETIME_NS = MILLISECONDS.toNanos(500);

  /** A link of 5 Mbit/s delivers this much in a millisecond. */
  private static final int MIN_BYTES_PER_MS = 625;

  private static final long BURST_INTERVAL_NS = MILLISECONDS.toNanos(1);

  /** A predicted limit is sent at once, so it must drain within this time. */
  private static final long MAX_BURST_DELAY_NS = MILLISECONDS.toNanos(40);

  /** A token bucket passes a burst at line rate, so only a sustained rate justifies more. */
  private static final int INITIAL_BURST_LIMIT_BYTES = 64 << 10;

  /** Each delayed byte lowers {@link #burstLimitBytes} by this many. */
  private static final int BURST_LIMIT_DECAY_FACTOR = 4;

  /** The time constant of the unfragmented traffic's rate. It outlasts a collector pause. */
  private static final double TRAFFIC_DECAY_NS = MILLISECONDS.toNanos(250);

  /** The unfragmented traffic of this long a pause may follow it at once, in fragments. */
  private static final long COVERED_PAUSE_NS = 4 * SAMPLING_INTERVAL_NS;

  private record Sample(long timeNs, int byteCount) {}

  /** Whether the receiver's {@link FragmentAssembler} waits for memory. */
  boolean areLargeMessagesPaused;

  private final ArrayDeque<Sample> unacknowledgedFrames = new ArrayDeque<>();
  private final SlidingSum intervalBytes = new SlidingSum();
  private final SlidingSum roundTripBytes = new SlidingSum();
  private final SlidingSum burstBytes = new SlidingSum();

  /** The largest limit that the rate within {@link #BURST_INTERVAL_NS} can justify. */
  private long burstLimitBytes = INITIAL_BURST_LIMIT_BYTES;

  private double unfragmentedBytesPerNs;
  private long unfragmentedTimeNs;

  private int unacknowledgedBytes;
  private int limitBytes = MIN_BYTES;
  private int frameBytes = MIN_FRAME_BYTES;
  private long limitTimeNs;
  private long minRoundTripNs = Long.MAX_VALUE;

  /** The bytes of the recent samples. */
  private static final class SlidingSum {
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long byteCount;
    private long lastRemovedTimeNs = Long.MIN_VALUE;

    /**
     * Returns the sum over the {@code durationNs} that end with {@code sample}. The bytes of the
     * oldest sample count as spread over the time since its predecessor.
     */
    long addSample(Sample sample, long durationNs) {
      samples.add(sample);
      byteCount += sample.byteCount;
      long startNs = sample.timeNs - durationNs;
      while (samples.getFirst().timeNs < startNs) {
        lastRemovedTimeNs = samples.getFirst().timeNs;
        byteCount -= samples.removeFirst().byteCount;
      }
      Sample oldest = samples.getFirst();
      double includedShare =
          (oldest.timeNs - startNs) / ((double) oldest.timeNs - lastRemovedTimeNs);
      return byteCount - (long) (oldest.byteCount * (1 - includedShare));
    }
  }

  /** Returns the frame that acknowledges a frame with fragments. */
  static ByteBuf createAcknowledgement(long nowNs) {
    return Frames.begin(Long.BYTES).writeLong(nowNs);
  }

  static boolean isAcknowledgement(ByteReader frameBody) {
    return frameBody.remaining() == Long.BYTES;
  }

  boolean isOpen() {
    return unacknowledgedBytes < Math.max(limitBytes, getMinLimitBytes());
  }

  /**
   * Counts the runs of a frame that bypass the window; {@code byteCount} may be 0. The window is as
   * large as that traffic, which would otherwise queue behind each of its rare larger runs, and
   * after each pause of a loop, when all of its runs are large.
   */
  void onUnfragmentedRunsSent(int byteCount, long nowNs) {
    double retainedShare = Math.exp((unfragmentedTimeNs - nowNs) / TRAFFIC_DECAY_NS);
    unfragmentedBytesPerNs = unfragmentedBytesPerNs * retainedShare + byteCount / TRAFFIC_DECAY_NS;
    unfragmentedTimeNs = nowNs;
  }

  /** Returns about how many bytes of fragments the next frame may have. */
  int getFrameBytes(long nowNs) {
    if (unacknowledgedBytes == 0 && isLimitExpired(nowNs)) {
      limitBytes = MIN_BYTES;
      frameBytes = MIN_FRAME_BYTES;
    }
    return Math.clamp(
        estimateUnfragmentedBytes(SAMPLING_INTERVAL_NS / 2), frameBytes, Fragments.FRAGMENT_BYTES);
  }

  /** Counts a frame with fragment runs of {@code byteCount} bytes. */
  void onFrameSent(int byteCount, long nowNs) {
    unacknowledgedFrames.add(new Sample(nowNs, byteCount));
    unacknowledgedBytes += byteCount;
  }

  void onAcknowledgement(long peerTimeNs, long nowNs) {
    Sample sent = unacknowledgedFrames.poll();
    if (sent == null) {
      throw new DecodingException("an acknowledgement matches no frame");
    }
    unacknowledgedBytes -= sent.byteCount;
    long roundTripNs = nowNs - sent.timeNs;
    minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
    Sample sample = new Sample(peerTimeNs, sent.byteCount);
    long bytesPerInterval = intervalBytes.addSample(sample, SAMPLING_INTERVAL_NS);
    long targetBytes =
        bytesPerInterval + roundTripBytes.addSample(sample, minRoundTripNs + SAMPLING_INTERVAL_NS);
    if (roundTripNs > minRoundTripNs + SAMPLING_INTERVAL_NS) {
      burstLimitBytes -= (long) BURST_LIMIT_DECAY_FACTOR * sent.byteCount;
    }
    burstLimitBytes = Math.max(burstLimitBytes, targetBytes);
    targetBytes = Math.clamp(predictLimitBytes(sample), targetBytes, burstLimitBytes);
    // Without a delay, a low rate shows only that there was little to send.
    boolean isDelayed = roundTripNs > minRoundTripNs + 2 * SAMPLING_INTERVAL_NS;
    if (targetBytes >= limitBytes || isDelayed || isLimitExpired(nowNs)) {
      limitBytes = Math.clamp(targetBytes, MIN_BYTES, MAX_BYTES);
      frameBytes = Math.clamp(bytesPerInterval / 4, MIN_FRAME_BYTES, Fragments.FRAGMENT_BYTES);
      limitTimeNs = nowNs;
    }
  }

  /** Extrapolates the last burst, without the two frames that arrive together on any link. */
  private long predictLimitBytes(Sample acknowledged) {
    long byteCount = burstBytes.addSample(acknowledged, BURST_INTERVAL_NS) - 2 * MIN_FRAME_BYTES;
    return byteCount * Math.min(minRoundTripNs, MAX_BURST_DELAY_NS) / BURST_INTERVAL_NS;
  }

  private long getMinLimitBytes() {
    return Math.min(
        MAX_BYTES,
        Math.max(
            estimateUnfragmentedBytes(getMinRoundTripNs() + COVERED_PAUSE_NS),
            MIN_BYTES_PER_MS * NANOSECONDS.toMillis(getMinRoundTripNs())));
  }

  private long estimateUnfragmentedBytes(long durationNs) {
    return (long) (unfragmentedBytesPerNs * durationNs);
  }

  /** Returns 0 before the first acknowledgement. */
  private long getMinRoundTripNs() {
    return minRoundTripNs == Long.MAX_VALUE ? 0 : minRoundTripNs;
  }

  private boolean isLimitExpired(long nowNs) {
    return nowNs - limitTimeNs > LIMIT_LIFETIME_NS;
  }
}
