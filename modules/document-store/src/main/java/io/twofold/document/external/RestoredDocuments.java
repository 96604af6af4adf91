package io.twofold.document.external;

import static io.twofold.document.store.DocumentFormat.BODY_KEYSPACE;
import static io.twofold.document.store.DocumentFormat.HEAD_KEYSPACE;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Patch;
import io.twofold.document.json.WriteTimes;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.external.RestoreLoader;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the documents that a restore has put in a shard's own storage to its database. The shard
 * serves nothing until they are deleted there, so a new leader can simply begin again.
 */
final class RestoredDocuments implements RestoreLoader.Target {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredDocuments.class);
  private static final byte[] END_KEY = {BODY_KEYSPACE + 1};

  private final ReplicatedStore log;
  private final ExternalDocumentStore store;
  private final Consumer<String> onFailure;
  private int pendingCount;
  private boolean hasLoadedAny;

  RestoredDocuments(ReplicatedStore log, ExternalDocumentStore store, Consumer<String> onFailure) {
    this.log = log;
    this.store = store;
    this.onFailure = onFailure;
  }

  RestoreLoader createLoader() {
    return new RestoreLoader(
        log, DocumentFormat.toRecordKey(BODY_KEYSPACE, DocumentKeys.MIN_KEY), END_KEY, this);
  }

  @Override
  public boolean isCongested() {
    return store.isCongested();
  }

  @Override
  public void finishLoad(Runnable onLoaded) {
    if (hasLoadedAny) {
      log.deleteRange(new byte[] {HEAD_KEYSPACE}, END_KEY);
    }
    log.whenDurable(onLoaded);
  }

  @Override
  public void writePage(List<ReplicatedStore.Entry> page, byte[] nextKey, Runnable onPageWritten) {
    hasLoadedAny = true;
    pendingCount = page.size();
    Runnable onWritten =
        () -> {
          if (--pendingCount == 0) {
            onPageWritten.run();
          }
        };
    for (ReplicatedStore.Entry entry : page) {
      Edit replacement = Edit.decode(new ByteReader(entry.value()));
      if (replacement instanceof Edit.Replace(byte[] value, long timeMs, boolean hasLongId)
          && timeMs == WriteTimes.NONE) {
        replacement = new Edit.Replace(value, WriteTimes.UNSTAMPED, hasLongId);
      }
      writeIfAbsent(DocumentFormat.toDocumentKey(entry.key()), List.of(replacement), onWritten);
    }
  }

  private void writeIfAbsent(ByteKey key, List<Edit> patch, Runnable onWritten) {
    store.get(
        key,
        null,
        DocumentStore.Consistency.LINEARIZABLE,
        document -> {
          if (document.outline().exists()) {
            onWritten.run();
          } else {
            writeVersion(key, document.version(), patch, onWritten);
          }
        });
  }

  private void writeVersion(ByteKey key, long version, List<Edit> patch, Runnable onWritten) {
    store.compareAndSet(
        key,
        version,
        patch,
        DocumentStore.NO_ATTACHMENT,
        result -> {
          if (result == DocumentStore.INVALID_PATCH) {
            store.validatePatch(
                key,
                version,
                Patch.of(patch),
                () -> true,
                violation -> reportFailure(key, violation == null ? null : violation.cause()));
          } else if (result == DocumentStore.CONFLICT && !store.isDropped(key)) {
            writeIfAbsent(key, patch, onWritten);
          } else {
            onWritten.run();
          }
        });
  }

  private void reportFailure(ByteKey key, @Nullable EditException violation) {
    String problem =
        "it cannot store the restored document '%s': %s"
            .formatted(DocumentKeys.getName(key), violation == null ? "" : violation.getMessage());
    LOG.error("shard {} cannot use its database: {}", log.shard(), problem);
    onFailure.accept(problem);
  }
}
