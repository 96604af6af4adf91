package io.twofold.simulation;

import io.twofold.runtime.Cancellable;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The simulated clock and its pending events, which run by time and then by insertion order. */
final class EventQueue {
  static final class Event implements Cancellable, Comparable<Event> {
    private final long timeUs;
    private final long sequence;
    private final @Nullable SimulatedProcess process;
    private @Nullable Runnable task;

    private Event(long timeUs, long sequence, @Nullable SimulatedProcess process, Runnable task) {
      this.timeUs = timeUs;
      this.sequence = sequence;
      this.process = process;
      this.task = task;
    }

    void run() {
      Runnable pending = task;
      if (pending == null) {
        return;
      }
      if (process == null) {
        pending.run();
      } else if (process.isPaused()) {
        process.defer(this);
      } else {
        process.run(pending);
      }
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeUs != other.timeUs
          ? Long.compare(timeUs, other.timeUs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowUs;
  private long nextSequence;

  long nowUs() {
    return nowUs;
  }

  /** Adds an event. If it has a {@code process}, it waits while that is paused and ends with it. */
  Event add(long delayUs, @Nullable SimulatedProcess process, Runnable task) {
    Event event = new Event(nowUs + Math.max(0, delayUs), nextSequence++, process, task);
    events.add(event);
    return event;
  }

  /** Runs the next event, or moves the clock to {@code deadlineUs} and returns false. */
  boolean runNext(long deadlineUs) {
    Event event = events.peek();
    if (event == null || event.timeUs > deadlineUs) {
      nowUs = Math.max(nowUs, deadlineUs);
      return false;
    }
    events.remove();
    nowUs = event.timeUs;
    event.run();
    return true;
  }
}
