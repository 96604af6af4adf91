package io.twofold.runtime.system;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageHandler;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * An event loop on its own thread. An iteration runs tasks, messages, timers and end-of-iteration
 * tasks, in that order, and then flushes the outbox.
 */
final class SystemEventLoop implements EventLoop {
  private static final long NS_PER_MS = 1_000_000;
  private static final long ORIGIN_NS = System.nanoTime();
  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private final int nodeId;
  private final Dispatcher dispatcher;
  private final Outbox outbox;
  private final Pacer pacer;
  private final Thread thread;
  private final Inbox inbox = new Inbox();
  private final Inbox.Receiver receiver = this::deliver;
  // Each producer bounds its own tasks by admission control; refusing one would lose a callback.
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(1024);
  private final ArrayDeque<Runnable> iterationEndTasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(SECURE_RANDOM.nextLong());
  private final AtomicBoolean idle = new AtomicBoolean();
  private final AtomicLong busyNs = new AtomicLong();
  private long nowMs = readClockNs() / NS_PER_MS;
  private final TimerWheel timers = new TimerWheel(nowMs);
  private volatile boolean stopped;

  SystemEventLoop(
      int nodeId,
      Dispatcher dispatcher,
      Outbox outbox,
      long batchIntervalNs,
      ThreadFactory threads) {
    this.nodeId = nodeId;
    this.dispatcher = dispatcher;
    this.outbox = outbox;
    this.pacer = Pacer.forBusyTime(batchIntervalNs, readClockNs());
    this.thread = threads.newThread(this::run);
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
  public Cancellable register(int address, MessageHandler handler) {
    return dispatcher.register(address, this, handler);
  }

  Thread getThread() {
    return thread;
  }

  Inbox getInbox() {
    return inbox;
  }

  /** Returns the current least time between iterations. Thread-safe. */
  long getIntervalNs() {
    return pacer.getIntervalNs();
  }

  double getBusySeconds() {
    return busyNs.get() / 1e9;
  }

  /** Wakes the loop if it has run out of work, but not if it is only pacing itself. */
  void wakeUp() {
    if (idle.get() && idle.compareAndSet(true, false)) {
      LockSupport.unpark(thread);
    }
  }

  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
  }

  private void run() {
    while (!stopped) {
      long startNs = readClockNs();
      nowMs = startNs / NS_PER_MS;
      runIteration();
      long endNs = readClockNs();
      busyNs.lazySet(busyNs.get() + endNs - startNs);
      long pauseNs = startNs + pacer.recordIteration(endNs - startNs, endNs) - endNs;
      if (pauseNs > 0) {
        LockSupport.parkNanos(pauseNs);
      }
      awaitWork();
    }
  }

  private void runIteration() {
    int taskCount = tasks.size();
    for (int i = 0; i < taskCount; i++) {
      tasks.remove().run();
    }
    inbox.drainTo(receiver);
    timers.advanceTo(nowMs);
    for (Runnable task = iterationEndTasks.poll(); task != null; task = iterationEndTasks.poll()) {
      task.run();
    }
    outbox.flush();
  }

  private void deliver(int senderNodeId, int address, ByteReader payload) {
    Dispatcher.Route route = dispatcher.findRoute(address);
    if (route != null && route.loop.equals(this)) {
      route.handler.onMessage(senderNodeId, payload);
    }
  }

  private void awaitWork() {
    if (hasWork()) {
      return;
    }
    idle.set(true);
    if (!hasWork()) {
      LockSupport.parkNanos(timers.findNextTickMs() * NS_PER_MS - readClockNs());
    }
    idle.set(false);
  }

  private boolean hasWork() {
    return stopped || !tasks.isEmpty() || !inbox.isEmpty();
  }

  private boolean isOnLoop() {
    return Thread.currentThread().equals(thread);
  }

  private void checkOnLoop() {
    Invariants.check(isOnLoop(), "only execute and register are called from other threads");
  }

  private static long readClockNs() {
    return System.nanoTime() - ORIGIN_NS;
  }
}
