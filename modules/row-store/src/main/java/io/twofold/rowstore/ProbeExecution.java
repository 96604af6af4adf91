package io.twofold.rowstore;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TransactionError;
import io.twofold.replication.ReplicatedStore;
import io.twofold.rowstore.format.IndexKeys;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowEditor;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.lock.Hold;
import io.twofold.transaction.lock.LockMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and runs the probes of unique indexes and foreign keys. Like every command, a probe that
 * must wait returns false and is started again.
 */
record ProbeExecution(RowParticipant participant, RowLoader loader) {

  /** Returns a probe that no row but {@code ownerKey}, or none at all, has an indexed value. */
  static byte[] encodeValueProbe(byte[] valueKey, byte @Nullable [] ownerKey) {
    return new ByteWriter()
        .writeEnum(RowCommand.Type.PROBE_VALUE)
        .writeBytes(valueKey)
        .writeOptional(ownerKey, (key, writer) -> writer.writeBytes(key))
        .toByteArray();
  }

  /** Returns a probe that the row exists which an entry of {@code index} references. */
  static byte[] encodeParentProbe(byte[] parentKey, IndexLayout index) {
    return new ByteWriter()
        .writeEnum(RowCommand.Type.PROBE_PARENT)
        .writeBytes(parentKey)
        .writeString(index.describe())
        .toByteArray();
  }

  /** Returns a command that locks a key which is neither a value key nor an entry key. */
  static byte[] encodeOrderingLock(byte[] valueKey) {
    return new ByteWriter()
        .writeEnum(RowCommand.Type.ORDERING_LOCK)
        .writeBytes(KeyCodec.getSuccessor(valueKey))
        .toByteArray();
  }

  boolean runProbe(RowBranch branch, TableLayout layout, RowCommand probe) throws Rejection {
    return switch (probe.getType()) {
      case PROBE_VALUE -> probeValue(branch, layout, probe);
      case PROBE_PARENT -> probeParent(branch, layout, probe);
      case ORDERING_LOCK ->
          participant.getLockTable().acquire(branch, probe.getKey(), LockMode.EXCLUSIVE, branch)
              != null;
      default -> throw new IllegalArgumentException(probe.getType() + " is no probe");
    };
  }

  /** Locks the value like a lookup, but locks and reads no row (R162). */
  private boolean probeValue(RowBranch branch, TableLayout layout, RowCommand probe)
      throws Rejection {
    byte[] valueKey = probe.getKey().toByteArray();
    byte[] ownerKey = probe.openArguments().readOptional(reader -> reader.readBytes());
    TransactionError refusal = participant.getIndexes().findLookupRefusal(layout, valueKey);
    if (refusal != null) {
      branch.refuse(refusal);
      return false;
    }
    boolean mayHoldText = ownerKey != null && !layout.getDryRunColumns().isEmpty();
    ValueProbe valueProbe =
        new ValueProbe(valueKey, mayHoldText ? layout.getIndexes().findIndex(valueKey) : null);
    if (branch.runningScan == null) {
      branch.runningScan =
          new ScanExecution(participant, branch, layout, valueProbe.createFirstScan());
    }
    for (ScanExecution execution; (execution = branch.runningScan) != null; ) {
      ScanPage entries = execution.lockPage();
      if (entries == null) {
        return false;
      }
      branch.runningScan = null;
      requireNoOtherHolder(layout, valueKey, ownerKey, valueProbe, entries);
      RowCommand.Scan next = valueProbe.findNextScan(execution.getScan(), entries);
      branch.runningScan =
          next == null ? null : new ScanExecution(participant, branch, layout, next);
    }
    return true;
  }

  private void requireNoOtherHolder(
      TableLayout layout,
      byte[] valueKey,
      byte @Nullable [] ownerKey,
      ValueProbe valueProbe,
      ScanPage entries)
      throws Rejection {
    for (ReplicatedStore.Entry entry : entries.entries()) {
      byte[] holderKey = IndexKeys.toRowKey(entry.key());
      if (!Arrays.equals(holderKey, ownerKey) && valueProbe.hasValues(entry)) {

        IndexLayout index = Objects.requireNonNull(layout.getIndexes().findIndex(valueKey));
        throw ownerKey == null
            ? new Rejection(
                ErrorCode.CHECK_FAILED,
                // The caller's token may not cover the referencing table, so no key of it appears.
                "row %s of table %s cannot be deleted: a row in %s references it"
                    .formatted(
                        index.describeValues(valueKey, listParentKeyNames(index)),
                        index.getDefinition().parentTable(),
                        index.describe()))
            : new Rejection(
                ErrorCode.ALREADY_EXISTS,
                "%s cannot have %s in unique %s: %s has that value"
                    .formatted(
                        layout.describeKey(ownerKey),
                        index.describeValues(valueKey),
                        index.describe(),
                        layout.describeKey(holderKey)));
      }
    }
  }

  /** Any lock on a row keeps it from being deleted, and escrow does not delay adds (R163). */
  private boolean probeParent(RowBranch branch, TableLayout layout, RowCommand probe)
      throws Rejection {
    byte[] key = probe.getKey().toByteArray();
    String subject = probe.openArguments().readString();
    Hold ownHold = participant.getLockTable().findHold(branch, key);
    RowHold hold =
        loader.lockAndLoadRow(
            branch, layout, key, ownHold == null ? LockMode.ESCROW : ownHold.getMode());
    if (hold == null) {
      return false;
    }
    if (hold.readOwnRow(new RowEditor()) == null) {
      throw new Rejection(
          ErrorCode.CHECK_FAILED,
          "%s references %s, which does not exist".formatted(subject, layout.describeKey(key)));
    }
    if (!hold.isWriting()) {
      participant.getRowMemory().unloadLargeRow(branch, hold);
    }
    return true;
  }

  /** Returns the index's own names if its parent has since been detached. */
  private List<String> listParentKeyNames(IndexLayout index) {
    Catalog.Table parent =
        participant.getCatalog().tables().get(index.getDefinition().parentTable());
    List<String> names = new ArrayList<>();
    if (parent != null) {
      names.addAll(parent.schema().partitionKey());
      names.addAll(parent.schema().clusteringKey());
    }
    return names.size() == index.getColumnNames().size() ? names : index.getColumnNames();
  }
}
