package io.twofold.document.external;

import io.twofold.document.json.PathCache;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.Versions;
import io.twofold.replication.ValueCache;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The latest known state of records, and the bodies that were requested last. */
final class RecordCache {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int BODY_OVERHEAD_BYTES = 256;
  private static final byte[] INVALID = {};

  /** Covers the reads of one commit, and the start of the next. */
  private static final long LARGE_BODY_RETENTION_MS = 2_000;

  /** One write reads a body up to four times, and one of megabytes takes most of a second. */
  private record LargeBody(ByteKey key, StoredDocument document, Cancellable expiry) {}

  private final EventLoop loop;
  private final ByteBudget.Account account;
  private @Nullable LargeBody largeBody;

  private final ValueCache states;
  private final SequencedMap<ByteKey, StoredDocument> bodies = new LinkedHashMap<>();
  private final PathCache paths = new PathCache();
  private final ByteWriter writer = new ByteWriter();
  private long bodyBytes;

  /** Precedes each entry of {@link #states}, so that raising it invalidates them all. */
  private long generation;

  /** {@code firstGeneration} must exceed every generation of an earlier user of {@code states}. */
  RecordCache(EventLoop loop, ByteBudget.Account account, ValueCache states, long firstGeneration) {
    this.loop = loop;
    this.account = account;
    this.states = states;
    this.generation = firstGeneration;
  }

  /** Changes with each {@link #invalidateAll}. */
  long getGeneration() {
    return generation;
  }

  @Nullable RecordState find(ByteKey key) {
    byte[] entry = states.find(toCacheKey(key));
    if (entry == null || entry.length == 0) {
      return null;
    }
    ByteReader reader = new ByteReader(entry);
    return Versions.decode(reader) == generation ? RecordState.decode(reader, paths) : null;
  }

  @Nullable RecordState findWithBody(ByteKey key) {
    RecordState state = find(key);
    if (state == null) {
      return null;
    }
    StoredDocument body = state.outline().exists() ? findBody(key) : StoredDocument.MISSING;
    return body == null
        ? null
        : new RecordState(
            state.version(), state.attachment(), body.outline(), body.storedSize(), body);
  }

  private @Nullable StoredDocument findBody(ByteKey key) {
    return largeBody != null && largeBody.key.equals(key) ? largeBody.document : bodies.get(key);
  }

  /** Records a state. Unless {@code isSameBody}, a cached body no longer belongs to it. */
  void put(ByteKey key, RecordState state, boolean isSameBody) {
    writer.truncate(0);
    state.encode(Versions.encode(generation, writer));
    states.put(toCacheKey(key), writer.toByteArray());
    if (!isSameBody) {
      removeBody(key);
    }
  }

  /** Adds the body of the state that was just put. */
  void putBody(ByteKey key, StoredDocument document) {
    removeBody(key);
    if (countBytes(document) <= MAX_BODY_BYTES) {
      bodies.put(key, document);
      bodyBytes += countBytes(document);
    } else {
      removeLargeBody();
      if (account.tryReserve(countBytes(document), ByteBudget.Priority.LOW)) {
        Cancellable expiry = loop.schedule(LARGE_BODY_RETENTION_MS, this::removeLargeBody);
        largeBody = new LargeBody(key, document, expiry);
      }
    }
    while (bodyBytes > MAX_BODY_BYTES) {
      removeBody(bodies.sequencedKeySet().getFirst());
    }
  }

  void invalidate(ByteKey key) {
    states.put(toCacheKey(key), INVALID);
    removeBody(key);
  }

  void invalidateAll() {
    generation++;
    bodies.clear();
    bodyBytes = 0;
    removeLargeBody();
  }

  private void removeLargeBody() {
    if (largeBody != null) {
      largeBody.expiry.cancel();
      account.release(countBytes(largeBody.document));
      largeBody = null;
    }
  }

  private void removeBody(ByteKey key) {
    if (largeBody != null && largeBody.key.equals(key)) {
      removeLargeBody();
    }
    StoredDocument removed = bodies.remove(key);
    bodyBytes -= removed == null ? 0 : countBytes(removed);
  }

  private static int countBytes(StoredDocument document) {
    return BODY_OVERHEAD_BYTES + document.outline().size() + document.attachment().length;
  }

  private static byte[] toCacheKey(ByteKey key) {
    return DocumentFormat.toRecordKey(DocumentFormat.EXTERNAL_CACHE_KEYSPACE, key);
  }
}
