package io.twofold.backup;

import io.twofold.backup.cut.Cut;
import io.twofold.backup.cut.DriverRequest;
import io.twofold.backup.cut.ShardRequest;
import io.twofold.backup.cut.ShardRequest.Kind;
import io.twofold.backup.cut.ShardResponse;
import io.twofold.backup.cut.ViewAddress;
import io.twofold.model.Catalog;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.topology.CatalogCodec;
import io.twofold.transaction.ScanPage;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Reads the views of one cut through a node. Thread-safe. */
final class CutReader implements AutoCloseable {
  /** Views that wait for their turn need their leases renewed. */
  private static final int PAGES_PER_RENEWAL = 32;

  private final UnaryOperator<byte[]> transport;
  private final Cut cut;
  private final AtomicLong pageCount = new AtomicLong();

  /** Takes the cut. */
  CutReader(UnaryOperator<byte[]> transport) {
    this.transport = transport;
    this.cut = Cut.decode(call(new DriverRequest.TakeCut()));
  }

  Catalog readCatalog() {
    return CatalogCodec.decode(
        callView(cut.views().getFirst(), cut.createRequest(Kind.GET_CATALOG)));
  }

  Cut getCut() {
    return cut;
  }

  void readKeyspace(ViewAddress view, int keyspace, EntryHandler handler) throws IOException {
    KeyRange range = KeyRange.ofKeyspace(keyspace);
    for (byte[] fromKey = range.from(); fromKey != null; ) {
      if (pageCount.incrementAndGet() % PAGES_PER_RENEWAL == 0) {
        call(new DriverRequest.Broadcast(cut.views(), cut.createRequest(Kind.RENEW)));
      }
      ScanPage page = readPage(view, fromKey, range.to());
      for (ReplicatedStore.Entry entry : page.entries()) {
        handler.accept(new KeyValue(entry.key(), entry.value()));
      }
      fromKey = page.resumeKey();
    }
  }

  void closeView(ViewAddress view) {
    sendClose(new DriverRequest.Call(view, cut.createRequest(Kind.CLOSE)));
  }

  @Override
  public void close() {
    sendClose(new DriverRequest.Broadcast(cut.views(), cut.createRequest(Kind.CLOSE)));
  }

  private ScanPage readPage(ViewAddress view, byte[] fromKey, byte[] toKey) {
    return ScanPage.decode(
        callView(
            view,
            cut.createRequest(Kind.READ, writer -> writer.writeBytes(fromKey).writeBytes(toKey))));
  }

  private ByteReader callView(ViewAddress view, ShardRequest request) {
    return ShardResponse.decodeBody(call(new DriverRequest.Call(view, request)));
  }

  private void sendClose(DriverRequest request) {
    try {
      call(request);
    } catch (TwofoldException _) {
      // The view's lease ends it.
    }
  }

  private ByteReader call(DriverRequest request) {
    return new ByteReader(transport.apply(request.toBytes()));
  }
}
