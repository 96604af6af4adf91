package io.twofold.document.participant;

import static java.util.Objects.requireNonNull;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.json.Draft;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.Patch;
import io.twofold.document.store.Document;
import io.twofold.document.store.LoggedWriteCallback;
import io.twofold.document.store.Preloadable;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.lock.Hold;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An attempt's lock on a document, with what it has read and written there. It is open once the
 * document is read, and it is the callback of a write's get and compare-and-sets.
 */
final class DocumentHold extends Hold
    implements Consumer<Document>, LoggedWriteCallback, Preloadable {
  @SuppressWarnings("NullAway.Init") // DocumentAccess sets both before it returns the hold.
  DocumentBranch branch;

  @SuppressWarnings("NullAway.Init")
  ByteKey key;

  /** The version on which everything that the attempt has read here rests. */
  long version;

  /** The store's invalidation count before that version was read. */
  int invalidationCount;

  /** Whether that version has a body. */
  boolean wasPresent;

  /** Where that version's body is, if it is cold. The draft then never loads it (R272). */
  @Nullable ColdBody cold;

  /** The number of documents that the attempt had opened before. */
  int openIndex;

  /** Whether {@link DocumentBranch#writtenDocumentCount} includes it. */
  boolean isWritten;

  /** Whether the draft has passed {@link PatchValidation} and may be replaced in a write group. */
  boolean isDraftValidated;

  /** Whether an intent with {@link #intentPatch} is durable, or is in the host's log. */
  boolean isPrepared;

  /** Whether the compare-and-set in progress applies the intent, rather than writes it. */
  boolean isCommitting;

  /** How many compare-and-sets have tried to write the intent. */
  int intentWriteCount;

  /** The version of the document with that intent. */
  long intentVersion;

  Patch intentPatch = Patch.EMPTY;

  /** How the draft changes the index entries. Each edit resets it; see {@link EntryWriter}. */
  IndexUpdate indexUpdate = IndexUpdate.NONE;

  /** The added entries for which {@link UniqueProbes} has listed a probe. */
  List<ByteKey> probedEntries = List.of();

  private @Nullable Draft draft;

  /** The other voters in the header of the draft's first edit, which an earlier step may lack. */
  private List<ShardId> headerVoters = List.of();

  /** Returns the first open hold from {@code hold} on, in its owner's order. */
  static @Nullable DocumentHold findOpen(@Nullable Hold hold) {
    DocumentHold document = (DocumentHold) hold;
    while (document != null && !document.isOpen()) {
      document = (DocumentHold) document.getNext();
    }
    return document;
  }

  @Nullable DocumentHold getNextDocument() {
    return findOpen(getNext());
  }

  void open(Document document) {
    version = document.version();
    wasPresent = document.outline().exists();
    cold = document.cold();
    openIndex = branch.documentCount++;
    draft = new Draft(document.outline());
  }

  boolean isOpen() {
    return draft != null;
  }

  Draft getDraft() {
    return requireNonNull(draft);
  }

  /**
   * As {@link Draft#tryApply(EditCursor, ByteWriter)}. A first edit is put behind its intent's
   * header, so that the intent of most writes needs no further copy.
   */
  boolean tryApply(EditCursor edit, ByteWriter buffer) {
    if (!getDraft().hasEdits()) {
      headerVoters = branch.otherVoters();
    }
    buffer.truncate(0);
    return getDraft().tryApply(edit, Intent.encodeHeader(branch, version, 1, buffer));
  }

  /** Returns whether the bytes of {@link #intentPatch} start with the intent's header. */
  boolean isIntentEncoded() {
    return intentPatch.editCount() == 1
        && !indexUpdate.hasKeys()
        && headerVoters.equals(branch.otherVoters());
  }

  /** Returns the attachment that prepares {@link #intentPatch} on {@link #version}. */
  byte[] encodeIntent() {
    return isIntentEncoded()
        ? intentPatch.bytes()
        : Intent.encode(branch, version, intentPatch, indexUpdate);
  }

  @Override
  public long preload() {
    return branch.preloadFields() + (isCommitting ? 0 : intentVersion + key.bytes().length);
  }

  @Override
  public void acceptLogged(long newVersion) {
    branch.hasLoggedWrite = true;
    accept(newVersion);
  }

  @Override
  public void accept(Document document) {
    branch.participant.commands().onDocumentRead(this, document);
  }

  @Override
  public void accept(long newVersion) {
    if (isCommitting) {
      branch.participant.intents().onIntentApplied(this, newVersion);
    } else {
      branch.participant.intents().onIntentWritten(this, newVersion);
    }
  }
}
