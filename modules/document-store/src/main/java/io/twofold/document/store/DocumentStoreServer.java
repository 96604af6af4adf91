package io.twofold.document.store;

import io.twofold.document.json.PathCache;
import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.Preloading;
import java.util.ArrayList;
import java.util.List;

/** Serves a {@link DocumentStore} to {@link RemoteDocumentStore}s. */
public final class DocumentStoreServer {
  private final DocumentStore store;
  private final MessageBatch results;
  private final PathCache paths = new PathCache();
  private final Preloading<Call> executor = new Preloading<>(this::preload, this::execute);

  /** The caller to which the open batch of results goes. */
  private long resultSessionId;

  private record Call(int nodeId, long sessionId, long number, StoreRequest request) {}

  private DocumentStoreServer(EventLoop loop, ShardId shard, DocumentStore store) {
    this.store = store;
    this.results =
        new MessageBatch(
            loop,
            Endpoint.DOCUMENT_STORE_RESPONSES.getAddress(shard),
            writer -> writer.writeLong(resultSessionId).writeBoolean(store.isCongested()));
  }

  public static void register(EventLoop loop, ShardId shard, DocumentStore store) {
    loop.register(
        Endpoint.DOCUMENT_STORE.getAddress(shard),
        new DocumentStoreServer(loop, shard, store)::onCalls);
  }

  private void onCalls(int senderNodeId, ByteReader batch) {
    long sessionId = batch.readLong();
    List<Call> calls = new ArrayList<>();
    while (batch.hasRemaining()) {
      calls.add(
          new Call(
              senderNodeId,
              sessionId,
              batch.readVarint(),
              StoreRequest.decode(MessageBatch.readItem(batch), paths)));
    }
    executor.handleAll(calls);
  }

  private int preload(List<Call> calls) {
    List<ByteKey> readKeys = new ArrayList<>(calls.size());
    int checksum = 0;
    for (Call call : calls) {
      if (call.request instanceof StoreRequest.CompareAndSet update && !update.patch().isEmpty()) {
        checksum += store.preloadForUpdate(update.key());
      } else {
        readKeys.add(call.request.key());
      }
    }
    store.preloadForGet(readKeys);
    return checksum;
  }

  private void execute(Call call) {
    switch (call.request) {
      case StoreRequest.Get get ->
          store.get(
              get.key(), get.projection(), get.consistency(), document -> respond(call, document));
      case StoreRequest.CompareAndSet update ->
          store.compareAndSet(
              update.key(),
              update.expectedVersion(),
              update.patch(),
              update.attachment(),
              version -> respond(call, writer -> writer.writeSignedVarint(version)));
      case StoreRequest.ListRange range ->
          ((RangeLister) store)
              .listRange(
                  range.key(),
                  range.toKey(),
                  range.limit(),
                  range.sinceVersion(),
                  listing -> respond(call, listing));
      case StoreRequest.ScanKeys scan ->
          store.scanKeys(
              scan.key(),
              scan.filter(),
              scan.limit(),
              keys ->
                  respond(
                      call,
                      writer ->
                          writer.writeList(keys, (key, output) -> output.writeBytes(key.bytes()))));
    }
  }

  private void respond(Call call, Message result) {
    if (call.sessionId != resultSessionId) {
      results.flush();
      resultSessionId = call.sessionId;
    }
    results.add(call.nodeId, call.number, result);
  }
}
