package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toDocumentKey;
import static io.twofold.document.store.DocumentFormat.toRecordKey;

import io.twofold.document.json.JsonTree;
import io.twofold.document.json.PathCache;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.InternalLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the small bodies of consecutive documents by range scans, which bypass the read cache. */
public final class BodyScanner {
  private static final InternalLimit PAGE_BYTES =
      new InternalLimit("body_scan_page_bytes", 256 << 10, 16);

  /** A document with a body. Its {@code record} is null unless the scan has read that. */
  public record Body(ByteKey key, int size, byte @Nullable [] record) {
    /** Returns the body on any thread, or null if it needs a {@link DocumentStore#get}. */
    public @Nullable JsonTree decodeBody() {
      return record == null || BodyRecords.isRelocated(record)
          ? null
          : DocumentFormat.decodeIntactBody(record, size);
    }
  }

  private final ReplicatedStore records;
  private final PathCache paths = new PathCache();

  BodyScanner(ReplicatedStore records) {
    this.records = records;
  }

  /**
   * Lists up to {@code limit} documents of {@code fromKey}'s collection, from that key on. An empty
   * page ends the scan. Each body is of some time during the call.
   */
  public void scanBodies(ByteKey fromKey, int limit, Consumer<List<Body>> callback) {
    records.scan(
        toRecordKey(HEAD_KEYSPACE, fromKey),
        toRecordKey(HEAD_KEYSPACE, DocumentKeys.getCollectionEnd(fromKey)),
        limit,
        Integer.MAX_VALUE,
        heads -> readRecords(selectPage(heads), callback));
  }

  /** Returns the first documents that fit a page, or else only the first. */
  private List<Body> selectPage(List<ReplicatedStore.Entry> heads) {
    List<Body> page = new ArrayList<>(heads.size());
    Head head = new Head();
    long byteCount = 0;
    for (ReplicatedStore.Entry entry : heads) {
      head.decode(new ByteReader(entry.value()), paths);
      byteCount += head.size;
      if (byteCount > getPageBytes() && !page.isEmpty()) {
        break;
      }
      page.add(new Body(toDocumentKey(entry.key()), head.size, null));
    }
    return page;
  }

  private void readRecords(List<Body> page, Consumer<List<Body>> callback) {
    if (page.isEmpty() || page.getFirst().size > getPageBytes()) {
      callback.accept(page);
      return;
    }
    records.scan(
        toRecordKey(BODY_KEYSPACE, page.getFirst().key),
        toRecordKey(BODY_KEYSPACE, DocumentKeys.getSuccessor(page.getLast().key)),
        page.size(),
        2 * getPageBytes(),
        entries -> {
          Map<ByteKey, byte[]> recordsByKey = new HashMap<>();
          entries.forEach(entry -> recordsByKey.put(toDocumentKey(entry.key()), entry.value()));
          callback.accept(
              page.stream()
                  .map(body -> new Body(body.key, body.size, recordsByKey.get(body.key)))
                  .toList());
        });
  }

  private int getPageBytes() {
    return records.loop().getLimit(PAGE_BYTES);
  }
}
