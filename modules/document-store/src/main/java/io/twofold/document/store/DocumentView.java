package io.twofold.document.store;

import static io.twofold.document.store.DocumentFormat.ATTACHMENT_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.RELOCATED_BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.toDocumentKey;
import static io.twofold.document.store.DocumentFormat.toRecordKey;

import io.twofold.document.json.PathCache;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.replication.ShardView;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows a shard as if each body and each attachment were one record under its document's key, in
 * {@link DocumentFormat#BODY_KEYSPACE} and {@link DocumentFormat#ATTACHMENT_KEYSPACE}. A scan fails
 * unless it stays within one keyspace.
 */
public final class DocumentView implements ShardView {
  private static final byte[] NO_RECORD = {};

  /** The heads that a page may have beyond those of its body records. */
  private static final int COLD_HEAD_COUNT = 256;

  private final ShardView stored;
  private final ColdViewReader coldReader;
  private final Selection selection;
  private @Nullable NavigableMap<ByteKey, byte[]> attachments;

  /** Whether the last page had a cold document. */
  private boolean isAmongColdHeads;

  /** Decides from a head alone. A document that it rejects has an empty body record. */
  public interface Selection {
    boolean includes(ByteKey key, long writeTimeMs);
  }

  public DocumentView(ShardView stored) {
    this(stored, ColdViewReader.NONE);
  }

  public DocumentView(ShardView stored, ColdViewReader coldReader) {
    this(stored, coldReader, (_, _) -> true);
  }

  public DocumentView(ShardView stored, ColdViewReader coldReader, Selection selection) {
    this.selection = selection;
    this.stored = stored;
    this.coldReader = coldReader;
  }

  @Override
  public void scan(Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    byte keyspace = query.fromKey()[0];
    if (Arrays.compareUnsigned(query.fromKey(), query.toKey()) > 0
        || Arrays.compareUnsigned(query.toKey(), new byte[] {(byte) (keyspace + 1)}) > 0) {
      onFailure.accept("fromKey and toKey must ascend within one keyspace");
      return;
    }
    switch (keyspace) {
      case ATTACHMENT_KEYSPACE ->
          loadAttachments(all -> onPage.accept(toPage(all, query)), onFailure);
      case BODY_KEYSPACE -> {
        if (isAmongColdHeads && query.maxCount() > 1) {
          scanBodiesOfNextHeads(query, onPage, onFailure);
        } else {
          scanBodies(query, onPage, onFailure);
        }
      }
      default -> stored.scan(query, onPage, onFailure);
    }
  }

  @Override
  public Cost getCost() {
    return stored.getCost();
  }

  @Override
  public void close() {
    stored.close();
  }

  private void scanBodies(
      Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    stored.scan(
        query,
        page ->
            resolveRelocation(
                page, bodies -> joinHeads(query, bodies, onPage, onFailure), onFailure),
        onFailure);
  }

  /**
   * Ends the range at the heads of one page. Otherwise each page of cold documents would search the
   * rest of the shard, with the deleted records of all moved bodies.
   */
  private void scanBodiesOfNextHeads(
      Query query, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    stored.scan(
        toHeadQuery(query.fromKey(), query.toKey(), Math.min(query.maxCount(), COLD_HEAD_COUNT)),
        heads -> {
          if (!heads.hasMore()) {
            scanBodies(query, onPage, onFailure);
            return;
          }
          byte[] lastKey =
              toRecordKey(BODY_KEYSPACE, toDocumentKey(heads.entries().getLast().key()));
          scanBodies(
              new Query(
                  query.fromKey(),
                  Query.ofKey(lastKey).toKey(),
                  false,
                  query.maxCount(),
                  query.maxBytes()),
              page -> onPage.accept(new ShardView.Page(page.entries(), true)),
              onFailure);
        },
        onFailure);
  }

  private static Query toHeadQuery(byte[] fromBodyKey, byte[] toBodyKey, int maxCount) {
    return new Query(
        toHeadBound(fromBodyKey), toHeadBound(toBodyKey), false, maxCount, Integer.MAX_VALUE);
  }

  /** Ends a page with its first relocated body, if it has one. */
  private void resolveRelocation(
      ShardView.Page page, Consumer<ShardView.Page> onPage, Consumer<String> onFailure) {
    List<Entry> entries =
        new ArrayList<>(
            page.entries().stream()
                .takeWhile(entry -> !BodyRecords.isRelocated(entry.value()))
                .toList());
    if (entries.size() == page.entries().size()) {
      onPage.accept(page);
      return;
    }
    byte[] key = page.entries().get(entries.size()).key();
    byte[] relocatedKey = toRecordKey(RELOCATED_BODY_KEYSPACE, toDocumentKey(key));
    stored.scan(
        relocatedKey,
        Arrays.copyOf(relocatedKey, relocatedKey.length + 1),
        Integer.MAX_VALUE,
        body -> {
          entries.add(
              new Entry(
                  key, body.entries().isEmpty() ? NO_RECORD : body.entries().getFirst().value()));
          onPage.accept(
              new ShardView.Page(
                  entries, page.hasMore() || entries.size() < page.entries().size()));
        },
        onFailure);
  }

  /**
   * Passes on an entry for each head in the range that {@code bodies} covers, so that {@link
   * DocumentFormat#decodeViewBody} detects a record that is missing or incomplete.
   */
  private void joinHeads(
      Query query,
      ShardView.Page bodies,
      Consumer<ShardView.Page> onPage,
      Consumer<String> onFailure) {
    Map<ByteKey, byte[]> records = new HashMap<>();
    bodies.entries().forEach(body -> records.put(toDocumentKey(body.key()), body.value()));
    byte[] toKey =
        bodies.hasMore() ? Query.ofKey(bodies.entries().getLast().key()).toKey() : query.toKey();
    int maxCount = Math.min(query.maxCount(), records.size() + COLD_HEAD_COUNT);
    stored.scan(
        toHeadQuery(query.fromKey(), toKey, maxCount),
        page -> {
          SequencedMap<ByteKey, Head> heads = decodeHeads(page, query.maxBytes());
          boolean hasMore =
              page.hasMore() || bodies.hasMore() || heads.size() < page.entries().size();
          List<Head> coldHeads = heads.values().stream().filter(head -> head.cold != null).toList();
          Consumer<List<byte[]>> onRead =
              coldRecords ->
                  onPage.accept(
                      new ShardView.Page(joinRecords(heads, records, coldRecords), hasMore));
          if (coldHeads.isEmpty()) {
            onRead.accept(List.of());
          } else {
            coldReader.readViewRecords(coldHeads, onRead, onFailure);
          }
        },
        onFailure);
  }

  /** If some heads are cold, omits those after the one whose body exceeds {@code maxBytes}. */
  private SequencedMap<ByteKey, Head> decodeHeads(ShardView.Page page, int maxBytes) {
    SequencedMap<ByteKey, Head> heads = new LinkedHashMap<>();
    PathCache paths = new PathCache();
    long byteCount = 0;
    boolean hasColdHead = false;
    isAmongColdHeads = false;
    for (Entry entry : page.entries()) {
      Head head = new Head();
      head.decode(new ByteReader(entry.value()), paths);
      ByteKey key = toDocumentKey(entry.key());
      isAmongColdHeads |= head.cold != null;
      if (!selection.includes(key, head.writeTimeMs)) {
        head.clear();
      }
      hasColdHead |= head.cold != null;
      if (hasColdHead && byteCount > maxBytes) {
        break;
      }
      heads.put(key, head);
      byteCount += head.size;
    }
    return heads;
  }

  private static List<Entry> joinRecords(
      SequencedMap<ByteKey, Head> heads, Map<ByteKey, byte[]> records, List<byte[]> coldRecords) {
    Iterator<byte[]> nextCold = coldRecords.iterator();
    List<Entry> entries = new ArrayList<>();
    heads.forEach(
        (key, head) -> {
          byte[] record = NO_RECORD;
          if (head.cold != null) {
            record = nextCold.next();
          } else if (head.exists()) {
            record = DocumentFormat.encodeViewRecord(records.getOrDefault(key, NO_RECORD), head);
          }
          entries.add(new Entry(toRecordKey(BODY_KEYSPACE, key), record));
        });
    return entries;
  }

  /** Also maps the end of the body keyspace to that of the head keyspace. */
  private static byte[] toHeadBound(byte[] bodyBound) {
    byte[] bound = bodyBound.clone();
    bound[0] = (byte) (bound[0] - BODY_KEYSPACE + DocumentFormat.HEAD_KEYSPACE);
    return bound;
  }

  private void loadAttachments(
      Consumer<NavigableMap<ByteKey, byte[]>> callback, Consumer<String> onFailure) {
    if (attachments != null) {
      callback.accept(attachments);
      return;
    }
    stored.scan(
        new byte[] {ATTACHMENT_KEYSPACE},
        new byte[] {ATTACHMENT_KEYSPACE + 1},
        Integer.MAX_VALUE,
        page -> {
          if (page.hasMore()) {
            onFailure.accept("its attachments exceed " + Integer.MAX_VALUE + " bytes");
            return;
          }
          NavigableMap<ByteKey, byte[]> loaded = new TreeMap<>();
          Attachments.decodeAll(TransientLog.decodeRecords(ATTACHMENT_KEYSPACE, page.entries()))
              .forEach(
                  (key, attachment) ->
                      loaded.put(
                          new ByteKey(toRecordKey(ATTACHMENT_KEYSPACE, key)),
                          attachment.toBytes()));
          attachments = loaded;
          callback.accept(loaded);
        },
        onFailure);
  }

  private static ShardView.Page toPage(NavigableMap<ByteKey, byte[]> all, Query query) {
    Map<ByteKey, byte[]> records =
        all.subMap(new ByteKey(query.fromKey()), new ByteKey(query.toKey()));
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (Map.Entry<ByteKey, byte[]> record : records.entrySet()) {
      if (byteCount > query.maxBytes() || entries.size() == query.maxCount()) {
        return new ShardView.Page(entries, true);
      }
      entries.add(new Entry(record.getKey().bytes(), record.getValue()));
      byteCount += record.getKey().bytes().length + record.getValue().length;
    }
    return new ShardView.Page(entries, false);
  }
}
