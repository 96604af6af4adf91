package io.twofold.rowstore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.twofold.api.wire.FeedWire;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.rowstore.format.DryRunColumns;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.RowCodec;
import io.twofold.rowstore.format.RowKeys;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.CommandResults;
import io.twofold.transaction.textheld.ExactInputs;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a write of an attached table the values that PostgreSQL will store: it rounds sums of
 * {@code real} columns, and has the database check and compute the others in a dry run (R170).
 */
final class WriteCompleter {
  private final StoreRestrictions restrictions;

  /** A finished dry run, which the command finds when it starts again. */
  record Verdict(TableLayout layout, RowDryRun dryRun, RowDryRun.Outcome outcome) {}

  WriteCompleter(StoreRestrictions restrictions) {
    this.restrictions = restrictions;
  }

  /**
   * Returns whether a command on an attached table may run. One that could take a default from the
   * catalog first awaits a check that began after its request arrived (R330). Returns false if the
   * branch must wait or has ended.
   */
  boolean confirmDefaults(
      RowBranch branch, TableLayout layout, RowCommand command, boolean isCreatingAdd) {
    if (!isCreatingAdd && !omitsConstantDefault(layout, command)) {
      return true;
    }
    int tableId = RowKeys.decodeTableId(command.getKey());
    StoreRestrictions.DefaultCheck check = branch.defaultCheck;
    if (check == null || !check.includesTable(tableId)) {
      branch.defaultCheck = restrictions.joinDefaultCheck(tableId, branch);
      return branch.defaultCheck == null;
    }
    TransactionError error = check.findError(tableId);
    if (error != null) {
      branch.refuse(error);
    }
    return check.isFinished() && error == null;
  }

  private static boolean omitsConstantDefault(TableLayout layout, RowCommand command) {
    if (command.getType() != RowCommand.Type.WRITE
        || command.getWriteKind() == RowCommand.WriteKind.UPDATE) {
      return false;
    }
    BitSet writtenIndexes = command.listWrittenIndexes();
    List<Column> columns = layout.getValueColumns();
    return IntStream.range(0, columns.size())
        .anyMatch(
            index ->
                !writtenIndexes.get(index)
                    && !layout.isDropped(index)
                    && !columns.get(index).traits().isComputed());
  }

  /**
   * Returns the row to store, with the write for the feed if the command asks for it (R171).
   * Returns null if the branch must wait or has ended. The branch holds the row's exclusive lock.
   */
  RuleEvaluator.@Nullable Effect completeWrite(
      RowBranch branch,
      TableLayout layout,
      RowCommand command,
      byte @Nullable [] oldRow,
      byte[] afterImage)
      throws Rejection {
    boolean isWholeRow = oldRow == null || isPut(command);
    BitSet writtenIndexes = command.listWrittenIndexes();
    byte[] row =
        convertCopiedTypes(layout, command, oldRow, roundReals(layout, afterImage, writtenIndexes));
    DryRunColumns columns = layout.getDryRunColumns();
    if (columns.needsDryRun(writtenIndexes, isWholeRow)) {
      BitSet omittedIndexes =
          isWholeRow ? columns.listOmittedIndexes(writtenIndexes) : new BitSet();
      if (isWholeRow) {
        writtenIndexes.set(0, layout.getValueColumns().size());
      }
      row =
          findCheckedRow(
              branch,
              layout,
              command,
              new RowDryRun(
                  new ByteKey(command.getKey().toByteArray()),
                  oldRow == null ? null : new ByteKey(oldRow),
                  new ByteKey(row),
                  writtenIndexes,
                  omittedIndexes,
                  command.isExported()));
      if (row == null) {
        return null;
      }
      requireAllowedReferences(layout, command, oldRow, row);
    }
    return new RuleEvaluator.Effect(
        row,
        command.reportsWrite()
            ? encodeFeedWrite(layout, command, isWholeRow ? null : oldRow, row)
            : CommandResults.EMPTY);
  }

  /**
   * Returns the stored values of the computed defaults to which {@code add} adds in a new row, by
   * value index. Returns null if the branch must wait or has ended.
   */
  @Nullable Map<Integer, Value> findDefaults(RowBranch branch, TableLayout layout, RowCommand add)
      throws Rejection {

    BitSet indexes = DryRunColumns.listIndexes(add.getValues());
    indexes.and(layout.getDryRunColumns().listOmittedIndexes(new BitSet()));
    if (indexes.isEmpty()) {
      return Map.of();
    }
    RowDryRun dryRun =
        RowDryRun.ofDefaults(
            new ByteKey(add.getKey().toByteArray()),
            new ByteKey(RowCodec.encode(layout.createDefaultValues())),
            indexes);
    byte[] row = findAcceptedRow(branch, layout, add, dryRun);
    if (row == null) {
      return null;
    }
    Value[] values = layout.decodeValues(row);
    return indexes.stream().boxed().collect(toMap(index -> index, index -> values[index]));
  }

  private byte @Nullable [] findCheckedRow(
      RowBranch branch, TableLayout layout, RowCommand command, RowDryRun dryRun) throws Rejection {
    byte[] row = findAcceptedRow(branch, layout, command, dryRun);
    if (row != null) {
      requireAllowedChanges(layout, command, dryRun.newRow().bytes(), row);
      if (command.isExported()) {
        requireExportedValues(layout, command, dryRun.newRow().bytes(), row);
      }
    }
    return row;
  }

  private byte @Nullable [] findAcceptedRow(
      RowBranch branch, TableLayout layout, RowCommand command, RowDryRun dryRun) throws Rejection {
    Verdict verdict = dryRun.computesOnlyDefaults() ? branch.defaultsVerdict : branch.dryRunVerdict;
    if (verdict == null || !verdict.layout().equals(layout) || !verdict.dryRun().equals(dryRun)) {
      requireValid(layout, dryRun.key().bytes(), dryRun.newRow().bytes());
      restrictions.startDryRun(
          dryRun,
          branch::isActive,
          outcome -> {
            if (dryRun.computesOnlyDefaults()) {
              branch.defaultsVerdict = new Verdict(layout, dryRun, outcome);
            } else {
              branch.dryRunVerdict = new Verdict(layout, dryRun, outcome);
            }
            branch.run();
          });
      return null;
    }
    return switch (verdict.outcome()) {
      case RowDryRun.Accepted(ByteKey row) -> row.bytes();
      case RowDryRun.Rejected(ErrorCode code, String message) ->
          throw new Rejection(
              code,
              "PostgreSQL rejects %s: %s"
                  .formatted(RowEvaluator.describeRow(layout, command), message));
      case RowDryRun.Failed(TransactionError error) -> {
        branch.refuse(error);
        yield null;
      }
    };
  }

  private void requireValid(TableLayout layout, byte[] key, byte[] row) throws Rejection {
    String validationError = restrictions.findValidationError(layout, key, row);
    if (validationError != null) {
      throw new Rejection(ErrorCode.TYPE_MISMATCH, validationError);
    }
  }

  /** A computed value must also satisfy Twofold's own bounds and limits. */
  private static void requireAllowedChanges(
      TableLayout layout, RowCommand command, byte[] givenRow, byte[] row) throws Rejection {
    BitSet changedIndexes = new BitSet();
    addChangedIndexes(layout, givenRow, row, changedIndexes);
    Value[] values = layout.decodeValues(row);
    for (int index : changedIndexes.stream().toArray()) {
      RowEvaluator.requireWithinBounds(
          layout,
          command,
          layout.getValueColumns().get(index),
          layout.getValueBounds(index),
          values[index]);
    }
    RowEvaluator.requireRowSize(layout, command, row);
  }

  /** The probe of such a reference would show whether its row exists (R150). */
  private static void requireAllowedReferences(
      TableLayout layout, RowCommand command, byte @Nullable [] oldRow, byte[] row)
      throws Rejection {
    for (IndexLayout index : layout.getIndexes().getAll()) {
      String parent = index.getDefinition().parentTable();
      if (parent == null || !command.listForbiddenParents().contains(parent)) {
        continue;
      }
      byte[] key = command.getKey().toByteArray();
      byte[] valueKey = index.encodeValueKey(key, row);
      if (!index.decodeValues(valueKey).contains(Value.NULL)
          && (oldRow == null || !Arrays.equals(valueKey, index.encodeValueKey(key, oldRow)))) {
        throw new Rejection(
            ErrorCode.PERMISSION_DENIED,
            "a trigger sets a reference of %s to a table outside the token's scope"
                .formatted(RowEvaluator.describeRow(layout, command)));
      }
    }
  }

  private static void requireExportedValues(
      TableLayout layout, RowCommand command, byte[] exportedRow, byte[] row) throws Rejection {
    BitSet changedIndexes = new BitSet();
    addChangedIndexes(layout, exportedRow, row, changedIndexes);
    changedIndexes.and(DryRunColumns.listIndexes(command.getValues()));
    for (int index : changedIndexes.stream().toArray()) {
      Column column = layout.getValueColumns().get(index);
      Value exported = layout.decodeValues(exportedRow)[index];
      Value stored = layout.decodeValues(row)[index];
      if (column.traits().isGenerated() && !hasGainedNetmask(column, exported, stored)) {
        throw new Rejection(
            ErrorCode.TYPE_MISMATCH,
            "PostgreSQL generates another value than the exported one for column %s of %s"
                .formatted(column.name(), RowEvaluator.describeRow(layout, command)));
      }
      if (isRounded(column, exported, stored)) {
        throw new Rejection(
            ErrorCode.TYPE_MISMATCH,
            "the type of column %s would round or truncate the exported value of %s; give it the source's type"
                .formatted(column.name(), RowEvaluator.describeRow(layout, command)));
      }
    }
  }

  /** Tells a loss from another spelling, for two values that differ. */
  private static boolean isRounded(Column column, Value exported, Value stored) {
    return column.type() == ColumnType.TIMESTAMP
        || (exported instanceof Value.Text(String exportedText)
            && stored instanceof Value.Text(String storedText)
            && ExactInputs.isLoss(column, exportedText, storedText));
  }

  /** An {@code inet} that was attached before cluster version 7 is exported with every netmask. */
  private static boolean hasGainedNetmask(Column column, Value exported, Value generated) {
    return column.traits().type().equals("pg_catalog.inet")
        && generated instanceof Value.Text(String text)
        && exported.equals(Value.of(text + (text.contains(":") ? "/128" : "/32")));
  }

  private static byte[] roundReals(TableLayout layout, byte[] row, BitSet writtenIndexes)
      throws Rejection {
    Value[] values = layout.decodeValues(row);
    for (int index : writtenIndexes.stream().toArray()) {
      Column column = layout.getValueColumns().get(index);
      try {
        values[index] = column.traits().isReal() ? column.convert(values[index]) : values[index];
      } catch (TwofoldException e) {
        throw new Rejection(ErrorCode.BOUND_VIOLATED, e.getError().message());
      }
    }
    return RowCodec.encode(values);
  }

  /** Comparisons of a restored or imported column rely on the text that PostgreSQL would store. */
  private static byte[] convertCopiedTypes(
      TableLayout layout, RowCommand command, byte @Nullable [] oldRow, byte[] row)
      throws Rejection {
    List<Column> columns = layout.getValueColumns();
    if (columns.stream().noneMatch(column -> column.traits().isOpaqueCopy())) {
      return row;
    }
    Value[] values = layout.decodeValues(row);
    Value[] oldValues = oldRow == null ? layout.createDefaultValues() : layout.decodeValues(oldRow);
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (column.traits().isOpaqueCopy()
          && values[index] instanceof Value.Text(String text)
          && !values[index].equals(oldValues[index])) {
        TextHeldType type = requireNonNull(TextHeldType.findType(column));
        String stored = type.findStoredText(text);
        if (stored == null) {
          throw new Rejection(
              ErrorCode.TYPE_MISMATCH,
              "%s: %s"
                  .formatted(
                      RowEvaluator.describeColumn(layout, command, index),
                      type.describeUnknownOperand()));
        }
        values[index] = Value.of(stored);
      }
    }
    byte[] converted = RowCodec.encode(values);
    RowEvaluator.requireRowSize(layout, command, converted);
    return converted;
  }

  /** {@code oldRow} is null if the write has set the whole row. */
  private static byte[] encodeFeedWrite(
      TableLayout layout, RowCommand command, byte @Nullable [] oldRow, byte[] row) {
    BitSet indexes = DryRunColumns.listIndexes(command.getValues());
    if (oldRow == null) {
      indexes.set(0, layout.getValueColumns().size());
    } else {
      addChangedIndexes(layout, oldRow, row, indexes);
    }
    Value[] stored = layout.decodeValues(row);
    Map<String, Value> values = new LinkedHashMap<>();
    for (int index : indexes.stream().filter(each -> !layout.isDropped(each)).toArray()) {
      Column column = layout.getValueColumns().get(index);
      values.put(column.name(), column.fromStored(stored[index]));
    }
    Map<String, Value> key = RuleEvaluator.decodeKey(layout, command);
    Operation write;
    if (oldRow != null) {
      write = new Operation.RowUpdate(layout.getName(), key, values);
    } else if (isPut(command)) {
      write = new Operation.RowPut(layout.getName(), key, values);
    } else {
      write = new Operation.RowInsert(layout.getName(), key, values);
    }
    return FeedWire.encodeOperations(List.of(write));
  }

  private static void addChangedIndexes(
      TableLayout layout, byte[] oldRow, byte[] newRow, BitSet indexes) {
    Value[] oldValues = layout.decodeValues(oldRow);
    Value[] newValues = layout.decodeValues(newRow);
    for (int index = 0; index < layout.getValueColumns().size(); index++) {
      if (!layout.isDropped(index) && !oldValues[index].equals(newValues[index])) {
        indexes.set(index);
      }
    }
  }

  private static boolean isPut(RowCommand command) {
    return command.getType() == RowCommand.Type.WRITE
        && command.getWriteKind() == RowCommand.WriteKind.PUT;
  }
}
