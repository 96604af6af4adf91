package io.twofold.document.store;

import io.twofold.model.ShardId;
import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;

/** Serves a {@link DocumentStore} to {@link RemoteDocumentStore}s. */
public final class DocumentStoreServer {
  private final DocumentStore store;
  private final MessageBatch results;

  /** The caller to which the open batch of results goes. */
  private long resultSessionId;

  private record Call(int nodeId, long sessionId, long number) {}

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
    while (batch.hasRemaining()) {
      long number = batch.readVarint();
      execute(
          new Call(senderNodeId, sessionId, number),
          StoreRequest.decode(MessageBatch.readItem(batch)));
    }
  }

  private void execute(Call call, StoreRequest request) {
    switch (request) {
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
