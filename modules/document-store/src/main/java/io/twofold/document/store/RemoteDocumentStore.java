package io.twofold.document.store;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.Patch;
import io.twofold.document.json.PathCache;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A document shard on another node. Calls travel in batches, and each is resent until it is
 * answered: at once to a new leader, and with backoff to the same one.
 */
public final class RemoteDocumentStore implements DocumentStore, RangeLister {
  private static final int POLL_INTERVAL_MS = 25;
  private static final int FIRST_RESEND_DELAY_MS = 200;
  private static final int MAX_RESEND_DELAY_MS = 3_200;
  private static final int MIN_WRITE_BYTES_PER_MS = 2_000;
  private static final InternalLimit MAX_PENDING_CALLS =
      new InternalLimit("pending_store_call_count", 1 << 12, 16);
  private static final long CONGESTION_REPORT_LIFETIME_MS = 100;
  private static final int MAX_QUICK_BYTES = 64 << 10;
  private static final long NOT_SENT = -1;

  /** Polls become rarer as calls pile up, so that they cannot take over the loop. */
  private static final int POLLED_CALLS_PER_MS = 20;

  private final EventLoop loop;
  private final ShardRouter router;
  private final ShardId shard;
  private final long sessionId;
  private final MessageBatch requests;
  private final PathCache paths = new PathCache();
  private final EditCursor cursor = new EditCursor();
  private final Long2ObjectLinkedOpenHashMap<Call> pendingCalls =
      new Long2ObjectLinkedOpenHashMap<>(256);
  private long nextCallNumber;
  private long congestedUntilMs = Long.MIN_VALUE;
  private int slowUpdateCount;
  private boolean isPollScheduled;

  /** Of the last call that was sent only once. A slow leader must not get copies on top. */
  private long latencyMs;

  private static final class Call {
    final StoreRequest request;
    final Consumer<ByteReader> callback;
    long sentInTerm = NOT_SENT;
    long sentAtMs;
    int resendDelayMs = FIRST_RESEND_DELAY_MS;
    boolean isResent;

    Call(StoreRequest request, Consumer<ByteReader> callback) {
      this.request = request;
      this.callback = callback;
    }
  }

  public RemoteDocumentStore(EventLoop loop, ShardRouter router, ShardId shard) {
    this.loop = loop;
    this.router = router;
    this.shard = shard;
    this.sessionId = loop.random().nextLong();
    this.requests =
        new MessageBatch(
            loop,
            Endpoint.DOCUMENT_STORE.getAddress(shard),
            writer -> writer.writeLong(this.sessionId));
    loop.register(
        Endpoint.DOCUMENT_STORE_RESPONSES.getAddress(shard), (_, batch) -> onResults(batch));
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> callback) {
    call(
        new StoreRequest.Get(key, projection, consistency),
        result -> callback.accept(Document.decode(result, paths)));
  }

  @Override
  public void compareAndSet(
      ByteKey key, long expectedVersion, Patch patch, byte[] attachment, LongConsumer callback) {
    int slowCount = isQuick(patch) ? 0 : 1;
    slowUpdateCount += slowCount;
    call(
        new StoreRequest.CompareAndSet(key, expectedVersion, attachment, patch),
        result -> {
          slowUpdateCount -= slowCount;
          callback.accept(result.readSignedVarint());
        });
  }

  /**
   * The leader runs calls in order, but later ones pass a patch that waits for a body or worker.
   */
  @Override
  public boolean areUpdatesVisible() {
    return slowUpdateCount == 0 && hasLeader();
  }

  private boolean isQuick(Patch patch) {
    boolean isQuick = patch.size() <= MAX_QUICK_BYTES;
    for (cursor.wrap(patch); isQuick && cursor.advance(); ) {
      isQuick = cursor.getType() == Edit.Type.APPEND || cursor.discardsBody();
    }
    cursor.wrap(Patch.EMPTY);
    return isQuick;
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    call(
        new StoreRequest.ScanKeys(fromKey, filter, limit),
        result -> callback.accept(result.readList(input -> new ByteKey(input.readBytes()))));
  }

  @Override
  public void listRange(
      ByteKey fromKey, ByteKey toKey, int limit, long sinceVersion, Consumer<Listing> callback) {
    call(
        new StoreRequest.ListRange(fromKey, toKey, limit, sinceVersion),
        result -> callback.accept(Listing.decode(result)));
  }

  @Override
  public boolean isCongested() {
    return pendingCalls.size() >= loop.getLimit(MAX_PENDING_CALLS)
        || loop.nowMs() < congestedUntilMs;
  }

  private void call(StoreRequest request, Consumer<ByteReader> callback) {
    Call call = new Call(request, callback);
    if (request instanceof StoreRequest.CompareAndSet update) {
      call.resendDelayMs +=
          (int)
              Math.min(
                  MAX_RESEND_DELAY_MS - FIRST_RESEND_DELAY_MS,
                  (update.attachment().length + update.patch().size()) / MIN_WRITE_BYTES_PER_MS);
    }
    long number = nextCallNumber++;
    pendingCalls.put(number, call);
    if (hasLeader()) {
      send(number, call);
    }
    schedulePoll();
  }

  private boolean hasLeader() {
    return router.getAvailability(shard) == ShardRouter.Availability.AVAILABLE;
  }

  private void send(long number, Call call) {
    call.isResent = call.sentInTerm != NOT_SENT;
    call.sentInTerm = router.getLeaderTerm(Endpoint.DOCUMENT_STORE, shard);
    call.sentAtMs = loop.nowMs();
    requests.add(router.getLeaderNodeId(Endpoint.DOCUMENT_STORE, shard), number, call.request);
  }

  private void schedulePoll() {
    if (!isPollScheduled && !pendingCalls.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(
          Math.max(POLL_INTERVAL_MS, pendingCalls.size() / POLLED_CALLS_PER_MS), this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    if (hasLeader()) {
      long term = router.getLeaderTerm(Endpoint.DOCUMENT_STORE, shard);
      Long2ObjectMaps.fastForEach(
          pendingCalls, entry -> resendIfDue(entry.getLongKey(), entry.getValue(), term));
    }
    schedulePoll();
  }

  private void resendIfDue(long number, Call call, long term) {
    if (term != call.sentInTerm) {
      // A new leader is announced just before it has opened its store.
      call.resendDelayMs = POLL_INTERVAL_MS;
      send(number, call);
    } else if (loop.nowMs() - call.sentAtMs
        >= Math.clamp(2 * latencyMs, call.resendDelayMs, MAX_RESEND_DELAY_MS)) {
      call.resendDelayMs = Math.min(2 * call.resendDelayMs, MAX_RESEND_DELAY_MS);
      send(number, call);
    }
  }

  private void onResults(ByteReader batch) {
    if (batch.readLong() != sessionId) {
      return;
    }
    if (batch.readBoolean()) {
      congestedUntilMs = loop.nowMs() + CONGESTION_REPORT_LIFETIME_MS;
    }
    while (batch.hasRemaining()) {
      Call call = pendingCalls.remove(batch.readVarint());
      ByteReader result = MessageBatch.readItem(batch);
      if (call != null) {
        latencyMs = call.isResent ? latencyMs : loop.nowMs() - call.sentAtMs;
        call.callback.accept(result);
      }
    }
  }
}
