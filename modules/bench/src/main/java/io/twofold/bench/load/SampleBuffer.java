package io.twofold.bench.load;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes check-in results from one of the client's threads to one reader, without a lock. Updating
 * the histograms would delay that thread's replies, and move them between cores.
 */
final class SampleBuffer {
  private static final int LONGS_PER_SAMPLE = 3;
  private static final Outcome[] OUTCOMES = Outcome.values();

  private Chunk writtenChunk = new Chunk();
  private Chunk readChunk = writtenChunk;
  private int readIndex;

  private static final class Chunk {
    final long[] samples = new long[1024 * LONGS_PER_SAMPLE];
    final AtomicInteger size = new AtomicInteger();

    /** Set before {@link #size} reaches the end. */
    @Nullable Chunk next;
  }

  void add(int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
    Chunk chunk = writtenChunk;
    int size = chunk.size.getPlain();
    chunk.samples[size++] = (long) outcome.ordinal() << Integer.SIZE | depot;
    chunk.samples[size++] = scheduledNanos;
    chunk.samples[size++] = latencyNanos;
    if (size == chunk.samples.length) {
      writtenChunk = new Chunk();
      chunk.next = writtenChunk;
    }
    chunk.size.setRelease(size);
  }

  void drainTo(Measurement.CheckInListener sink) {
    while (true) {
      long[] samples = readChunk.samples;
      int size = readChunk.size.get();
      for (int i = readIndex; i < size; i += LONGS_PER_SAMPLE) {
        Outcome outcome = OUTCOMES[(int) (samples[i] >>> Integer.SIZE)];
        sink.onCheckIn((int) samples[i], samples[i + 1], samples[i + 2], outcome);
      }
      readIndex = size % samples.length;
      if (size < samples.length) {
        return;
      }
      readChunk = requireNonNull(readChunk.next);
    }
  }
}
