package io.twofold.backup;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Tiering;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.DriverRequest;
import io.twofold.snapshot.cut.Salvage;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.snapshot.cut.ShardRequest.Kind;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.snapshot.cut.ViewAddress;
import io.twofold.storage.KeyRange;
import io.twofold.storage.KeyValue;
import io.twofold.topology.metadata.CatalogCodec;
import io.twofold.transaction.ScanPage;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads the views of one cut through a node. Thread-safe. */
final class CutReader implements AutoCloseable {

  private final UnaryOperator<byte[]> transport;
  private final Cut cut;
  private final String historyId;
  private final @Nullable Salvage salvage;
  private final int clusterVersion;
  private final Cancellable renewals;

  /** Shared by the pages in flight, and exclusive to a page that is repeated. */
  private final ReadWriteLock pageLock = new ReentrantReadWriteLock(true);

  /** Takes the cut. */
  CutReader(UnaryOperator<byte[]> transport, RenewalTimer timer) {
    this.transport = transport;
    ByteReader response = call(new DriverRequest.TakeCut());
    this.cut = Cut.decode(response);
    this.historyId = response.readString();
    this.salvage = response.readOptional(Salvage::decode);
    this.clusterVersion = response.hasRemaining() ? response.readVarintAsInt() : 0;
    this.renewals =
        timer.scheduleRepeating(
            cut.lease().getRenewalIntervalMs(), () -> broadcastRequest(Kind.RENEW));
  }

  /** A backup holds the bodies of cold documents, so its catalog names no cold tier. */
  Catalog readCatalog() {
    return CatalogCodec.decode(
            callView(cut.views().getFirst(), cut.createRequest(Kind.GET_CATALOG)))
        .withTiering(Tiering.NONE);
  }

  String getHistoryId() {
    return historyId;
  }

  /** Returns the highest version whose formats the cut may hold, or 0 from release 0.6.0. */
  int getClusterVersion() {
    return clusterVersion;
  }

  Cut getCut() {
    return cut;
  }

  @Nullable Salvage getSalvage() {
    return salvage;
  }

  void readKeyspace(ViewAddress view, int keyspace, EntryHandler handler) throws IOException {
    KeyRange range = KeyRange.ofKeyspace(keyspace);
    for (byte[] fromKey = range.from(); fromKey != null; ) {

      ScanPage page = readPage(view, fromKey, range.to());
      for (ReplicatedStore.Entry entry : page.entries()) {
        handler.accept(new KeyValue(entry.key(), entry.value()));
      }
      fromKey = page.resumeKey();
    }
  }

  void closeView(ViewAddress view) {
    sendBestEffort(new DriverRequest.Call(view, cut.createRequest(Kind.CLOSE)));
  }

  @Override
  public void close() {
    renewals.cancel();
    broadcastRequest(Kind.CLOSE);
  }

  private void broadcastRequest(Kind kind) {
    sendBestEffort(new DriverRequest.Broadcast(cut.views(), cut.createRequest(kind)));
  }

  /**
   * On a slow link this reader's other pages can fill the node's {@code buffer_budget} for longer
   * than the transport retries, and slow ones can delay it on its replica. So an OVERLOADED page is
   * repeated once, with no other in flight.
   */
  private ScanPage readPage(ViewAddress view, byte[] fromKey, byte[] toKey) {
    try {
      return readPageUnderLock(pageLock.readLock(), view, fromKey, toKey);
    } catch (TwofoldException e) {
      if (e.getError().code() != ErrorCode.OVERLOADED) {
        throw e;
      }
      return readPageUnderLock(pageLock.writeLock(), view, fromKey, toKey);
    }
  }

  private ScanPage readPageUnderLock(Lock lock, ViewAddress view, byte[] fromKey, byte[] toKey) {
    lock.lock();
    try {
      return ScanPage.decode(
          callView(
              view,
              cut.createRequest(
                  Kind.READ, writer -> writer.writeBytes(fromKey).writeBytes(toKey))));
    } finally {
      lock.unlock();
    }
  }

  private ByteReader callView(ViewAddress view, ShardRequest request) {
    return ShardResponse.decodeBody(call(new DriverRequest.Call(view, request)));
  }

  private void sendBestEffort(DriverRequest request) {
    try {
      call(request);
    } catch (TwofoldException _) {
      // After a failed CLOSE the lease ends the view, and a failed RENEW is repeated.
    }
  }

  private ByteReader call(DriverRequest request) {
    return new ByteReader(transport.apply(request.toBytes()));
  }
}
