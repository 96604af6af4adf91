package io.twofold.coordinator.gateway;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.api.TickSchedule;
import io.twofold.api.wire.RequestView;
import io.twofold.coordinator.gateway.DeferralQueue.Waiter;
import io.twofold.model.ErrorCode;
import io.twofold.model.Priority;
import io.twofold.model.TransactionError;
import io.twofold.model.TransactionIds;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Gives bulk and background transactions only the capacity that ordinary ones leave (R240).
 * Thread-safe.
 *
 * <p>A <em>bulk</em> transaction has the normal priority, and is large or has an old id. Both
 * classes wait here unbound, and so without locks, while their operations in flight fill a window.
 * Each window follows the latency of the ordinary transactions, which never wait here.
 */
final class PriorityGate {
  static final TransactionError REFUSAL =
      new TransactionError(
          ErrorCode.OVERLOADED,
          "the cluster has no spare capacity for this large, old or background transaction");

  private static final InternalLimit MIN_BULK_WEIGHT = new InternalLimit("bulk_weight", 128, 3);
  private static final InternalLimit MIN_BULK_WINDOW = new InternalLimit("bulk_window", 256, 4);
  private static final InternalLimit MIN_BACKGROUND_WINDOW =
      new InternalLimit("background_window", 64, 2);
  private static final InternalLimit MAX_WAITING_CALLS =
      new InternalLimit("deferred_call_count", 8_192, 1);

  private static final int BYTES_PER_WEIGHT = 1 << 10;
  private static final long MIN_BULK_ID_AGE_MS = 120_000;
  private static final double BULK_LATENCY_FACTOR = 2.5;
  private static final double BACKGROUND_LATENCY_FACTOR = 1.4;

  /** One call in each millisecond, and one in so many of a batch, is timed or found to be old. */
  private static final int SAMPLE_INTERVAL = 64;

  /** After a sample with an old id, every id's time is read for this long. */
  private static final int ID_CHECK_DURATION_MS = 10_000;

  /** All gateways use their smallest windows at once, which shows them the base latency. */
  private static final int PROBE_INTERVAL_MS = 15_000;

  private static final int PROBE_DURATION_MS = 600;
  private static final int POLL_INTERVAL_MS = 50;
  private static final int MAX_CALLS_PER_DRAIN = 256;

  /** Continues the calls that leave the gate. */
  interface Receiver {
    void startAll(List<ClientCall> calls);

    void refuse(ClientCall call, TransactionError error);
  }

  private final EventLoop loop;
  private final Executor worker;
  private final Receiver receiver;
  private final TickGate ticks;
  private final int minBulkWeight;

  private volatile long lastSampleMs = Long.MIN_VALUE;
  private volatile long idCheckEndMs = Long.MIN_VALUE;

  // The remaining fields are guarded by this.
  private final OrdinaryLatency ordinary;
  private final DeferralQueue bulk;
  private final DeferralQueue background;
  private boolean isDrainScheduled;
  private boolean isPolling;

  /** {@code worker} binds the calls that have waited. */
  PriorityGate(
      EventLoop loop, Executor worker, TickGate ticks, MeterRegistry meters, Receiver receiver) {
    this.ticks = ticks;
    this.loop = loop;
    this.worker = worker;
    this.receiver = receiver;
    this.minBulkWeight = loop.getLimit(MIN_BULK_WEIGHT);
    this.ordinary = new OrdinaryLatency(loop.readClockMs());
    int maxCallCount = loop.getLimit(MAX_WAITING_CALLS);
    this.bulk =
        new DeferralQueue(BULK_LATENCY_FACTOR, loop.getLimit(MIN_BULK_WINDOW), maxCallCount);
    this.background =
        new DeferralQueue(
            BACKGROUND_LATENCY_FACTOR, loop.getLimit(MIN_BACKGROUND_WINDOW), maxCallCount);
    registerGauge(meters, "bulk", bulk);
    registerGauge(meters, "background", background);
  }

  private void registerGauge(MeterRegistry meters, String className, DeferralQueue queue) {
    Gauge.builder("twofold.deferred.transactions", () -> countWaiters(queue))
        .tag("class", className)
        .register(meters);
  }

  private synchronized int countWaiters(DeferralQueue queue) {
    return queue.size();
  }

  /** Returns true if a client's {@code call} starts now. Otherwise the receiver gets it. */
  boolean tryPass(ClientCall call, RequestView request, int batchIndex, long nowMs) {
    boolean isOneShot = request.kind() == RequestView.Kind.TRANSACT;
    int weight =
        Math.max(1, request.getOperationCount()) + request.getByteCount() / BYTES_PER_WEIGHT;
    if (call.isBackground() || request.priority() == Priority.BACKGROUND) {
      // Later steps hold locks, and so never wait.
      return !(isOneShot || request.kind() == RequestView.Kind.BEGIN)
          || tryStart(background, call, request, weight, nowMs);
    }
    if (!isOneShot) {
      return true;
    }
    boolean isSampled =
        nowMs != lastSampleMs || batchIndex % SAMPLE_INTERVAL == SAMPLE_INTERVAL - 1;
    if (isSampled) {
      lastSampleMs = nowMs;
    }
    if (weight >= minBulkWeight
        || ((isSampled || nowMs < idCheckEndMs) && hasOldId(request, nowMs))) {
      return tryStart(bulk, call, request, weight, nowMs);
    }
    if (isSampled) {
      recordSampleStart(nowMs);
      call.setAnswerListener(() -> recordSampleEnd(nowMs));
    }
    return true;
  }

  private boolean hasOldId(RequestView request, long nowMs) {
    long timeMs =
        request.id().isPresent()
            ? TransactionIds.parseTimeMs(request.id().toString())
            : TransactionIds.NO_TIME;
    boolean isOld =
        timeMs != TransactionIds.NO_TIME && loop.wallClockMs() - timeMs >= MIN_BULK_ID_AGE_MS;
    if (isOld) {
      idCheckEndMs = nowMs + ID_CHECK_DURATION_MS;
    }
    return isOld;
  }

  private synchronized void recordSampleStart(long nowMs) {
    updateWindows(nowMs);
    ordinary.recordStart();
  }

  private synchronized void recordSampleEnd(long startMs) {
    ordinary.recordLatency(loop.readClockMs() - startMs);
  }

  private void updateWindows(long nowMs) {
    if (ordinary.endIntervalIfDue(nowMs)) {
      bulk.updateWindow(ordinary);
      background.updateWindow(ordinary);
    }
  }

  private boolean tryStart(
      DeferralQueue queue, ClientCall call, RequestView request, int weight, long nowMs) {
    // The other half of the timeout is for the transaction itself.
    long expiryMs = nowMs + RequestBinder.getTimeoutMs(request) / 2 - call.getQueuedMs();
    Waiter waiter = new Waiter(call, weight, nowMs, expiryMs);
    synchronized (this) {
      updateWindows(nowMs);
      if (queue.size() == 0 && hasRoom(queue, nowMs)) {
        countInFlight(queue, waiter);
        return true;
      }
      if (queue.tryAdd(waiter)) {
        startPolling();
        return false;
      }
    }
    receiver.refuse(call, REFUSAL);
    return false;
  }

  private boolean hasRoom(DeferralQueue queue, long nowMs) {
    boolean isProbing = Math.floorMod(loop.wallClockMs(), PROBE_INTERVAL_MS) < PROBE_DURATION_MS;
    return queue.hasRoom(nowMs, ordinary.getWindowFactor(), isProbing);
  }

  private void countInFlight(DeferralQueue queue, Waiter waiter) {
    long generation = queue.addWeight(waiter.weight());
    waiter.call().setAnswerListener(() -> onAnswered(queue, waiter.weight(), generation));
  }

  private synchronized void onAnswered(DeferralQueue queue, int weight, long generation) {
    queue.releaseWeight(weight, generation);
    scheduleDrainIfDue(loop.readClockMs());
  }

  private void scheduleDrainIfDue(long nowMs) {
    if (isDrainScheduled || findStartable(nowMs) == null) {
      return;
    }
    isDrainScheduled = true;
    if (ordinary.hasTraffic() && ticks.hasRecentTick(nowMs)) {
      // Between the ticks of ordinary transactions, each few calls would cost their own syncs.
      loop.execute(
          () ->
              loop.schedule(
                  TickSchedule.computeDelay(loop.wallClockMs(), ticks.getMaxPeriodMs()),
                  () -> worker.execute(this::drain)));
    } else {
      worker.execute(this::drain);
    }
  }

  private @Nullable DeferralQueue findStartable(long nowMs) {
    if (bulk.size() > 0 && hasRoom(bulk, nowMs)) {
      return bulk;
    }
    return background.size() > 0 && hasRoom(background, nowMs) ? background : null;
  }

  private void drain() {
    List<ClientCall> calls = takeStartableCalls();
    receiver.startAll(calls);
    if (calls.size() == MAX_CALLS_PER_DRAIN) {
      worker.execute(this::drain);
      return;
    }
    synchronized (this) {
      isDrainScheduled = false;
      scheduleDrainIfDue(loop.readClockMs());
    }
  }

  private synchronized List<ClientCall> takeStartableCalls() {
    long nowMs = loop.readClockMs();
    List<ClientCall> calls = new ArrayList<>();
    for (DeferralQueue queue;
        calls.size() < MAX_CALLS_PER_DRAIN && (queue = findStartable(nowMs)) != null; ) {
      Waiter waiter = queue.removeNext();
      countInFlight(queue, waiter);
      waiter.call().setQueuedMs(waiter.call().getQueuedMs() + (int) (nowMs - waiter.arrivalMs()));
      calls.add(waiter.call());
    }
    return calls;
  }

  private void startPolling() {
    if (!isPolling) {
      isPolling = true;
      loop.execute(this::poll);
    }
  }

  /** Runs while calls wait, since a window also opens without any reply. */
  private void poll() {
    List<Waiter> expired;
    synchronized (this) {
      long nowMs = loop.readClockMs();
      updateWindows(nowMs);
      expired = bulk.removeExpired(nowMs);
      expired.addAll(background.removeExpired(nowMs));
      scheduleDrainIfDue(nowMs);
      isPolling = bulk.size() + background.size() > 0;
      if (isPolling) {
        loop.schedule(POLL_INTERVAL_MS, this::poll);
      }
    }
    if (!expired.isEmpty()) {
      worker.execute(() -> expired.forEach(waiter -> receiver.refuse(waiter.call(), REFUSAL)));
    }
  }
}
