package io.twofold.runtime.system;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Timer;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.UrgentHandler;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that a {@link LoopThread} runs. An iteration runs tasks, messages, timers and
 * end-of-iteration tasks, in that order, and then flushes the outbox.
 *
 * <p>Only the owning thread passes the loop on to another, between iterations. That volatile write
 * publishes the state of everything that runs on the loop.
 */
final class SystemEventLoop implements EventLoop {
  private static final long NS_PER_MS = 1_000_000;

  /** A backlog is handled in slices, so that heartbeats and the first replies leave meanwhile. */
  private static final long MIN_SLICE_NS = 3 * NS_PER_MS;

  private static final long MAX_SLICE_NS = 200 * NS_PER_MS;
  private static final int SLICE_TO_GAP_RATIO = 4;

  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private final int nodeId;
  private final AddressTable addresses;
  private final Outbox outbox;
  private final Timer longIterationTimer;
  private final Inbox urgentInbox;
  private final Inbox inbox;
  private final MemoryPlan memory;
  private final Inbox.Receiver receiver = new Dispatcher();
  // Each producer bounds its own tasks by admission control; refusing one would lose a callback.
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(1024);
  private final ArrayDeque<Runnable> iterationEndTasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(SECURE_RANDOM.nextLong());

  private final AtomicLong busyNs = new AtomicLong();
  private final AtomicLong stepCount = new AtomicLong();
  private final AtomicLong interactiveStepCount = new AtomicLong();
  private long nowMs = readClockMs();
  private final TimerWheel timers = new TimerWheel(nowMs);

  /** The end of the last slice if that left a backlog, or else 0. */
  private long backlogSinceNs;

  private long messageCount;
  private volatile int clusterVersion;

  /** The start of the running iteration, or 0. */
  private volatile long iterationStartNs;

  private volatile @Nullable LoopThread owner;
  private volatile @Nullable LoopThread nextOwner;

  /**
   * The thread that is in an iteration, or null. Another thread may read a stale value, but never
   * itself.
   */
  private @Nullable Thread runningThread;

  SystemEventLoop(
      int nodeId,
      MemoryPlan memory,
      AddressTable addresses,
      Outbox outbox,
      Timer longIterationTimer) {
    this.nodeId = nodeId;
    this.memory = memory;
    this.urgentInbox = new Inbox(memory);
    this.inbox = new Inbox(memory);
    this.addresses = addresses;
    this.outbox = outbox;
    this.longIterationTimer = longIterationTimer;
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion;
  }

  void setClusterVersion(int version) {
    clusterVersion = version;
  }

  @Override
  public int getLimit(InternalLimit limit) {
    return limit.getValue(memory);
  }

  @Override
  public int nodeId() {
    return nodeId;
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public long readClockMs() {
    return LoopThread.readClockNs() / NS_PER_MS;
  }

  @Override
  public long wallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    // Start-up code on other threads must not race with the loop.
    return isOnLoop() ? random : SECURE_RANDOM;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wakeUp();
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    checkOnLoop();
    return timers.schedule(nowMs + Math.min(delayMs, Long.MAX_VALUE / 2), task);
  }

  @Override
  public void runAtIterationEnd(Runnable task) {
    checkOnLoop();
    iterationEndTasks.add(task);
  }

  @Override
  public void send(int targetNodeId, int address, Message message) {
    checkOnLoop();
    outbox.add(targetNodeId, address, message);
  }

  @Override
  public boolean isLinkSaturated(int peerNodeId) {
    return outbox.getTransport().isSaturated(peerNodeId);
  }

  @Override
  public boolean isReceivingFragments(int peerNodeId) {
    return outbox.getTransport().isReceivingFragments(peerNodeId);
  }

  @Override
  public boolean isPeerDown(int peerNodeId) {
    return outbox.getTransport().isPeerDown(peerNodeId);
  }

  @Override
  public boolean hasBulkBacklog(int peerNodeId) {
    return outbox.getTransport().hasBulkBacklog(peerNodeId);
  }

  @Override
  public long getLinkOverloadMs(int peerNodeId) {
    return outbox.getTransport().getOverloadDurationMs(peerNodeId);
  }

  @Override
  public Cancellable register(int address, MessageHandler handler) {
    return addresses.register(address, this, handler);
  }

  Inbox getInbox(MessageHandler handler) {
    return handler instanceof UrgentHandler ? urgentInbox : inbox;
  }

  @Override
  public void recordStep(boolean isOnlyStep) {
    stepCount.lazySet(stepCount.get() + 1);
    if (!isOnlyStep) {
      interactiveStepCount.lazySet(interactiveStepCount.get() + 1);
    }
  }

  /** Thread-safe. */
  long getStepCount() {
    return stepCount.get();
  }

  /** Thread-safe. */
  long getInteractiveStepCount() {
    return interactiveStepCount.get();
  }

  /** Returns the time spent in finished iterations. Thread-safe. */
  long getBusyNs() {
    return busyNs.get();
  }

  /** Returns for how long the running iteration has lasted, or 0. Thread-safe. */
  long measureRunningIterationNs(long nowNs) {
    long startNs = iterationStartNs;
    return startNs == 0 ? 0 : Math.max(0, nowNs - startNs);
  }

  /** Returns the number of handled messages, which may be stale on another thread. */
  long getMessageCount() {
    return messageCount;
  }

  /** Has the loop move to {@code thread} before its next iteration. */
  void assignTo(LoopThread thread) {
    nextOwner = thread;
    if (owner == null) {
      owner = thread;
    } else if (!isOwnedBy(thread)) {
      wakeUp();
    }
  }

  boolean isOwnedBy(LoopThread thread) {
    return thread.equals(owner);
  }

  void wakeUp() {
    requireNonNull(owner).wakeUp();
  }

  /** Returns the time of the next iteration, or 0 if it is due. Called by the owner. */
  long findNextWorkNs() {
    boolean isDue =
        !tasks.isEmpty()
            || !urgentInbox.isEmpty()
            || !inbox.isEmpty()
            || !isOwnedBy(requireNonNull(nextOwner));
    return isDue ? 0 : timers.findNextTickMs() * NS_PER_MS;
  }

  /** Does the work that is due, or passes the loop on. Called by the owner. */
  void runIteration() {
    LoopThread assigned = requireNonNull(nextOwner);
    if (!isOwnedBy(assigned)) {
      owner = assigned;
      assigned.wakeUp();
      return;
    }
    long startNs = LoopThread.readClockNs();
    if (findNextWorkNs() > startNs) {
      return;
    }
    nowMs = startNs / NS_PER_MS;
    runningThread = Thread.currentThread();
    iterationStartNs = startNs;
    runDueWork();
    iterationStartNs = 0;
    runningThread = null;
    long durationNs = LoopThread.readClockNs() - startNs;
    busyNs.lazySet(busyNs.get() + durationNs);
    if (durationNs > NS_PER_MS) {
      longIterationTimer.record(durationNs, TimeUnit.NANOSECONDS);
    }
  }

  private void runDueWork() {
    int taskCount = tasks.size();
    for (int i = 0; i < taskCount; i++) {
      tasks.remove().run();
    }
    urgentInbox.drainTo(receiver, Long.MAX_VALUE);
    drainInbox();
    timers.advanceTo(nowMs);
    for (Runnable task = iterationEndTasks.poll(); task != null; task = iterationEndTasks.poll()) {
      task.run();
    }
    outbox.flush();
  }

  /** The slice grows with the time between slices, or new work and timers would starve replies. */
  private void drainInbox() {
    if (!inbox.isEmpty()) {
      // Votes and commits that have just become durable need not wait for the new requests.
      outbox.flush();
      long startNs = LoopThread.readClockNs();
      long gapNs = backlogSinceNs == 0 ? 0 : startNs - backlogSinceNs;
      long deadlineNs =
          startNs + Math.clamp(SLICE_TO_GAP_RATIO * gapNs, MIN_SLICE_NS, MAX_SLICE_NS);
      inbox.drainTo(receiver, deadlineNs);
      long endNs = LoopThread.readClockNs();
      backlogSinceNs = endNs < deadlineNs ? 0 : endNs;
    }
  }

  /** Passes messages to the handlers that are still registered on this loop. */
  private final class Dispatcher implements Inbox.Receiver {
    @Override
    public void onMessage(int senderNodeId, int address, ByteReader payload) {
      MessageHandler handler = findHandler(address);
      if (handler != null) {
        messageCount++;
        handler.onMessage(senderNodeId, payload);
      }
    }

    @Override
    public void preload(int address, MessageGroup messages) {
      MessageHandler handler = findHandler(address);
      if (handler != null) {
        handler.preload(messages);
      }
    }
  }

  private @Nullable MessageHandler findHandler(int address) {
    AddressTable.Route route = addresses.findRoute(address);
    return route != null && route.loop.equals(this) ? route.handler : null;
  }

  private boolean isOnLoop() {
    return Thread.currentThread().equals(runningThread);
  }

  private void checkOnLoop() {
    Invariants.check(isOnLoop(), "only execute and register are called from other threads");
  }
}
