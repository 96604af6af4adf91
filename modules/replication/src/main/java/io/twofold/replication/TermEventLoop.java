package io.twofold.replication;

import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageHandler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A view of an event loop whose tasks, timers and registrations end with a leadership. */
final class TermEventLoop implements EventLoop {
  private final EventLoop loop;

  private final Map<Integer, Cancellable> registrations =
      Collections.synchronizedMap(new TreeMap<>());
  private final Map<Integer, EarlyMessages> earlyMessagesByAddress = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /** The head of a circular list of the pending timers. */
  private final Timer timers = new Timer();

  /** A timer whose task can be freed before its deadline. */
  private static final class Timer implements Runnable {
    private @Nullable Runnable task;
    private Timer previous = this;
    private Timer next = this;

    Timer addSuccessor(Runnable successorTask) {
      Timer successor = new Timer();
      successor.task = successorTask;
      successor.previous = this;
      successor.next = next;
      next.previous = successor;
      next = successor;
      return successor;
    }

    void discard() {
      task = null;
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }

    @Override
    public void run() {
      Runnable dueTask = task;
      discard();
      if (dueTask != null) {
        dueTask.run();
      }
    }
  }

  TermEventLoop(EventLoop loop) {
    this.loop = loop;
  }

  void discardEarlyMessages() {
    earlyMessagesByAddress.values().forEach(EarlyMessages::discardMessages);
  }

  void close() {
    closed = true;
    List.copyOf(registrations.values()).forEach(Cancellable::cancel);
    // A lock timeout of minutes would keep the term's locks and rows reachable, outside any budget.
    while (timers.next.task != null) {
      timers.next.discard();
    }
  }

  @Override
  public int nodeId() {
    return loop.nodeId();
  }

  @Override
  public long nowMs() {
    return loop.nowMs();
  }

  @Override
  public long readClockMs() {
    return loop.readClockMs();
  }

  @Override
  public long wallClockMs() {
    return loop.wallClockMs();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(limitToTerm(task));
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    Timer timer = closed ? new Timer() : timers.addSuccessor(task);
    Cancellable scheduled = loop.schedule(delayMs, timer);
    return () -> {
      timer.discard();
      scheduled.cancel();
    };
  }

  @Override
  public void runAtIterationEnd(Runnable task) {
    loop.runAtIterationEnd(limitToTerm(task));
  }

  @Override
  public void send(int nodeId, int address, Message message) {
    if (!closed) {
      loop.send(nodeId, address, message);
    }
  }

  @Override
  public boolean isLinkSaturated(int peerNodeId) {
    return loop.isLinkSaturated(peerNodeId);
  }

  @Override
  public boolean isReceivingFragments(int peerNodeId) {
    return loop.isReceivingFragments(peerNodeId);
  }

  @Override
  public boolean isPeerDown(int peerNodeId) {
    return loop.isPeerDown(peerNodeId);
  }

  @Override
  public boolean hasBulkBacklog(int peerNodeId) {
    return loop.hasBulkBacklog(peerNodeId);
  }

  @Override
  public long getLinkOverloadMs(int peerNodeId) {
    return loop.getLinkOverloadMs(peerNodeId);
  }

  @Override
  public Cancellable register(int address, MessageHandler handler) {
    if (closed) {
      return () -> {};
    }
    Cancellable registration = loop.register(address, handler);
    registrations.put(address, registration);
    EarlyMessages replaced =
        handler instanceof EarlyMessages early
            ? earlyMessagesByAddress.put(address, early)
            : earlyMessagesByAddress.remove(address);
    if (replaced != null) {
      replaced.deliverMessages(handler);
    }
    return registration;
  }

  @Override
  public int getClusterVersion() {
    return loop.getClusterVersion();
  }

  @Override
  public void reportDefect(RuntimeException failure) {
    loop.reportDefect(failure);
  }

  @Override
  public int getLimit(InternalLimit limit) {
    return loop.getLimit(limit);
  }

  private Runnable limitToTerm(Runnable task) {
    return () -> {
      if (!closed) {
        task.run();
      }
    };
  }

  @Override
  public void recordStep(boolean isOnlyStep) {
    loop.recordStep(isOnlyStep);
  }
}
