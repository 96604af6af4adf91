package io.twofold.document.participant;

import io.twofold.document.json.Draft;
import io.twofold.document.json.JsonTree;
import io.twofold.document.store.RangeLister;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.Branch;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a participant knows about one attempt. Any of it may be outdated (R8). It is the
 * continuation of its own commands.
 */
final class DocumentBranch extends Branch implements Runnable {
  /**
   * Keys that a scan has covered.
   *
   * @param version that of its {@link RangeLister.Listing}
   * @param documentCount the {@link #documentCount} at its end; it found all other keys absent
   * @param examinedEntries for a range of an index, the entries whose documents it read; else null
   */
  record ScannedRange(
      ByteKey fromKey,
      ByteKey toKey,
      long version,
      int documentCount,
      @Nullable Set<ByteKey> examinedEntries) {}

  /** An intent of this attempt that a get has shown at {@code version}. */
  record InheritedIntent(long version, long baseVersion, IndexUpdate indexUpdate) {}

  private static final int MAX_UNCOUNTED_BODY_BYTES = 512;

  final DocumentParticipant participant;

  /** The number of documents that the attempt has read or written. */
  int documentCount;

  int writtenDocumentCount;
  int writtenBytes;

  /** The total size of the bodies that the drafts have loaded. */
  long loadedBytes;

  /** Whether {@link CommandRunner#resume} is on the stack. */
  boolean isRunning;

  /** Whether that call must take another step. */
  boolean isResumed;

  /** The document of the current command, if that is a write and has its lock. */
  @Nullable DocumentHold writtenDocument;

  /** The plain write that the current command has become, if that is a {@link RuleWrite}. */
  RuleWrite.@Nullable Accepted resolvedWrite;

  /** The keys that the request's commands lock exclusively, once a read has needed them. */
  @Nullable Set<ByteKey> exclusiveKeys;

  /** The catalog version of the {@link EntryWriter}'s latest pass, unless a write has followed. */
  long indexedCatalogVersion = EntryWriter.OUTDATED;

  /** Where that pass continues, or null after its end. */
  @Nullable DocumentHold nextIndexedDocument;

  /** Null until a command has examined a body. */
  @Nullable ExecutionBudget budget;

  /** For how long the attempt has waited for cold bodies. */
  int coldWaitMs;

  /** The scan that is reading its documents, if any. */
  @Nullable ScanExecution runningScan;

  /** The documents for which the prepare or the commit still waits. */
  int pendingWriteCount;

  /** Whether a compare-and-set was reported that is only as durable as the host's log. */
  boolean hasLoggedWrite;

  /** A commit or abort that waits until every CAS of the prepare has a known outcome. */
  @Nullable Runnable deferredResolution;

  private List<ScannedRange> scannedRanges = List.of();
  private @Nullable Map<ByteKey, InheritedIntent> inheritedIntents;

  private int reservedLockCount;
  private boolean hasEnded;

  DocumentBranch(DocumentParticipant participant) {
    this.participant = participant;
  }

  @Override
  public void run() {
    participant.commands().resume(this);
  }

  @Nullable DocumentHold getFirstDocument() {
    return DocumentHold.findOpen(getFirstHold());
  }

  /** Returns the open holds, in locking order. */
  List<DocumentHold> listDocuments() {
    List<DocumentHold> holds = new ArrayList<>(documentCount);
    for (DocumentHold hold = getFirstDocument(); hold != null; hold = hold.getNextDocument()) {
      holds.add(hold);
    }
    return holds;
  }

  List<ScannedRange> getScannedRanges() {
    return scannedRanges;
  }

  void addScannedRange(ScannedRange range) {
    if (scannedRanges.isEmpty()) {
      scannedRanges = new ArrayList<>();
    }
    scannedRanges.add(range);
  }

  Map<ByteKey, InheritedIntent> getInheritedIntents() {
    return inheritedIntents != null ? inheritedIntents : Map.of();
  }

  /** Returns false, and changes nothing, if {@code key} already has one. */
  boolean addInheritedIntent(ByteKey key, InheritedIntent intent) {
    if (inheritedIntents == null) {
      inheritedIntents = new LinkedHashMap<>();
    }
    return inheritedIntents.putIfAbsent(key, intent) == null;
  }

  void removeInheritedIntent(ByteKey key) {
    if (inheritedIntents != null) {
      inheritedIntents.remove(key);
    }
  }

  @Override
  protected boolean isWriting(Hold hold) {
    return hold.getMode() == LockMode.EXCLUSIVE;
  }

  @Override
  protected long preload() {
    long checksum = preloadFields();
    DocumentHold hold = (DocumentHold) getLastHold();
    if (hold != null && hold.isPrepared) {
      byte[] intent = hold.intentPatch.bytes();
      checksum += participant.store().preloadForUpdate(hold.key);
      checksum += hold.key.bytes().length + intent[intent.length / 2] + intent[intent.length - 1];
    }
    return checksum;
  }

  long preloadFields() {
    return super.preload() + pendingWriteCount + getScannedRanges().size();
  }

  /** Returns whether the request is a one-shot transaction that writes, or spans shards. */
  boolean isDistributedOneShot() {
    return isCommitting() && getRequestNumber() == 1 && isDistributed();
  }

  boolean hasWaiters() {
    for (Hold hold = getFirstHold(); hold != null; hold = hold.getNext()) {
      if (hold.getLock().hasWaiters()) {
        return true;
      }
    }
    return false;
  }

  /** Counts the text that following one path in {@code draft} may scan. */
  void addPathCost(Draft draft) {
    if (draft.getSize() > MAX_UNCOUNTED_BODY_BYTES && draft.hasBody()) {
      addExaminedBytes(Math.min(draft.getSize(), JsonTree.MAX_RUN_BYTES));
    }
  }

  void addExaminedBytes(long byteCount) {
    if (budget == null) {
      budget = new ExecutionBudget();
    }
    budget.addExaminedBytes(byteCount);
  }

  /** As {@link #reserveData}, for the attempt's locks and {@code furtherCount} more. */
  boolean reserveLocks(int furtherCount) {
    int missingCount = getHoldCount() + furtherCount - reservedLockCount;
    if (missingCount <= 0) {
      return true;
    }
    reservedLockCount += missingCount;
    return reserveData((long) missingCount * BYTES_PER_LOCK);
  }

  void unloadBodies() {
    listDocuments().forEach(hold -> hold.getDraft().unloadBody());
    releaseData(loadedBytes);
    loadedBytes = 0;
  }

  /** Does nothing after its first call. */
  void endOnce() {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    end();
  }
}
