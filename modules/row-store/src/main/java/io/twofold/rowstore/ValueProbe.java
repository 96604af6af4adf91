package io.twofold.rowstore;

import static java.util.Objects.requireNonNullElse;

import io.twofold.model.Column;
import io.twofold.model.ErrorCode;
import io.twofold.model.Value;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.rowstore.format.IndexLayout;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.textheld.NumericText;
import io.twofold.transaction.textheld.TextHeldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scans that find the entries of a unique index whose values equal those of {@link #valueKey}.
 * That is one, unless a {@code numeric} without a sort key may end in any number of zeros: then
 * each scan skips to the next key that could be a spelling of the values.
 */
final class ValueProbe {
  /** The owner's entry, and one other. */
  private static final int EXAMINED_ENTRY_COUNT = 2;

  private final byte[] valueKey;
  private final @Nullable IndexLayout index;
  private final BitSet numericPositions = new BitSet();

  /** Each number has its shortest spelling, which precedes all others. */
  private final List<Value> values = new ArrayList<>();

  /** {@code index} is null if the text of the values decides, as it does for a foreign key. */
  ValueProbe(byte[] valueKey, @Nullable IndexLayout index) throws Rejection {
    this.valueKey = valueKey;
    this.index = index;
    if (index == null) {
      return;
    }
    TableLayout layout = index.getTable();
    values.addAll(index.decodeValues(valueKey));
    for (int position = 0; position < values.size(); position++) {
      Column column =
          layout.getStoredColumn(layout.findStoredIndex(index.getColumnNames().get(position)));
      TextHeldType type = TextHeldType.findType(column);
      if (type != null && type.hasVariableScale()) {
        numericPositions.set(position, !index.hasSortKey(position));
        values.set(position, shortenNumber(values.get(position)));
      } else if (type != null
          && (!type.hasOneSpelling(column.traits())
              || type.isPossibleRange(values.get(position).asString()))
          && !type.isCanonicalOutput(values.get(position).asString())) {
        throw new Rejection(
            ErrorCode.TYPE_MISMATCH,
            "unique %s cannot tell equal values of column %s, which holds the type %s as text; %s"
                .formatted(
                    index.describe(),
                    column.name(),
                    type.getName(),
                    type.hasCanonicalOutput()
                        ? "give the value as PostgreSQL prints it"
                        : "drop the index"));
      }
    }
  }

  RowCommand.Scan createFirstScan() {
    if (index == null || numericPositions.isEmpty()) {
      return createScan(valueKey, valueKey, KeyCodec.getPrefixEnd(valueKey));
    }
    List<Value> end = new ArrayList<>(values.subList(0, numericPositions.nextSetBit(0) + 1));
    end.add(Value.of(NumericText.getSpellingsEnd(end.removeLast().asString())));
    return createScan(index.getPrefix(), index.encodeValueKey(values), index.encodeValueKey(end));
  }

  /** Returns the scan after {@code scan}, whose {@code page} had no other row with the values. */
  RowCommand.@Nullable Scan findNextScan(RowCommand.Scan scan, ScanPage page) {
    byte[] fromKey = page.resumeKey();
    if (index == null || numericPositions.isEmpty() || fromKey == null) {
      return null;
    }
    if (!page.entries().isEmpty()) {
      byte[] nextCandidate = findNextCandidate(index, page.entries().getLast().key());
      fromKey = Arrays.compareUnsigned(nextCandidate, fromKey) > 0 ? nextCandidate : fromKey;
    }
    return Arrays.compareUnsigned(fromKey, scan.toKey()) < 0
        ? createScan(scan.key(), fromKey, scan.toKey())
        : null;
  }

  boolean hasValues(Entry entry) {
    return index == null
        || numericPositions.isEmpty()
        || countEqualValues(index.decodeValues(entry.key())) == values.size();
  }

  /** Returns a key from which on the entries after {@code entryKey} may have the values. */
  private byte[] findNextCandidate(IndexLayout index, byte[] entryKey) {
    List<Value> found = index.decodeValues(entryKey);
    int equalCount = countEqualValues(found);
    if (equalCount == values.size()) {
      return entryKey;
    }
    List<Value> candidate = new ArrayList<>(found.subList(0, equalCount));
    byte[] equalPrefix = index.encodeValueKey(candidate);
    candidate.addAll(values.subList(equalCount, values.size()));
    byte[] candidateKey = index.encodeValueKey(candidate);
    return Arrays.compareUnsigned(candidateKey, entryKey) > 0
        ? candidateKey
        : KeyCodec.getPrefixEnd(equalPrefix);
  }

  private int countEqualValues(List<Value> found) {
    int count = 0;
    while (count < values.size()
        && values
            .get(count)
            .equals(
                numericPositions.get(count) ? shortenNumber(found.get(count)) : found.get(count))) {
      count++;
    }
    return count;
  }

  private static Value shortenNumber(Value value) {
    return value instanceof Value.Text(String text)
        ? Value.of(requireNonNullElse(NumericText.findShortestText(text), text))
        : value;
  }

  private static RowCommand.Scan createScan(byte[] lockKey, byte[] fromKey, byte[] toKey) {
    return new RowCommand.Scan(
        lockKey, fromKey, toKey, EXAMINED_ENTRY_COUNT, ScanPage.MAX_BYTES, 0, false, null);
  }
}
