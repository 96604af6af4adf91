package io.twofold.document.participant;

import io.twofold.api.wire.DocumentOperationView;
import io.twofold.api.wire.DocumentOperationView.Kind;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.document.store.index.IndexDirectory;
import io.twofold.document.store.index.IndexUpdate;
import io.twofold.model.Catalog;
import io.twofold.model.TableIndexes;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.CommandCursor;
import io.twofold.transaction.Probe;
import io.twofold.transaction.ScanPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The probes of unique indexes on documents (R160, R186). A probe is a lookup of one value, which
 * must find no document but the one that claims it.
 */
final class UniqueProbes {
  /** The command that a shard answers with the report of its {@link Probe}s. */
  private static final byte[] LIST_COMMAND =
      encodeCommand(DocumentCommand.LIST_PROBES, new byte[0]);

  /** The owner's entry and one other. Further pages follow if those are obsolete. */
  private static final int PAGE_ENTRY_COUNT = 2;

  private static final int PAGE_BYTES = 64 << 10;

  private UniqueProbes() {}

  /** Asks for probes if {@code write} may give its document a unique value. */
  static void requestIfAffected(
      DocumentOperationView write, Catalog.DocumentCollection collection, BoundOperation bound) {
    List<TableIndexes.Index> definitions = collection.indexes().definitions();
    Kind kind = write.kind();
    for (int position = 0; position < definitions.size() && kind != Kind.DELETE; position++) {
      TableIndexes.Index definition = definitions.get(position);
      if (isEnforced(definition)
          && new DocumentIndex(collection.id(), definition)
              .isAffectedBy(
                  kind == Kind.PUT || kind == Kind.INSERT ? "" : write.path().toString(),
                  kind == Kind.APPEND)) {
        bound.requestProbes(LIST_COMMAND);
      }
    }
  }

  /** Lists a probe for each unique value that the drafts add. Their entries must be current. */
  static byte[] encodeReport(DocumentBranch branch) {
    IndexDirectory directory = branch.participant.entryWriter().getDirectory();
    Map<ByteKey, Integer> operationIndexes = mapLastWrites(branch);
    boolean hasOrderingLocks =
        Feature.DOCUMENT_ORDERING_LOCKS.isEnabledAt(branch.participant.loop().getClusterVersion());
    List<Probe> probes = new ArrayList<>();
    Probe orderingLock = null;
    for (DocumentHold hold : branch.listDocuments()) {
      hold.probedEntries = listClaims(hold.indexUpdate, directory);
      for (ByteKey entryKey : hold.probedEntries) {
        int operationIndex = operationIndexes.getOrDefault(hold.key, TransactionError.NO_OPERATION);
        probes.add(
            new Probe(
                operationIndex, null, encodeCommand(DocumentCommand.PROBE, entryKey.bytes())));
        if (orderingLock == null) {
          byte[] valueKey = EntryKeys.getValueKey(entryKey.bytes());
          orderingLock =
              new Probe(
                  operationIndex, valueKey, encodeCommand(DocumentCommand.ORDERING_LOCK, valueKey));
        }
      }
    }
    long catalogVersion = directory.getCatalog().version();
    return hasOrderingLocks
        ? Probe.encodeReport(catalogVersion, probes, orderingLock)
        : Probe.encodeReport(catalogVersion, probes);
  }

  private static byte[] encodeCommand(int type, byte[] key) {
    return new ByteWriter().writeByte(type).writeBytes(key).toByteArray();
  }

  /** Returns whether {@code update} claims a unique value for which no probe was listed. */
  static boolean hasUnlistedClaim(DocumentHold hold, IndexUpdate update) {
    return !update.addedKeys().isEmpty()
        && !hold.probedEntries.containsAll(
            listClaims(update, hold.branch.participant.entryWriter().getDirectory()));
  }

  private static List<ByteKey> listClaims(IndexUpdate update, IndexDirectory directory) {
    List<ByteKey> claims = new ArrayList<>();
    for (ByteKey entryKey : update.addedKeys()) {
      DocumentIndex index = directory.findIndex(entryKey.bytes());
      if (index != null
          && isEnforced(index.definition())
          && !EntryKeys.hasNullValue(EntryKeys.getValueKey(entryKey.bytes()))) {
        claims.add(entryKey);
      }
    }
    return claims;
  }

  /** Passes on a document other than that of {@code entryKey} which has its values, or null. */
  static void findOtherHolder(
      DocumentBranch branch,
      DocumentIndex index,
      ByteKey entryKey,
      Consumer<@Nullable ByteKey> callback) {
    ScanRange range = ScanRange.ofValue(EntryKeys.getValueKey(entryKey.bytes()));
    readPage(branch, index, entryKey, range, callback);
  }

  private static void readPage(
      DocumentBranch branch,
      DocumentIndex index,
      ByteKey entryKey,
      ScanRange range,
      Consumer<@Nullable ByteKey> callback) {
    DocumentCommand.Scan scan =
        new DocumentCommand.Scan(
            range.fromKey(),
            range.toKey(),
            index.getPaths().getFirst(),
            PAGE_ENTRY_COUNT,
            PAGE_BYTES,
            null);
    Consumer<byte[]> onPage =
        encoded -> {
          ScanPage page = ScanPage.decode(new ByteReader(encoded));
          ByteKey holder =
              page.entries().stream()
                  .filter(entry -> !Arrays.equals(entry.key(), entryKey.bytes()))
                  .map(entry -> EntryKeys.toDocumentKey(entry.key()))
                  .findFirst()
                  .orElse(null);
          byte[] resumeKey = page.resumeKey();
          if (holder != null || resumeKey == null) {
            callback.accept(holder);
          } else {
            ScanRange rest = new ScanRange(new ByteKey(resumeKey), range.toKey(), range.valueKey());
            readPage(branch, index, entryKey, rest, callback);
          }
        };
    new LookupExecution(branch, new DocumentCommand.Lookup(scan, range.valueKey()), index, onPage)
        .start();
  }

  private static boolean isEnforced(TableIndexes.Index definition) {
    return definition.isUnique() && definition.phase() != TableIndexes.Phase.BUILDING;
  }

  /** Returns the operation of the running request that has last written each document. */
  private static Map<ByteKey, Integer> mapLastWrites(DocumentBranch branch) {
    Map<ByteKey, Integer> operationIndexes = new HashMap<>();
    CommandView command = new CommandView();
    CommandCursor commands = new CommandCursor().moveTo(branch.getCommands());
    for (commands.rewind(); commands.hasCommand(); commands.advance()) {
      if (command.wrap(commands.bytes()).changesDocument()) {
        operationIndexes.put(command.copyKey(), commands.operationIndex());
      }
    }
    return operationIndexes;
  }
}
