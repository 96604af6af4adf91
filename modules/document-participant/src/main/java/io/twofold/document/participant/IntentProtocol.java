package io.twofold.document.participant;

import static io.twofold.document.store.DocumentStore.Consistency.LINEARIZABLE;

import io.twofold.document.json.Edit;
import io.twofold.document.participant.DocumentBranch.Access;
import io.twofold.document.store.BodyWorker;
import io.twofold.document.store.DocumentStore;
import io.twofold.document.store.MessageEncoder;
import io.twofold.document.store.PreloadableCallback;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Preloading;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes, applies and removes the intent of one document.
 *
 * <p>Each conclusion rests on a successful CAS or a linearizable get (R8). A CAS that reports a
 * conflict proves nothing, so a linearizable get follows wherever the outcome matters.
 */
final class IntentProtocol {
  private final DocumentStore store;
  private final BodyWorker worker;
  private final MessageEncoder encoder = new MessageEncoder();

  IntentProtocol(DocumentStore store, BodyWorker worker) {
    this.worker = worker;
    this.store = store;
  }

  /** Stores a draft's edits as an intent, and sets {@link Access#isPrepared} if that succeeds. */
  void writeIntent(DocumentBranch branch, Access access, Runnable onSettled) {
    ObservedIntent earlier = branch.intents.get(access.key);
    if (earlier != null && earlier.version() == access.version) {
      // A repeated prepare has read the first one's intent, and rewrites nothing (R6).
      long baseVersion = earlier.baseVersion();
      Intent intent = new Intent(branch.getId(), baseVersion, access.draft.getEdits());
      verifyIntent(branch, access, intent, onSettled);
      return;
    }
    Intent intent =
        new Intent(branch.getId(), access.version, List.copyOf(access.draft.getEdits()));
    IntentWrite write = new IntentWrite(branch, access, intent, onSettled);
    if (worker.isInline(branch.writtenBytes)) {
      write.start(encoder.encode(intent));
    } else {
      worker.run(Edit.estimateSize(intent.patch()), intent::toBytes, write::start);
    }
  }

  /** The CAS that stores an intent. */
  private final class IntentWrite extends PreloadableCallback {
    private final DocumentBranch branch;
    private final Access access;
    private final Intent intent;
    private final Runnable onSettled;

    IntentWrite(DocumentBranch branch, Access access, Intent intent, Runnable onSettled) {
      this.branch = branch;
      this.access = access;
      this.intent = intent;
      this.onSettled = onSettled;
    }

    void start(byte[] attachment) {
      store.compareAndSet(access.key, access.version, List.of(), attachment, this);
    }

    @Override
    protected int preload() {
      return branch.getId().coordinatorShard()
          + branch.accesses.size()
          + access.key.bytes().length
          + Preloading.readHeader(onSettled);
    }

    @Override
    public void accept(long version) {
      if (version == DocumentStore.CONFLICT) {
        verifyIntent(branch, access, intent, onSettled);
      } else {
        recordIntent(branch, access, new ObservedIntent(access.key, version, intent));
        onSettled.run();
      }
    }
  }

  /** Finds out whether a retransmission or another participant has stored the same intent. */
  private void verifyIntent(
      DocumentBranch branch, Access access, Intent intent, Runnable onSettled) {
    store.get(
        access.key,
        null,
        LINEARIZABLE,
        document -> {
          if (Arrays.equals(document.attachment(), intent.toBytes())) {
            recordIntent(
                branch, access, new ObservedIntent(access.key, document.version(), intent));
          }
          onSettled.run();
        });
  }

  private static void recordIntent(DocumentBranch branch, Access access, ObservedIntent intent) {
    branch.intents.put(intent);
    access.intentVersion = intent.version();
    access.isPrepared = true;
  }

  /**
   * Applies the intent that a committed token names. A later version means that it was applied,
   * because no one aborts an intent that an unacknowledged commit lists (R3, R4).
   *
   * @param known an intent of the same attempt that was seen on the document
   */
  void commitIntent(IntentToken token, @Nullable ObservedIntent known, Runnable onDurable) {
    if (known == null) {
      readAndCommitIntent(token, onDurable);
    } else if (known.version() == token.version()) {
      applyIntent(token, known.patch(), onDurable);
    } else {
      abortIntent(token.key(), known.version(), () -> readAndCommitIntent(token, onDurable));
    }
  }

  private void readAndCommitIntent(IntentToken token, Runnable onDurable) {
    store.get(
        token.key(),
        null,
        LINEARIZABLE,
        document -> {
          if (document.version() == token.version()) {
            applyIntent(token, Intent.decode(document.attachment()).patch(), onDurable);
          } else {
            onDurable.run();
          }
        });
  }

  private void applyIntent(IntentToken token, List<Edit> patch, Runnable onDurable) {
    store.compareAndSet(
        token.key(),
        token.version(),
        patch,
        DocumentStore.NO_ATTACHMENT,
        version -> {
          Invariants.check(version != DocumentStore.INVALID_PATCH, "a prepared patch applies (R9)");
          if (version == DocumentStore.CONFLICT) {
            readAndCommitIntent(token, onDurable);
          } else {
            onDurable.run();
          }
        });
  }

  /**
   * Removes an intent, only by a CAS on the version that showed it (R8). A conflict needs no retry:
   * an intent that remains is found again, on access or by the sweep.
   */
  void abortIntent(ByteKey key, long version, Runnable onSettled) {
    store.compareAndSet(key, version, List.of(), DocumentStore.NO_ATTACHMENT, _ -> onSettled.run());
  }
}
