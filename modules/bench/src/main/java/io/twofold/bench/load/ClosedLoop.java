package io.twofold.bench.load;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Keeps a fixed number of transactions in flight, so that batch sizes do not follow the speed. */
public final class ClosedLoop {
  private static final long TICK_NANOS = 1_000_000;

  private final List<Traffic> traffic;
  private final int inFlightCount;
  private final SplittableRandom random;
  private final Measurement measurement;

  public ClosedLoop(List<Traffic> traffic, int inFlightCount, int depotCount, long seed) {
    this.traffic = traffic;
    this.inFlightCount = inFlightCount;
    random = new SplittableRandom(seed);
    measurement =
        new Measurement(
            System.nanoTime(), Integer.MAX_VALUE, depotCount, Measurement.CheckInListener.NONE);
  }

  /** Sends the traffic that goes with {@code checkInCount} check-ins, and leaves some in flight. */
  public void sendCheckIns(long checkInCount) {
    double totalRate = traffic.stream().mapToDouble(Traffic::relativeRate).sum();
    for (long remaining = Math.round(checkInCount * totalRate); remaining > 0; ) {
      long count = Math.min(remaining, inFlightCount - measurement.getInFlightCount());
      long nowNanos = System.nanoTime();
      for (; count > 0; count--, remaining--) {
        LoadGenerator.chooseTraffic(traffic, random.nextDouble(totalRate))
            .sender()
            .send(measurement.createArrival(nowNanos), random);
      }
      LockSupport.parkNanos(TICK_NANOS);
    }
    measurement.flush();
  }

  /** Waits for every reply, and returns the results of all transactions so far. */
  public Measurement finish() {
    LoadGenerator.awaitReplies(measurement);
    measurement.flush();
    return measurement;
  }
}
