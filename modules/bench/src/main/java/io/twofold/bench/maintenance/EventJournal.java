package io.twofold.bench.maintenance;

import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.bench.fleet.Ledger;
import io.twofold.bench.load.BulkRunner;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the last minute's committed check-ins, as a fleet's queue does, and redelivers them after a
 * restore. They are packed into large buffers, which cost the collector little. Thread-safe.
 */
final class EventJournal implements TransactionService {
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int CHUNK_BYTES = 128 << 10;

  private final TransactionService service;
  private final Deque<ByteBuffer> chunks = new ArrayDeque<>();
  private final AtomicLong unknownCount = new AtomicLong();
  private long committedCount;

  private record Event(long replyNanos, Request request) {}

  EventJournal(TransactionService service) {
    this.service = service;
  }

  @Override
  public CompletableFuture<Reply> submit(Request request) {
    return service
        .submit(request)
        .thenApply(
            reply -> {
              if (reply.isCommitted()) {
                appendEvent(RequestWire.encode(request));
              } else if (reply.status() == Status.UNKNOWN) {
                unknownCount.incrementAndGet();
              }
              return reply;
            });
  }

  synchronized long getCommittedCount() {
    return committedCount;
  }

  long getUnknownCount() {
    return unknownCount.get();
  }

  /** Resends each event, and returns how many the restore had lost and over what period. */
  synchronized Map<String, Object> redeliverEvents(Ledger ledger, long destructionNanos) {
    List<ByteBuffer> buffers = List.copyOf(chunks);
    AtomicLong eventCount = new AtomicLong();
    AtomicLong lostCount = new AtomicLong();
    AtomicLong maxLostAgeNanos = new AtomicLong();
    BulkRunner.forEachRange(
        buffers.size(),
        1,
        (index, _) -> {
          List<Event> events = readEvents(buffers.get(index));
          List<CompletableFuture<Reply>> replies =
              events.stream().map(event -> service.submit(event.request)).toList();
          for (int position = 0; position < events.size(); position++) {
            Event event = events.get(position);
            Reply reply = replies.get(position).join();
            if (!reply.isCommitted()) {
              reply = BulkRunner.submitUntilFinal(service, event.request);
            }
            if (!reply.isCommitted()) {
              ledger.addViolation("a redelivery got " + reply);
            } else if (!reply.duplicate()) {
              lostCount.incrementAndGet();
              maxLostAgeNanos.accumulateAndGet(destructionNanos - event.replyNanos, Math::max);
            }
          }
          eventCount.addAndGet(events.size());
        });
    return Map.of(
        "redelivered", eventCount.get(),
        "lost_and_reapplied", lostCount.get(),
        "oldest_lost_ms", TimeUnit.NANOSECONDS.toMillis(maxLostAgeNanos.get()));
  }

  private synchronized void appendEvent(byte[] request) {
    long nowNanos = System.nanoTime();
    ByteBuffer chunk = chunks.peekLast();
    if (chunk == null || chunk.remaining() < Long.BYTES + Integer.BYTES + request.length) {
      boolean isOldestExpired =
          chunk != null && nowNanos - chunks.getFirst().getLong(0) > RETENTION_NANOS;
      chunk = isOldestExpired ? chunks.removeFirst().clear() : ByteBuffer.allocate(CHUNK_BYTES);
      chunks.addLast(chunk);
    }
    chunk.putLong(nowNanos).putInt(request.length).put(request);
    committedCount++;
  }

  private static List<Event> readEvents(ByteBuffer chunk) {
    List<Event> events = new ArrayList<>();
    for (ByteBuffer reader = chunk.duplicate().flip(); reader.hasRemaining(); ) {
      long replyNanos = reader.getLong();
      byte[] request = new byte[reader.getInt()];
      reader.get(request);
      events.add(new Event(replyNanos, RequestView.open(request).toRequest()));
    }
    return events;
  }
}
