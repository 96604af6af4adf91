package io.twofold.document.participant;

import static java.util.Objects.requireNonNullElse;

import io.twofold.document.json.Draft;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.RangeLister;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.Branch;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.ExecutionBudget;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.ScannedRanges;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Locks and reads one shard's page of a scan: it finds the page's end, locks the range, lists the
 * range again and reads each document as a get would.
 *
 * <p>The range lock only makes writers wait. That the range has gained no key rests on the {@link
 * Confirmation}, since another participant may serve the shard (R8).
 */
sealed class ScanExecution permits LookupExecution {

  final DocumentParticipant participant;
  final DocumentBranch branch;
  final DocumentCommand.Scan scan;
  private final Consumer<byte[]> onPage;
  private final ExecutionBudget budget = new ExecutionBudget();
  private final NavigableSet<ByteKey> unreadKeys = new TreeSet<>();
  private final List<Entry> entries = new ArrayList<>();
  private ByteKey endKey;
  private long listedVersion;
  private long pageBytes;

  /** The size of the documents that the filter has rejected. */
  private long rejectedBytes;

  /** The values of {@link #entries}, which count as data until the page is a result. */
  private long reservedBytes;

  private boolean isRunning;
  private boolean isResumed;

  ScanExecution(
      DocumentParticipant participant,
      DocumentBranch branch,
      DocumentCommand.Scan scan,
      Consumer<byte[]> onPage) {
    this.participant = participant;
    this.branch = branch;
    this.scan = scan;
    this.onPage = onPage;
    this.endKey = scan.toKey();
  }

  /** Returns whether a key of the lock table names a scanned range. */
  static boolean isRangeLockKey(ByteKey key) {
    return key.compareTo(DocumentKeys.getCollectionEnd(key)) >= 0;
  }

  void start() {
    listKeys(
        _ -> {
          if (branch.reserveData(
              ScannedRanges.estimateRangeBytes(scan.key().bytes(), endKey.bytes()))) {
            lockRange(addRange(endKey));
          }
        });
  }

  /** As {@link ScannedRanges#add}, for the keys from the scan's first up to {@code toKey}. */
  byte[] addRange(ByteKey toKey) {
    ByteKey start = DocumentKeys.encode(DocumentKeys.getCollectionId(scan.key()), "");
    ByteKey end = DocumentKeys.getCollectionEnd(scan.key());
    return participant
        .scannedRanges()
        .add(
            branch,
            new ByteWriter().writeRaw(end.bytes()),
            scan.key().bytes(),
            toKey.bytes(),
            new ScannedRanges.Range(start.bytes(), end.bytes(), end.bytes()));
  }

  /** Lists stored keys from the scan's first on, possibly stale. */
  void listStoredKeys(ByteKey toKey, int limit, Consumer<RangeLister.Listing> onListed) {
    ((RangeLister) participant.store())
        .listRange(scan.key(), toKey, limit, RangeLister.NO_VERSION, branch::isActive, onListed);
  }

  /** Returns the keys from the scan's first up to {@code toKey} that the attempt may have added. */
  List<ByteKey> listOwnKeys(ByteKey toKey) {
    List<ByteKey> keys = new ArrayList<>();
    for (Hold hold = null;
        (hold = branch.findNextHoldIn(scan.key().bytes(), toKey.bytes(), hold)) != null; ) {
      if (hold instanceof DocumentHold document && document.isOpen()) {
        keys.add(document.key);
      }
    }
    return keys;
  }

  /** Takes the shared lock that covers the page, and then reads it. */
  final void lockRange(byte[] lockKey) {
    if (branch.isActive()
        && participant
                .lockTable()
                .acquire(branch, lockKey, LockMode.SHARED, () -> lockRange(lockKey))
            != null) {
      listKeys(this::readDocuments);
    }
  }

  /** Lists the page's keys, and lowers {@link #endKey} to the first key after them. */
  private void listKeys(Consumer<List<ByteKey>> onListed) {
    listStoredKeys(
        endKey,
        scan.getExaminedCount() + 1,
        listing -> {
          if (branch.isActive()) {
            listedVersion = listing.version();
            endKey =
                listing.keys().size() > scan.getExaminedCount() ? listing.keys().getLast() : endKey;
            onListed.accept(listing.keys());
          }
        });
  }

  private void readDocuments(List<ByteKey> storedKeys) {
    storedKeys.stream()
        .filter(key -> key.compareTo(scan.key()) >= 0 && key.compareTo(endKey) < 0)
        .forEach(unreadKeys::add);
    unreadKeys.addAll(listOwnKeys(endKey));
    if (branch.reserveLocks(unreadKeys.size())
        && branch.reserveData(unreadKeys.stream().mapToLong(key -> key.bytes().length).sum())) {
      branch.runningScan = this;
      resume();
    }
  }

  /** Reads the next document. A synchronous callback loops instead of recursing. */
  private void resume() {
    isResumed = true;
    if (isRunning) {
      return;
    }
    isRunning = true;
    while (isResumed && branch.isActive()) {
      isResumed = false;
      if (unreadKeys.isEmpty()) {
        branch.runningScan = null;
        branch.releaseData(reservedBytes);
        branch.addScannedRange(
            new DocumentBranch.ScannedRange(
                scan.key(), endKey, listedVersion, branch.documentCount, getExaminedEntries()));
        onPage.accept(
            new ScanPage(entries, endKey.equals(scan.toKey()) ? null : endKey.bytes()).toBytes());
      } else if (!budget.deferIfExhausted(participant.loop(), this::resume)) {
        readDocument(unreadKeys.removeFirst());
      }
    }
    isRunning = false;
  }

  /** Returns what {@link DocumentBranch.ScannedRange#examinedEntries} is after this scan. */
  @Nullable Set<ByteKey> getExaminedEntries() {
    return null;
  }

  Stream<ByteKey> streamUnreadDocuments() {
    return unreadKeys.stream();
  }

  /** Reads the document of a listed key, and passes the result to {@link #onExamined}. */
  void readDocument(ByteKey key) {
    new DocumentRead(
            branch,
            key,
            scan.getReadPath(),
            false,
            (hold, value) -> selectValue(key, hold.getDraft(), value))
        .run();
  }

  private void selectValue(ByteKey key, Draft draft, byte @Nullable [] value) {
    if (!draft.exists() || scan.filter() == null) {
      onExamined(
          key, draft, draft.exists() ? requireNonNullElse(value, CommandResults.EMPTY) : null);
      return;
    }
    participant
        .access()
        .<byte @Nullable []>examineValue(
            branch,
            value == null ? 0 : value.length,
            () -> scan.selectValue(value, scan.getReadPath(), ValueMapping.of(participant.store())),
            selected -> onExamined(key, draft, selected));
  }

  /** Continues after a document. {@code selected} is its result, or null if it has none. */
  final void onExamined(ByteKey key, Draft draft, byte @Nullable [] selected) {
    budget.addExaminedBytes(8L * Branch.BYTES_PER_LOCK + draft.getSize());
    if (ColdAccess.hasWaitedLong(branch) && !unreadKeys.isEmpty()) {
      endPageAt(unreadKeys.first());
    }
    if (selected != null) {
      addDocument(key, selected);
      return;
    }
    rejectedBytes += draft.getSize();
    if (rejectedBytes > scan.maxBytes() && !unreadKeys.isEmpty()) {
      endPageAt(unreadKeys.first());
    }
    resume();
  }

  private void endPageAt(ByteKey key) {
    endKey = key;
    unreadKeys.clear();
  }

  private void addDocument(ByteKey key, byte[] value) {
    pageBytes += key.bytes().length + value.length;
    if (entries.size() <= scan.maxCount() && scan.admits(key, pageBytes)) {
      if (!branch.reserveData(value.length)) {
        return;
      }
      reservedBytes += value.length;
      entries.add(new Entry(key.bytes(), value));
    } else {
      endPageAt(key);
    }
    resume();
  }
}
