package io.twofold.document.store;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.MessageHandler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a {@link DocumentStore} to {@link RemoteDocumentStore}s.
 *
 * <pre>
 * request  = call number (8 bytes), {@link StoreRequest}
 * response = call number (8 bytes), congested?, result
 * </pre>
 */
public final class DocumentStoreServer implements MessageHandler {
  private final EventLoop loop;
  private final DocumentStore store;
  private final int responseAddress;

  /** The possibly stale gets of a body that are neither answered nor cancelled. */
  private final Map<CallId, Response> pendingGets = new HashMap<>();

  private long congestionCheckTimeMs = Long.MIN_VALUE;
  private boolean isCongested;

  private record CallId(int nodeId, long callNumber) {}

  /** The callback of one call, and then its response. */
  private final class Response implements LongConsumer, Message {
    final int nodeId;
    final long callNumber;
    long version;

    /** Null if the result is {@link #version}. */
    @Nullable Message result;

    Response(int nodeId, long callNumber) {
      this.nodeId = nodeId;
      this.callNumber = callNumber;
    }

    void send(Message newResult) {
      result = newResult;
      loop.send(nodeId, responseAddress, this);
    }

    @Override
    public void accept(long newVersion) {
      version = newVersion;
      loop.send(nodeId, responseAddress, this);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeLong(callNumber).writeBoolean(checkCongestion());
      if (result == null) {
        writer.writeSignedVarint(version);
      } else {
        result.encode(writer);
      }
    }
  }

  private DocumentStoreServer(EventLoop loop, ShardId shard, DocumentStore store) {
    this.loop = loop;
    this.store = store;
    this.responseAddress = Endpoint.DOCUMENT_STORE_RESPONSES.getAddress(shard);
  }

  public static void register(EventLoop loop, ShardId shard, DocumentStore store) {
    loop.register(
        Endpoint.DOCUMENT_STORE.getAddress(shard), new DocumentStoreServer(loop, shard, store));
  }

  @Override
  public void preload(MessageGroup messages) {
    for (ByteSlice key = new ByteSlice(); messages.hasNext(); ) {
      ByteReader request = messages.readNext();
      request.skip(Long.BYTES);
      store.announceGet(StoreRequest.readKey(request, key));
    }
    store.preloadAnnounced();
  }

  @Override
  public void onMessage(int senderNodeId, ByteReader reader) {
    Response response = new Response(senderNodeId, reader.readLong());
    switch (StoreRequest.decode(reader)) {
      case StoreRequest.Get get
          when get.projection() != null
              && get.consistency() == DocumentStore.Consistency.POSSIBLY_STALE ->
          startCancellableGet(get, response);
      case StoreRequest.CancelGet _ ->
          pendingGets.remove(new CallId(senderNodeId, response.callNumber));
      case StoreRequest.Get get ->
          store.get(get.key(), get.projection(), get.consistency(), response::send);
      case StoreRequest.CompareAndSet update ->
          store.compareAndSet(
              update.key(),
              update.expectedVersion(),
              update.patch(),
              update.attachment(),
              response);
      case StoreRequest.ListRange range ->
          ((RangeLister) store)
              .listRange(
                  range.key(), range.toKey(), range.limit(), range.sinceVersion(), response::send);
      case StoreRequest.ScanKeys scan ->
          store.scanKeys(
              scan.key(),
              scan.filter(),
              scan.limit(),
              keys ->
                  response.send(
                      writer ->
                          writer.writeList(keys, (key, output) -> output.writeBytes(key.bytes()))));
    }
  }

  /** Ignores the resend of a get that is still pending. */
  private void startCancellableGet(StoreRequest.Get get, Response response) {
    CallId id = new CallId(response.nodeId, response.callNumber);
    if (pendingGets.putIfAbsent(id, response) == null) {
      store.getIfNeeded(
          get.key(),
          get.projection(),
          () -> response.equals(pendingGets.get(id)),
          document -> {
            if (pendingGets.remove(id, response)) {
              response.send(document);
            }
          });
    }
  }

  /** Asks the store at most once a millisecond. */
  private boolean checkCongestion() {
    if (congestionCheckTimeMs != loop.nowMs()) {
      congestionCheckTimeMs = loop.nowMs();
      isCongested = store.isCongested();
    }
    return isCongested;
  }
}
