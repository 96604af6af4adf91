package io.twofold.bench.load;

import io.twofold.model.Reply;
import io.twofold.model.TransactionError;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * The results of one {@link Phase}. A transaction belongs to the measured window, and to a second
 * of it, by its scheduled time. Only the commit rate goes by the time of the reply, so that a
 * backlog which drains after the window does not count as throughput. Any thread may record; the
 * statistics are for reading once the phase has ended.
 */
public final class Measurement {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final long windowStartNanos;
  private final long windowNanos;
  private final LatencyStatistics checkIns = new LatencyStatistics();
  private final List<LatencyStatistics> checkInsByDepot;
  private final List<LatencyStatistics> checkInsBySecond = new ArrayList<>();
  private final Map<String, LatencyStatistics> othersByKind = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> failuresByCause = new ConcurrentHashMap<>();
  private final LongAdder inFlightCount = new LongAdder();
  private final List<SampleBuffer> buffers = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // Each measurement has buffers of its own.
  private final ThreadLocal<SampleBuffer> threadBuffer =
      ThreadLocal.withInitial(this::createBuffer);

  private final CheckInListener listener;
  private LatencyStatistics progress = new LatencyStatistics();
  private long commitsInWindow;

  /** Observes every check-in of the window, on any thread and up to a second late. */
  public interface CheckInListener {
    CheckInListener NONE = (_, _, _, _) -> {};

    void onCheckIn(int depot, long scheduledNanos, long latencyNanos, Outcome outcome);
  }

  Measurement(long windowStartNanos, int seconds, int depotCount, CheckInListener listener) {
    this.windowStartNanos = windowStartNanos;
    this.windowNanos = seconds * NANOS_PER_SECOND;
    this.listener = listener;
    checkInsByDepot = Stream.generate(LatencyStatistics::new).limit(depotCount).toList();
  }

  Arrival createArrival(long scheduledNanos) {
    inFlightCount.increment();
    return new Arrival(this, scheduledNanos);
  }

  /** Records the final reply of one of the workload's main transactions. */
  public void recordCheckIn(long scheduledNanos, int depot, Reply reply) {
    long latencyNanos = System.nanoTime() - scheduledNanos;
    threadBuffer
        .get()
        .add(depot, scheduledNanos, latencyNanos, classify(reply, scheduledNanos, latencyNanos));
    inFlightCount.decrement();
  }

  /** Brings the statistics up to date with every reply so far. */
  synchronized void flush() {
    buffers.forEach(buffer -> buffer.drainTo(this::recordSample));
  }

  private SampleBuffer createBuffer() {
    SampleBuffer buffer = new SampleBuffer();
    buffers.add(buffer);
    return buffer;
  }

  private void recordSample(int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
    progress.recordWithoutLock(outcome, latencyNanos);
    if (outcome == Outcome.COMMITTED && isInWindow(scheduledNanos + latencyNanos)) {
      commitsInWindow++;
    }
    if (isInWindow(scheduledNanos)) {
      checkIns.recordWithoutLock(outcome, latencyNanos);
      checkInsByDepot.get(depot).recordWithoutLock(outcome, latencyNanos);
      getCheckInsOfSecond(getSecond(scheduledNanos)).recordWithoutLock(outcome, latencyNanos);
      listener.onCheckIn(depot, scheduledNanos, latencyNanos, outcome);
    }
  }

  void recordOther(long scheduledNanos, String kind, Reply reply) {
    long latencyNanos = System.nanoTime() - scheduledNanos;
    if (isInWindow(scheduledNanos)) {
      othersByKind
          .computeIfAbsent(kind, _ -> new LatencyStatistics())
          .record(classify(reply, scheduledNanos, latencyNanos), latencyNanos);
    }
    inFlightCount.decrement();
  }

  /** Counts an arrival that was not sent as a failed check-in. */
  synchronized void recordDropped(long scheduledNanos) {
    progress.recordWithoutLock(Outcome.FAILED, 0);
    if (isInWindow(scheduledNanos)) {
      checkIns.recordWithoutLock(Outcome.FAILED, 0);
      getCheckInsOfSecond(getSecond(scheduledNanos)).recordWithoutLock(Outcome.FAILED, 0);
      countFailure("GENERATOR_BACKLOG");
    }
  }

  private Outcome classify(Reply reply, long scheduledNanos, long latencyNanos) {
    Outcome outcome =
        latencyNanos > Arrival.TIMEOUT_MS * 1_000_000L ? Outcome.FAILED : Outcome.of(reply);
    if (outcome == Outcome.FAILED && isInWindow(scheduledNanos)) {
      TransactionError error = reply.error();
      countFailure(error == null ? "LATE_COMMIT" : error.code().name());
    }
    return outcome;
  }

  private void countFailure(String cause) {
    failuresByCause.computeIfAbsent(cause, _ -> new LongAdder()).increment();
  }

  private int getSecond(long timeNanos) {
    return (int) ((timeNanos - windowStartNanos) / NANOS_PER_SECOND);
  }

  private boolean isInWindow(long timeNanos) {
    return timeNanos - windowStartNanos >= 0 && timeNanos - windowStartNanos < windowNanos;
  }

  /** Returns the check-ins that completed since the previous call. */
  synchronized LatencyStatistics takeProgress() {
    flush();
    LatencyStatistics previous = progress;
    progress = new LatencyStatistics();
    return previous;
  }

  long getInFlightCount() {
    return inFlightCount.sum();
  }

  public double getCommittedPerSecond() {
    return (double) commitsInWindow * NANOS_PER_SECOND / windowNanos;
  }

  public LatencyStatistics getCheckIns() {
    return checkIns;
  }

  public LatencyStatistics getCheckInsOfSecond(int second) {
    while (checkInsBySecond.size() <= second) {
      checkInsBySecond.add(new LatencyStatistics());
    }
    return checkInsBySecond.get(second);
  }

  public double getWorstDepotP99Ms() {
    return checkInsByDepot.stream().mapToDouble(depot -> depot.getPercentileMs(99)).max().orElse(0);
  }

  public Map<String, LatencyStatistics> getOthersByKind() {
    return new TreeMap<>(othersByKind);
  }

  public Map<String, Long> getFailuresByCause() {
    Map<String, Long> counts = new TreeMap<>();
    failuresByCause.forEach((cause, count) -> counts.put(cause, count.sum()));
    return counts;
  }
}
