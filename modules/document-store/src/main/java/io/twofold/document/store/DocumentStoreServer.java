package io.twofold.document.store;

import io.twofold.document.store.index.IndexUpdate;
import io.twofold.document.store.index.IndexedStore;
import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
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
 * response = call number (8 bytes), committed position (R39), congested?, result
 * </pre>
 */
public final class DocumentStoreServer implements MessageHandler {
  private final EventLoop loop;
  private final DocumentStore store;
  private final Dependencies dependencies;
  private final int shardCode;
  private final int responseAddress;

  /** The calls that are neither answered nor cancelled. Their resends are ignored. */
  private final Map<CallId, Response> pendingCalls = new HashMap<>();

  private long congestionCheckTimeMs = Long.MIN_VALUE;
  private boolean isCongested;

  private record CallId(int nodeId, long callNumber) {}

  /** The callback of one call, and then its response. */
  private final class Response implements LongConsumer, Message {
    final CallId id;
    long version;

    /** Null if the result is {@link #version}. */
    @Nullable Message result;

    Response(CallId id) {
      this.id = id;
    }

    boolean isPending() {
      return equals(pendingCalls.get(id));
    }

    void send(Message newResult) {
      result = newResult;
      sendIfPending();
    }

    @Override
    public void accept(long newVersion) {
      version = newVersion;
      sendIfPending();
    }

    private void sendIfPending() {
      if (pendingCalls.remove(id, this)) {
        loop.send(id.nodeId, responseAddress, this);
      }
    }

    @Override
    public void encode(ByteWriter writer) {
      dependencies
          .writePosition(shardCode, writer.writeLong(id.callNumber))
          .writeBoolean(checkCongestion());
      if (result == null) {
        writer.writeSignedVarint(version);
      } else {
        result.encode(writer);
      }
    }
  }

  private DocumentStoreServer(
      EventLoop loop, ShardId shard, Dependencies dependencies, DocumentStore store) {
    this.loop = loop;
    this.store = store;
    this.dependencies = dependencies;
    this.shardCode = shard.code();
    this.responseAddress = Endpoint.DOCUMENT_STORE_RESPONSES.getAddress(shard);
  }

  public static void register(
      EventLoop loop, ShardId shard, Dependencies dependencies, DocumentStore store) {
    loop.register(
        Endpoint.DOCUMENT_STORE.getAddress(shard),
        new DocumentStoreServer(loop, shard, dependencies, store));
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
    Response response = new Response(new CallId(senderNodeId, reader.readLong()));
    StoreRequest request = StoreRequest.decode(reader);
    if (!(request instanceof StoreRequest.CancelGet)
        && pendingCalls.putIfAbsent(response.id, response) != null) {
      return;
    }
    switch (request) {
      case StoreRequest.Get get
          when get.projection() != null
              && get.consistency() == DocumentStore.Consistency.POSSIBLY_STALE ->
          store.getIfNeeded(get.key(), get.projection(), response::isPending, response::send);
      case StoreRequest.CancelGet _ -> pendingCalls.remove(response.id);
      case StoreRequest.Get get ->
          store.get(get.key(), get.projection(), get.consistency(), response::send);
      case StoreRequest.CompareAndSet update -> {
        dependencies.recordPosition(update.shardCode(), update.logTerm(), update.logIndex());
        store.compareAndSet(
            update.key(), update.expectedVersion(), update.patch(), update.attachment(), response);
      }
      case StoreRequest.IndexedCompareAndSet(IndexUpdate indexUpdate, var write) -> {
        dependencies.recordPosition(write.shardCode(), write.logTerm(), write.logIndex());
        ((IndexedStore) store)
            .compareAndSetIndexed(
                ShardId.fromCode(write.shardCode()),
                write.key(),
                write.expectedVersion(),
                write.patch(),
                write.attachment(),
                indexUpdate,
                response);
      }
      case StoreRequest.ListEntries(StoreRequest.ListRange range) ->
          ((IndexedStore) store)
              .listEntries(
                  range.key(),
                  range.toKey(),
                  range.limit(),
                  range.sinceVersion(),
                  response::isPending,
                  response::send);
      case StoreRequest.ListRange range ->
          ((RangeLister) store)
              .listRange(
                  range.key(),
                  range.toKey(),
                  range.limit(),
                  range.sinceVersion(),
                  response::isPending,
                  response::send);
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

  /** Asks the store at most once a millisecond. */
  private boolean checkCongestion() {
    if (congestionCheckTimeMs != loop.nowMs()) {
      congestionCheckTimeMs = loop.nowMs();
      isCongested = store.isCongested();
    }
    return isCongested;
  }
}
