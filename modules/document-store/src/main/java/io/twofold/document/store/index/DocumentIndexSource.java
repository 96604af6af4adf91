package io.twofold.document.store.index;

import io.twofold.document.cold.ColdRead;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.BodyScanner;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.Document;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.TieredStore;
import io.twofold.replication.index.IndexBuilder;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The documents from which an {@link IndexBuilder} builds one index. It is readable once every
 * attachment that may predate the index has been replaced (R182).
 */
final class DocumentIndexSource implements IndexBuilder.Source {
  private static final int ATTACHMENT_PAGE_COUNT = 4_096;

  /** Bounds the values in memory, and the work of one loop iteration. */
  private static final int CONCURRENT_READ_COUNT = 32;

  private final DocumentStore store;
  private final @Nullable BodyScanner bodyScanner;
  private final BodyWorker worker;
  private final DocumentIndex index;
  private final ByteKey firstKey;
  private final ByteKey endKey;

  /** The version of each earlier attachment that the last poll has seen. */
  private final Map<ByteKey, Long> awaitedVersions = new TreeMap<>();

  /** Where the listing of attachments continues, or null after its end. */
  private @Nullable ByteKey nextAttachmentKey;

  private boolean isPolling;

  DocumentIndexSource(
      DocumentStore store,
      @Nullable BodyScanner bodyScanner,
      BodyWorker worker,
      DocumentIndex index) {
    this.store = store;
    this.bodyScanner = bodyScanner;
    this.worker = worker;
    this.index = index;
    this.firstKey = DocumentKeys.encode(index.collectionId(), "");
    this.endKey = DocumentKeys.getCollectionEnd(firstKey);
    this.nextAttachmentKey = firstKey;
  }

  @Override
  public boolean isReadable() {
    if (isPolling || store.findOutage(firstKey) != null) {
      return false;
    }
    if (!awaitedVersions.isEmpty()) {
      pollAttachments(List.copyOf(awaitedVersions.keySet()));
    } else if (nextAttachmentKey != null) {
      listAttachments(nextAttachmentKey);
    } else {
      return true;
    }
    return false;
  }

  private void listAttachments(ByteKey fromKey) {
    isPolling = true;
    listKeys(
        fromKey,
        DocumentStore.KeyFilter.WITH_ATTACHMENT,
        ATTACHMENT_PAGE_COUNT,
        keys -> {
          nextAttachmentKey = keys.isEmpty() ? null : DocumentKeys.getSuccessor(keys.getLast());
          pollAttachments(keys);
        });
  }

  private void pollAttachments(List<ByteKey> keys) {
    isPolling = true;
    Countdown.runAll(
        keys,
        (key, onRead) ->
            store.get(
                key,
                null,
                DocumentStore.Consistency.POSSIBLY_STALE,
                document -> {
                  long awaitedVersion =
                      awaitedVersions.computeIfAbsent(key, _ -> document.version());
                  if (!document.hasAttachment() || document.version() != awaitedVersion) {
                    awaitedVersions.remove(key);
                  }
                  onRead.run();
                }),
        () -> isPolling = false);
  }

  @Override
  public void readPage(byte[] fromKey, int maxCount, Consumer<IndexBuilder.Page> onRead) {
    if (bodyScanner == null) {
      listKeys(
          new ByteKey(fromKey),
          DocumentStore.KeyFilter.WITH_BODY,
          maxCount,
          keys -> new PageRead(keys, keys, new ArrayList<>(), onRead).readFrom(0));
    } else {
      bodyScanner.scanBodies(
          new ByteKey(fromKey),
          maxCount,
          bodies ->
              worker.run(
                  Long.MAX_VALUE, () -> indexBodies(bodies, onRead), read -> read.readFrom(0)));
    }
  }

  /** Runs on a worker, and returns the read of the bodies that the scan has omitted. */
  private PageRead indexBodies(List<BodyScanner.Body> bodies, Consumer<IndexBuilder.Page> onRead) {
    List<ByteKey> unreadKeys = new ArrayList<>();
    List<byte[]> entryKeys = new ArrayList<>();
    for (BodyScanner.Body scanned : bodies) {
      JsonTree body = scanned.decodeBody();
      ByteKey entryKey = body == null ? null : index.findEntry(scanned.key(), body);
      if (body == null) {
        unreadKeys.add(scanned.key());
      } else if (entryKey != null) {
        entryKeys.add(entryKey.bytes());
      }
    }
    return new PageRead(
        bodies.stream().map(BodyScanner.Body::key).toList(), unreadKeys, entryKeys, onRead);
  }

  private void listKeys(
      ByteKey fromKey,
      DocumentStore.KeyFilter filter,
      int maxCount,
      Consumer<List<ByteKey>> onListed) {
    store.scanKeys(
        fromKey,
        filter,
        maxCount,
        keys -> onListed.accept(keys.stream().filter(key -> key.compareTo(endKey) < 0).toList()));
  }

  /** Completes a page by a get of each unread document. */
  private final class PageRead {
    private final String readPath = index.getReadPath();
    private final List<ByteKey> keys;
    private final List<ByteKey> unreadKeys;
    private final Consumer<IndexBuilder.Page> onRead;
    private final List<byte[]> entryKeys;
    private @Nullable String blockage;

    PageRead(
        List<ByteKey> keys,
        List<ByteKey> unreadKeys,
        List<byte[]> entryKeys,
        Consumer<IndexBuilder.Page> onRead) {
      this.keys = keys;
      this.unreadKeys = unreadKeys;
      this.entryKeys = entryKeys;
      this.onRead = onRead;
    }

    void readFrom(int fromIndex) {
      if (blockage != null) {
        onRead.accept(new IndexBuilder.Page(List.of(), keys.getFirst().bytes(), blockage));
      } else if (fromIndex == unreadKeys.size()) {
        byte[] nextKey = keys.isEmpty() ? null : DocumentKeys.getSuccessor(keys.getLast()).bytes();
        onRead.accept(new IndexBuilder.Page(entryKeys, nextKey, null));
      } else {
        int toIndex = Math.min(unreadKeys.size(), fromIndex + CONCURRENT_READ_COUNT);
        if (store instanceof TieredStore tiered) {
          tiered.getColdHeads().prefetchBodies(unreadKeys.subList(fromIndex, toIndex));
        }
        Countdown.runAll(
            unreadKeys.subList(fromIndex, toIndex),
            this::readDocument,
            () -> worker.loop().execute(() -> readFrom(toIndex)));
      }
    }

    private void readDocument(ByteKey key, Runnable onCompleted) {
      store.get(
          key,
          readPath,
          DocumentStore.Consistency.POSSIBLY_STALE,
          document -> {
            if (document.cold() != null) {
              var _ =
                  ((TieredStore) store)
                      .getColdHeads()
                      .readRecord(document.cold())
                      .thenAccept(
                          read ->
                              worker.loop().execute(() -> addColdEntry(key, read, onCompleted)));
              return;
            }
            if (document.isBodyLost()) {
              blockage = "a document " + Document.LOST_BODY_MESSAGE;
            }
            byte[] value = document.value();
            addEntry(
                value == null ? 0 : value.length,
                () -> index.findEntry(key, new JsonTree(value), readPath),
                onCompleted);
          });
    }

    private void addColdEntry(ByteKey key, ColdRead read, Runnable onCompleted) {
      switch (read) {
        case ColdRead.Found found ->
            addEntry(
                Long.MAX_VALUE,
                () -> index.findEntry(key, new JsonTree(found.decodeText())),
                onCompleted);
        case ColdRead.Failed(String cause) -> {
          blockage = cause;
          onCompleted.run();
        }
      }
    }

    private void addEntry(long byteCount, Supplier<@Nullable ByteKey> task, Runnable onCompleted) {
      worker.<@Nullable ByteKey>run(
          byteCount,
          task,
          entryKey -> {
            if (entryKey != null) {
              entryKeys.add(entryKey.bytes());
            }
            onCompleted.run();
          });
    }
  }
}
