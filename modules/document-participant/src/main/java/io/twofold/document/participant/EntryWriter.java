package io.twofold.document.participant;

import io.twofold.document.cold.ColdBody;
import io.twofold.document.json.EditCursor;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Patch;
import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.index.CollectionIndexes;
import io.twofold.document.store.index.IndexDirectory;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.model.Catalog;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.Branch;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes and locks the index entries that an attempt's drafts change (R180). It runs at the end
 * of each request and before each lookup, so many edits of a document cost one computation.
 */
final class EntryWriter {
  static final long OUTDATED = -1;

  private final DocumentParticipant participant;
  private final Supplier<Catalog> catalog;
  private final EditCursor edits = new EditCursor();
  private IndexDirectory directory = IndexDirectory.EMPTY;

  EntryWriter(DocumentParticipant participant, Supplier<Catalog> catalog) {
    this.participant = participant;
    this.catalog = catalog;
  }

  IndexDirectory getDirectory() {
    IndexDirectory newest = directory.followCatalog(catalog.get());
    if (!newest.equals(directory)) {
      directory = newest;
    }
    return newest;
  }

  /**
   * Returns whether every draft's entries are current and locked. Otherwise the request has been
   * refused, or {@code branch} will run and must call this again.
   */
  boolean updateEntries(DocumentBranch branch) {
    IndexDirectory current = getDirectory();
    if (current.isEmpty()) {
      return true;
    }
    if (branch.indexedCatalogVersion != current.getCatalog().version()) {
      branch.indexedCatalogVersion = current.getCatalog().version();
      branch.nextIndexedDocument = branch.getFirstDocument();
    }
    for (DocumentHold hold; (hold = branch.nextIndexedDocument) != null; ) {
      if (hold.getDraft().hasEdits() && !updateDocument(hold, current.getIndexes(hold.key))) {
        return false;
      }
      branch.nextIndexedDocument = hold.getNextDocument();
    }
    return true;
  }

  /** Returns a draft's update under the present indexes, or null if that has not been computed. */
  @Nullable IndexUpdate findCurrentUpdate(DocumentHold hold) {
    return findUpdate(hold, getDirectory().getIndexes(hold.key));
  }

  private @Nullable IndexUpdate findUpdate(DocumentHold hold, CollectionIndexes indexes) {
    if (hold.indexUpdate.indexVersion() == indexes.getVersion()) {
      return hold.indexUpdate;
    }
    boolean isAffected = indexes.isAffectedBy(hold.getDraft().viewEdits(edits));
    edits.wrap(Patch.EMPTY);
    return isAffected ? null : indexes.getEmptyUpdate();
  }

  private boolean updateDocument(DocumentHold hold, CollectionIndexes indexes) {
    DocumentBranch branch = hold.branch;
    IndexUpdate update = findUpdate(hold, indexes);
    if (update != null) {
      hold.indexUpdate = update;
      return update.addedKeys().isEmpty() || lockNewEntries(branch, update);
    }
    if (branch.budget != null && branch.budget.deferIfExhausted(participant.loop(), branch)) {
      return false;
    }
    if (hold.wasPresent && !hasColdEntries(hold, indexes)) {
      participant.access().reread(hold, "", old -> computeUpdate(hold, indexes, old.value()));
    } else {
      computeUpdate(hold, indexes, null);
    }
    return false;
  }

  private static boolean hasColdEntries(DocumentHold hold, CollectionIndexes indexes) {
    return hold.cold != null && hold.cold.indexVersion() == indexes.getVersion();
  }

  private boolean lockNewEntries(DocumentBranch branch, IndexUpdate update) {
    for (ByteKey entryKey : update.addedKeys()) {
      if (!participant.indexLocks().lockNewEntry(branch, entryKey)) {
        return false;
      }
    }
    return branch.reserveLocks(0);
  }

  private void computeUpdate(
      DocumentHold hold, CollectionIndexes indexes, byte @Nullable [] oldText) {
    DocumentBranch branch = hold.branch;
    Patch patch = hold.getDraft().getPatch();
    ValueMapping mapping = ValueMapping.of(participant.store());
    long byteCount = (long) patch.size() + (oldText == null ? 0 : oldText.length);
    branch.addExaminedBytes(byteCount + 8L * Branch.BYTES_PER_LOCK);
    ColdBody cold = oldText == null ? hold.cold : null;
    Supplier<Runnable> task =
        () -> {
          try {
            IndexUpdate update =
                cold != null
                    ? indexes.computeColdUpdate(hold.key, cold, patch)
                    : indexes.computeUpdate(hold.key, oldText, patch, mapping);
            return () -> onUpdateComputed(hold, update);
          } catch (EditException _) {
            // Another program has changed an external document, but not its version (R27).
            return () -> branch.refuse(participant.createConflictError(hold.key));
          }
        };
    participant.access().examineValue(branch, byteCount, task, Runnable::run);
  }

  private static void onUpdateComputed(DocumentHold hold, IndexUpdate update) {
    // The intent and the lock table each have a copy of the keys.
    long byteCount =
        Stream.concat(update.addedKeys().stream(), update.removedKeys().stream())
            .mapToLong(key -> 3L * key.bytes().length)
            .sum();
    if (hold.branch.reserveData(byteCount)) {
      hold.indexUpdate = update;
      hold.branch.run();
    }
  }
}
