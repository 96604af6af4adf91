package io.twofold.document.store;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.Patch;
import io.twofold.document.json.PathCache;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import io.twofold.runtime.SequenceRing;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A document shard on another node. Each call is resent until it is answered: at once to a new
 * leader, and with backoff to the same one.
 */
public final class RemoteDocumentStore implements DocumentStore, RangeLister, IndexedStore {
  private static final int POLL_INTERVAL_MS = 25;
  private static final int FIRST_RESEND_DELAY_MS = 200;
  private static final int MAX_RESEND_DELAY_MS = 3_200;
  private static final int MIN_WRITE_BYTES_PER_MS = 2_000;
  private static final InternalLimit MAX_PENDING_CALLS =
      new InternalLimit("pending_store_call_count", 1 << 12, 16);
  private static final long CONGESTION_REPORT_LIFETIME_MS = 100;

  /**
   * Calls this slow, with this many pending, wait in a queue of the store. Credit probes do not
   * pass through that queue, so without a report of congestion each would lengthen it.
   */
  private static final int QUEUED_LATENCY_MS = 500;

  private static final int MIN_QUEUED_CALL_COUNT = 64;
  private static final int MAX_QUICK_BYTES = 64 << 10;
  private static final long NOT_SENT = -1;

  /** Polls become rarer as calls pile up, so that they cannot take over the loop. */
  private static final int POLLED_CALLS_PER_MS = 20;

  /** A poll passes this many completed calls in the time that it spends on a pending one. */
  private static final int EMPTY_SLOTS_PER_CALL = 100;

  private final EventLoop loop;
  private final ShardRouter router;
  private final ShardId shard;
  private final Dependencies dependencies;
  private final int requestAddress;
  private final PathCache paths = new PathCache();
  private final EditCursor cursor = new EditCursor();

  /** The numbers start at random, so no response to another instance matches one. */
  private final SequenceRing<Call> pendingCalls;

  private long congestedUntilMs = Long.MIN_VALUE;
  private int slowUpdateCount;
  private boolean isPollScheduled;

  /** Of the last call that was sent only once. A slow leader must not get copies on top. */
  private long latencyMs;

  private abstract static class Call implements Message {
    final StoreRequest request;

    /** The caller's, for {@link Preloadable}. */
    final Object callback;

    long number;
    long sentInTerm = NOT_SENT;
    long sentAtMs;
    int resendDelayMs = FIRST_RESEND_DELAY_MS;
    boolean isResent;

    Call(StoreRequest request, Object callback) {
      this.request = request;
      this.callback = callback;
    }

    abstract void complete(ByteReader result);

    boolean isNeeded() {
      return true;
    }

    @Override
    public void encode(ByteWriter writer) {
      request.encode(writer.writeLong(number));
    }
  }

  private final class ResponseHandler implements MessageHandler {
    @SuppressWarnings("UnusedVariable") // See Preloadable.
    private long preloadChecksum;

    @Override
    public void preload(MessageGroup responses) {
      while (responses.hasNext()) {
        Call call = pendingCalls.find(responses.readNext().readLong());
        preloadChecksum += call == null ? 0 : Preloadable.preloadIfSupported(call.callback);
      }
    }

    @Override
    public void onMessage(int senderNodeId, ByteReader response) {
      Call call = pendingCalls.remove(response.readLong());
      if (call != null) {
        dependencies.readPosition(shard.code(), response);
        if (response.readBoolean()) {
          congestedUntilMs = loop.nowMs() + CONGESTION_REPORT_LIFETIME_MS;
        }
        latencyMs = call.isResent ? latencyMs : loop.nowMs() - call.sentAtMs;
        call.complete(response);
      }
    }
  }

  /** {@code dependencies} are those of the shard whose leader makes the calls. */
  public RemoteDocumentStore(
      EventLoop loop, ShardRouter router, ShardId shard, Dependencies dependencies) {
    this.dependencies = dependencies;
    this.loop = loop;
    this.router = router;
    this.shard = shard;
    this.requestAddress = Endpoint.DOCUMENT_STORE.getAddress(shard);
    this.pendingCalls = new SequenceRing<>(loop.random().nextLong() >>> 2);
    loop.register(Endpoint.DOCUMENT_STORE_RESPONSES.getAddress(shard), new ResponseHandler());
  }

  @Override
  public void get(
      ByteKey key,
      @Nullable String projection,
      Consistency consistency,
      Consumer<Document> onRead) {
    startGet(new StoreRequest.Get(key, projection, consistency), () -> true, onRead);
  }

  @Override
  public void getIfNeeded(
      ByteKey key,
      @Nullable String projection,
      BooleanSupplier isNeeded,
      Consumer<Document> onRead) {
    startGet(new StoreRequest.Get(key, projection, Consistency.POSSIBLY_STALE), isNeeded, onRead);
  }

  private void startGet(StoreRequest.Get get, BooleanSupplier isNeeded, Consumer<Document> onRead) {
    startCall(
        new Call(get, onRead) {
          @Override
          boolean isNeeded() {
            return isNeeded.getAsBoolean();
          }

          @Override
          void complete(ByteReader result) {
            onRead.accept(Document.decode(result, paths));
          }
        });
  }

  @Override
  public void compareAndSet(
      ByteKey key, long expectedVersion, Patch patch, byte[] attachment, LongConsumer onWritten) {
    compareAndSetFor(shard, key, expectedVersion, patch, attachment, onWritten);
  }

  @Override
  public void compareAndSetFor(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      LongConsumer onWritten) {
    compareAndSetIndexed(
        coordinator, key, expectedVersion, patch, attachment, IndexUpdate.NONE, onWritten);
  }

  @Override
  public void compareAndSetIndexed(
      ShardId coordinator,
      ByteKey key,
      long expectedVersion,
      Patch patch,
      byte[] attachment,
      IndexUpdate indexUpdate,
      LongConsumer onWritten) {
    int code = coordinator.code();
    int slowCount = isQuick(patch) ? 0 : 1;
    slowUpdateCount += slowCount;
    StoreRequest.CompareAndSet write =
        new StoreRequest.CompareAndSet(
            key,
            expectedVersion,
            code,
            dependencies.getTerm(code),
            dependencies.getIndex(code),
            attachment,
            patch);
    Call call =
        new Call(
            indexUpdate.indexVersion() == 0
                ? write
                : new StoreRequest.IndexedCompareAndSet(indexUpdate, write),
            onWritten) {
          @Override
          void complete(ByteReader result) {
            slowUpdateCount -= slowCount;
            onWritten.accept(result.readSignedVarint());
          }
        };
    call.resendDelayMs =
        Math.min(
            MAX_RESEND_DELAY_MS,
            FIRST_RESEND_DELAY_MS + (attachment.length + patch.size()) / MIN_WRITE_BYTES_PER_MS);
    startCall(call);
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
    startCall(
        new StoreRequest.ScanKeys(fromKey, filter, limit),
        result -> callback.accept(result.readList(input -> new ByteKey(input.readBytes()))));
  }

  @Override
  public void listRange(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<Listing> callback) {
    startListing(
        new StoreRequest.ListRange(fromKey, toKey, limit, sinceVersion), isNeeded, callback);
  }

  @Override
  public void listEntries(
      ByteKey fromKey,
      ByteKey toKey,
      int limit,
      long sinceVersion,
      BooleanSupplier isNeeded,
      Consumer<Listing> callback) {
    startListing(
        new StoreRequest.ListEntries(
            new StoreRequest.ListRange(fromKey, toKey, limit, sinceVersion)),
        isNeeded,
        callback);
  }

  private void startListing(
      StoreRequest request, BooleanSupplier isNeeded, Consumer<Listing> onListed) {
    startCall(
        new Call(request, onListed) {
          @Override
          boolean isNeeded() {
            return isNeeded.getAsBoolean();
          }

          @Override
          void complete(ByteReader result) {
            onListed.accept(Listing.decode(result));
          }
        });
  }

  @Override
  public boolean isCongested() {
    return pendingCalls.size() >= loop.getLimit(MAX_PENDING_CALLS)
        || (latencyMs > QUEUED_LATENCY_MS && pendingCalls.size() >= MIN_QUEUED_CALL_COUNT)
        || loop.nowMs() < congestedUntilMs;
  }

  private void startCall(StoreRequest request, Consumer<ByteReader> onResult) {
    startCall(
        new Call(request, onResult) {
          @Override
          void complete(ByteReader result) {
            onResult.accept(result);
          }
        });
  }

  private void startCall(Call call) {
    call.number = pendingCalls.add(call);
    if (hasLeader()) {
      send(call);
    }
    schedulePoll();
  }

  private boolean hasLeader() {
    return router.getAvailability(shard) == ShardRouter.Availability.AVAILABLE;
  }

  private void send(Call call) {
    call.isResent = call.sentInTerm != NOT_SENT;
    call.sentInTerm = router.getLeaderTerm(Endpoint.DOCUMENT_STORE, shard);
    call.sentAtMs = loop.nowMs();
    loop.send(router.getLeaderNodeId(Endpoint.DOCUMENT_STORE, shard), requestAddress, call);
  }

  private void schedulePoll() {
    if (!isPollScheduled && !pendingCalls.isEmpty()) {
      isPollScheduled = true;
      long slotCount = pendingCalls.getNextNumber() - pendingCalls.getFirstNumber();
      long callCount = pendingCalls.size() + slotCount / EMPTY_SLOTS_PER_CALL;
      loop.schedule(Math.max(POLL_INTERVAL_MS, callCount / POLLED_CALLS_PER_MS), this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    pendingCalls.asCollection().stream()
        .filter(call -> !call.isNeeded())
        .toList()
        .forEach(this::cancelCall);
    if (hasLeader()) {
      long term = router.getLeaderTerm(Endpoint.DOCUMENT_STORE, shard);
      pendingCalls.forEach((call, _) -> resendIfDue(call, term));
    }
    schedulePoll();
  }

  /** If the message is lost, the leader runs the get once more than needed. */
  private void cancelCall(Call call) {
    pendingCalls.remove(call.number);
    if (hasLeader()) {
      loop.send(
          router.getLeaderNodeId(Endpoint.DOCUMENT_STORE, shard),
          requestAddress,
          writer ->
              new StoreRequest.CancelGet(call.request.key()).encode(writer.writeLong(call.number)));
    }
  }

  private void resendIfDue(Call call, long term) {
    if (term != call.sentInTerm) {
      // A new leader is announced just before it has opened its store.
      call.resendDelayMs = POLL_INTERVAL_MS;
      send(call);
    } else if (loop.nowMs() - call.sentAtMs
        >= loop.scaleTimeout(
            router.getLeaderNodeId(Endpoint.DOCUMENT_STORE, shard),
            Math.clamp(2 * latencyMs, call.resendDelayMs, MAX_RESEND_DELAY_MS))) {
      call.resendDelayMs = Math.min(2 * call.resendDelayMs, MAX_RESEND_DELAY_MS);
      send(call);
    }
  }
}
