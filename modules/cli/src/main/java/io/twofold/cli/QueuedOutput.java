package io.twofold.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A stream whose writers never wait for its target, such as a pipe that nothing reads. A write
 * beyond its capacity is dropped whole and counted. Thread-safe.
 */
final class QueuedOutput extends OutputStream {
  /** Is unused before {@link #replaceStandardError}. */
  static final QueuedOutput STANDARD_ERROR = new QueuedOutput(System.err, 4 << 20);

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

  private final OutputStream target;
  private final int capacityBytes;

  /** The first element stays until it is written. */
  private final ArrayDeque<byte[]> queue = new ArrayDeque<>();

  private long queuedBytes;
  private long droppedCount;
  private long reportedDropCount;

  QueuedOutput(OutputStream target, int capacityBytes) {
    this.target = target;
    this.capacityBytes = capacityBytes;
  }

  /** Queues all that this process writes to standard error, by any logging library. */
  static void replaceStandardError() {
    STANDARD_ERROR.startWriter();
    System.setErr(new PrintStream(STANDARD_ERROR, false, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(STANDARD_ERROR::awaitWritten, "log-flush"));
  }

  void startWriter() {
    Thread.ofPlatform().daemon().name("standard-error").start(this::writeQueue);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (queuedBytes + length > capacityBytes) {
      droppedCount++;
    } else {
      queueDropReport();
      enqueue(Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }

  synchronized long getDroppedCount() {
    return droppedCount;
  }

  /** Precedes the end of the process. */
  void awaitWritten() {
    awaitWritten(EXIT_TIMEOUT);
  }

  /** Waits until the target has all queued bytes, for at most {@code timeout}. */
  synchronized void awaitWritten(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (!queue.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void queueDropReport() {
    if (droppedCount > reportedDropCount) {
      enqueue(
          "%d log messages were dropped, because standard error was blocked%n"
              .formatted(droppedCount - reportedDropCount)
              .getBytes(US_ASCII));
      reportedDropCount = droppedCount;
    }
  }

  private void enqueue(byte[] bytes) {
    queue.add(bytes);
    queuedBytes += bytes.length;
    notifyAll();
  }

  private void writeQueue() {
    try {
      while (true) {
        target.write(awaitFirst());
        target.flush();
        removeFirst();
      }
    } catch (IOException | InterruptedException _) {
      // There is no other place to report this. Later writes count as dropped.
    }
  }

  private synchronized byte[] awaitFirst() throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    return queue.getFirst();
  }

  private synchronized void removeFirst() {
    queuedBytes -= queue.removeFirst().length;
    if (queue.isEmpty()) {
      queueDropReport();
      notifyAll();
    }
  }
}
