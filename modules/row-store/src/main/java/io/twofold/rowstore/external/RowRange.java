package io.twofold.rowstore.external;

import io.twofold.model.Catalog;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.RowKeys;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The keys from {@code fromKey} up to but excluding {@code toKey}, and the order to read them in.
 */
public record RowRange(byte[] fromKey, byte[] toKey, boolean isReversed) {
  public boolean contains(byte[] key) {
    return Arrays.compareUnsigned(fromKey, key) <= 0 && Arrays.compareUnsigned(key, toKey) < 0;
  }

  /** Returns whether {@code key} comes after the whole range in the order of reading. */
  public boolean endsBefore(byte[] key) {
    return isReversed
        ? Arrays.compareUnsigned(key, fromKey) < 0
        : Arrays.compareUnsigned(key, toKey) >= 0;
  }

  Comparator<byte[]> getOrder() {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return isReversed ? ascending.reversed() : ascending;
  }

  /** Returns the tables that have keys in the range, in the order of reading. */
  List<Catalog.Table> listTables(Catalog catalog) {
    return catalog.tables().values().stream()
        .filter(table -> !limitTo(table).isEmpty())
        .sorted(Comparator.comparingInt(table -> isReversed ? -table.id() : table.id()))
        .toList();
  }

  RowRange limitTo(Catalog.Table table) {
    byte[] start = RowKeys.encodeTablePrefix(table.id());
    byte[] end = KeyCodec.getPrefixEnd(start);
    return new RowRange(
        Arrays.compareUnsigned(fromKey, start) > 0 ? fromKey : start,
        Arrays.compareUnsigned(toKey, end) < 0 ? toKey : end,
        isReversed);
  }

  private boolean isEmpty() {
    return Arrays.compareUnsigned(fromKey, toKey) >= 0;
  }
}
