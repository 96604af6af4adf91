package io.twofold.rowstore.format;

import io.twofold.model.Column;
import io.twofold.model.SqlTraits;
import java.util.BitSet;
import java.util.List;

/**
 * The columns of a table whose values PostgreSQL checks, computes or rounds. See {@link SqlTraits}.
 */
public final class DryRunColumns {
  private final BitSet checkedIndexes = new BitSet();
  private final BitSet computedIndexes = new BitSet();

  /** The columns whose values the shard converts as PostgreSQL would. */
  private final BitSet convertedIndexes = new BitSet();

  private final boolean checksInsertions;
  private final boolean checksUpdates;
  private final boolean isEmpty;

  DryRunColumns(List<Column> keyColumns, List<Column> valueColumns) {
    for (int index = 0; index < valueColumns.size(); index++) {
      SqlTraits traits = valueColumns.get(index).traits();
      checkedIndexes.set(index, traits.isChecked());
      computedIndexes.set(index, traits.isComputed());
      convertedIndexes.set(index, traits.isReal() || traits.isOpaqueCopy());
    }
    checksInsertions =
        !checkedIndexes.isEmpty()
            || keyColumns.stream().anyMatch(column -> column.traits().isChecked());
    checksUpdates = keyColumns.stream().anyMatch(column -> column.traits().hasUpdateTrigger());
    isEmpty = !checksInsertions && computedIndexes.isEmpty() && convertedIndexes.isEmpty();
  }

  /** Returns whether every row is stored as it was written. */
  public boolean isEmpty() {
    return isEmpty;
  }

  /** Returns whether some update needs a dry run. */
  public boolean hasDryRuns() {
    return checksUpdates || !checkedIndexes.isEmpty();
  }

  /** Returns whether a write of the columns with these value indexes needs a dry run (R170). */
  public boolean needsDryRun(BitSet writtenIndexes, boolean isWholeRow) {
    return isWholeRow
        ? checksInsertions || !listOmittedIndexes(writtenIndexes).isEmpty()
        : checksUpdates || checkedIndexes.intersects(writtenIndexes);
  }

  /** Returns whether the result of an update or add of {@code values} may be checked or changed. */
  public boolean affectsUpdate(EncodedValues values) {
    if (isEmpty) {
      return false;
    }
    BitSet indexes = listIndexes(values);
    return needsDryRun(indexes, false) || convertedIndexes.intersects(indexes);
  }

  /** Returns the value indexes of the computed columns outside {@code writtenIndexes}. */
  public BitSet listOmittedIndexes(BitSet writtenIndexes) {
    BitSet omitted = (BitSet) computedIndexes.clone();
    omitted.andNot(writtenIndexes);
    return omitted;
  }

  public static BitSet listIndexes(EncodedValues values) {
    BitSet indexes = new BitSet();
    for (int position = 0; position < values.count(); position++) {
      indexes.set(values.getColumnIndex(position));
    }
    return indexes;
  }
}
