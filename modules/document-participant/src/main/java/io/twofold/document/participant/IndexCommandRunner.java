package io.twofold.document.participant;

import static java.util.Objects.requireNonNull;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.document.store.index.EntryKeys;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.CommandResults;
import org.jspecify.annotations.Nullable;

/** Runs lookups and probes for the {@link CommandRunner}. */
final class IndexCommandRunner {
  private IndexCommandRunner() {}

  /** The entries of the attempt's drafts must be current. */
  static void startCommand(DocumentBranch branch, DocumentCommand.IndexCommand command) {
    DocumentParticipant participant = branch.participant;
    CommandRunner commands = participant.commands();
    if (command instanceof DocumentCommand.ListProbes) {
      byte[] report = UniqueProbes.encodeReport(branch);
      commands.completeGet(
          branch, requireNonNull(branch.getFirstDocument()).key, report, report.length);
      return;
    }
    ByteKey collectionKey = EntryKeys.toCollectionKey(command.key());
    if (!participant.access().checkAvailable(branch, collectionKey)) {
      return;
    }
    DocumentIndex index = participant.entryWriter().getDirectory().findIndex(command.key().bytes());
    if (index == null) {
      branch.refuse(
          new TransactionError(ErrorCode.LOCK_LOST, "an index of the transaction was dropped"));
    } else if (command instanceof DocumentCommand.OrderingLock(ByteKey valueKey)) {
      if (participant.indexLocks().lockClaimOrder(branch, valueKey)) {
        commands.completeCommand(branch, CommandResults.EMPTY);
      }
    } else if (command instanceof DocumentCommand.Lookup lookup) {
      new LookupExecution(
              branch,
              lookup,
              index,
              page -> commands.completeGet(branch, collectionKey, page, page.length))
          .start();
    } else {
      UniqueProbes.findOtherHolder(
          branch,
          index,
          command.key(),
          holder -> completeProbe(branch, index, command.key(), holder));
    }
  }

  private static void completeProbe(
      DocumentBranch branch, DocumentIndex index, ByteKey entryKey, @Nullable ByteKey otherHolder) {
    CommandRunner commands = branch.participant.commands();
    if (otherHolder == null) {
      commands.completeCommand(branch, CommandResults.EMPTY);
      return;
    }
    commands.reject(
        branch,
        ErrorCode.ALREADY_EXISTS,
        EntryKeys.toDocumentKey(entryKey.bytes()),
        "cannot have the values of document '%s' in unique index %s"
            .formatted(DocumentKeys.getName(otherHolder), index.definition().name()));
  }
}
