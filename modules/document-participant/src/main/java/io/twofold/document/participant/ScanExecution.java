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
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Locks and reads one shard's page of a scan: it finds the page's end, locks the range, lists the
 * range again and reads each document as a get would.
 *
 * <p>The range lock only makes writers wait. That the range has gained no key rests on the {@link
 * Confirmation}, since another participant may serve the shard (R8).
 */
final class ScanExecution {

  private final DocumentParticipant participant;
  private final DocumentBranch branch;
  private final DocumentCommand.Scan scan;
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
          ByteKey start = DocumentKeys.encode(DocumentKeys.getCollectionId(scan.key()), "");
          ByteKey end = DocumentKeys.getCollectionEnd(scan.key());
          lockRange(
              participant
                  .scannedRanges()
                  .add(
                      branch,
                      new ByteWriter().writeRaw(end.bytes()),
                      scan.key().bytes(),
                      endKey.bytes(),
                      new ScannedRanges.Range(start.bytes(), end.bytes(), end.bytes())));
        });
  }

  private void lockRange(byte[] lockKey) {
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
    ((RangeLister) participant.store())
        .listRange(
            scan.key(),
            endKey,
            scan.getExaminedCount() + 1,
            RangeLister.NO_VERSION,
            listing -> {
              if (branch.isActive()) {
                listedVersion = listing.version();
                endKey =
                    listing.keys().size() > scan.getExaminedCount()
                        ? listing.keys().getLast()
                        : endKey;
                onListed.accept(listing.keys());
              }
            });
  }

  private void readDocuments(List<ByteKey> storedKeys) {
    storedKeys.stream()
        .filter(key -> key.compareTo(scan.key()) >= 0 && key.compareTo(endKey) < 0)
        .forEach(unreadKeys::add);
    for (Hold hold = null;
        (hold = branch.findNextHoldIn(scan.key().bytes(), endKey.bytes(), hold)) != null; ) {
      if (hold instanceof DocumentHold document && document.isOpen()) {
        unreadKeys.add(document.key);
      }
    }
    if (branch.reserveLocks(unreadKeys.size())
        && branch.reserveData(unreadKeys.stream().mapToLong(key -> key.bytes().length).sum())) {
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
        branch.releaseData(reservedBytes);
        branch.addScannedRange(
            new DocumentBranch.ScannedRange(
                scan.key(), endKey, listedVersion, branch.documentCount));
        onPage.accept(
            new ScanPage(entries, endKey.equals(scan.toKey()) ? null : endKey.bytes()).toBytes());
      } else if (!budget.deferIfExhausted(participant.loop(), this::resume)) {
        readDocument(unreadKeys.removeFirst());
      }
    }
    isRunning = false;
  }

  private void readDocument(ByteKey key) {
    new DocumentRead(
            branch,
            key,
            scan.getReadPath(),
            false,
            (hold, value) -> selectValue(key, hold.getDraft(), value))
        .run();
  }

  private void selectValue(ByteKey key, Draft draft, byte @Nullable [] value) {
    budget.addExaminedBytes(8L * Branch.BYTES_PER_LOCK + draft.getSize());
    if (!draft.exists()) {
      resume();
    } else if (scan.filter() == null) {
      addDocument(key, requireNonNullElse(value, CommandResults.EMPTY));
    } else {
      participant
          .access()
          .<byte @Nullable []>examineValue(
              branch,
              value == null ? 0 : value.length,
              () ->
                  scan.selectValue(value, scan.getReadPath(), ValueMapping.of(participant.store())),
              selected -> {
                if (selected == null) {
                  skipDocument(draft);
                } else {
                  addDocument(key, selected);
                }
              });
    }
  }

  private void skipDocument(Draft draft) {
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
