package io.twofold.topology.health;

import io.twofold.runtime.EventLoop;

/** Measures how long a message from this node waits in the inbox of one of its loops. */
final class QueueProbe {
  private final int address;
  private volatile long handledSendTimeMs;
  private volatile long handledDelayMs;
  private volatile long delayMs;

  QueueProbe(EventLoop loop, int address) {
    this.address = address;
    this.handledSendTimeMs = loop.readClockMs();
    loop.register(
        address,
        (_, reader) -> {
          long sendTimeMs = reader.readLong();
          handledDelayMs = loop.readClockMs() - sendTimeMs;
          handledSendTimeMs = sendTimeMs;
        });
  }

  /**
   * Updates the delay and sends the next message. Called on {@code firstLoop} in each interval.
   *
   * @param minDelayMs the wait of work that is held back before the inbox
   */
  void onHeartbeatInterval(EventLoop firstLoop, long minDelayMs) {
    long nowMs = firstLoop.readClockMs();
    long pendingMs = nowMs - handledSendTimeMs - Heartbeat.INTERVAL_MS;
    delayMs = Math.max(minDelayMs, Math.max(handledDelayMs, pendingMs));
    firstLoop.send(firstLoop.nodeId(), address, writer -> writer.writeLong(nowMs));
  }

  /** Thread-safe. */
  long getDelayMs() {
    return delayMs;
  }
}
