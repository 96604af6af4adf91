package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.document.json.JsonTree;
import io.twofold.document.json.Outline;
import io.twofold.document.json.Patch;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentStore;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * A minimal {@link DocumentStore}, which shows that the participant needs only the interface. Calls
 * are synchronous. Possibly stale gets can be served from an earlier state.
 */
class MemoryDocumentStore implements DocumentStore {
  private record Stored(long version, byte[] attachment, byte[] body) {}

  private static final Stored NEVER_WRITTEN = new Stored(0, NO_ATTACHMENT, null);

  private final NavigableMap<ByteKey, Stored> documents = new TreeMap<>();
  private Map<ByteKey, Stored> staleDocuments = documents;
  private List<Runnable> heldWrites;

  /** Whether a successful CAS reports a conflict, as its retransmission would. */
  boolean losesReplies;

  /** Whether the next CAS reports a conflict and writes nothing, as a stale leader's would. */
  boolean failsNextWrite;

  /** Whether the next successful CAS is visible but never reported as durable. */
  boolean dropsNextReply;

  int writeCount;
  int bodyReadCount;
  String outage;
  private int invalidationCount;

  /** Replaces every body and keeps its version, as an accepted write of another program can. */
  void acceptForeignWrite(String json) {
    documents.replaceAll(
        (_, stored) -> new Stored(stored.version, stored.attachment, json.getBytes(UTF_8)));
    invalidationCount++;
  }

  @Override
  public int getInvalidationCount(ByteKey key) {
    return invalidationCount;
  }

  @Override
  public String findOutage(ByteKey key) {
    return outage;
  }

  /** Serves all later possibly stale gets from the present state. */
  void freezeStaleReads() {
    staleDocuments = new TreeMap<>(documents);
  }

  /** Delays the next CAS until the result is run. */
  Runnable holdNextWrite() {
    List<Runnable> writes = new ArrayList<>();
    heldWrites = writes;
    return () -> writes.getFirst().run();
  }

  String readBody(ByteKey key) {
    byte[] body = documents.getOrDefault(key, NEVER_WRITTEN).body;
    return body == null ? null : new String(body, UTF_8);
  }

  byte[] readAttachment(ByteKey key) {
    return documents.getOrDefault(key, NEVER_WRITTEN).attachment;
  }

  long countIntents() {
    return documents.values().stream().filter(stored -> stored.attachment.length > 0).count();
  }

  @Override
  public void get(
      ByteKey key, String projection, Consistency consistency, Consumer<Document> callback) {
    Stored stored =
        (consistency == Consistency.LINEARIZABLE ? documents : staleDocuments)
            .getOrDefault(key, NEVER_WRITTEN);
    bodyReadCount += projection == null ? 0 : 1;
    byte[] value = projection == null ? null : new JsonTree(stored.body).read(projection);
    callback.accept(
        new Document(stored.version, stored.attachment, Outline.ofText(stored.body), value));
  }

  @Override
  public void compareAndSet(
      ByteKey key, long version, Patch patch, byte[] attachment, LongConsumer callback) {
    if (heldWrites != null) {
      heldWrites.add(() -> compareAndSet(key, version, patch, attachment, callback));
      heldWrites = null;
      return;
    }
    Stored stored = documents.getOrDefault(key, NEVER_WRITTEN);
    if (stored.version != version || failsNextWrite) {
      failsNextWrite = false;
      callback.accept(CONFLICT);
      return;
    }
    JsonTree body = new JsonTree(stored.body);
    patch.decodeEdits().forEach(body::apply);
    documents.put(key, new Stored(version + 1, attachment, body.read("")));
    writeCount++;
    if (dropsNextReply) {
      dropsNextReply = false;
      return;
    }
    callback.accept(losesReplies ? CONFLICT : version + 1);
  }

  @Override
  public void scanKeys(
      ByteKey fromKey, KeyFilter filter, int limit, Consumer<List<ByteKey>> callback) {
    Predicate<Stored> isListed =
        stored ->
            filter == KeyFilter.WITH_BODY ? stored.body != null : stored.attachment.length > 0;
    callback.accept(
        documents.tailMap(fromKey).keySet().stream()
            .filter(key -> isListed.test(documents.get(key)))
            .limit(limit)
            .toList());
  }

  @Override
  public boolean isCongested() {
    return false;
  }
}
