package io.twofold.postgres;

import io.twofold.model.Column;
import io.twofold.model.Limits;
import io.twofold.model.Value;
import io.twofold.rowstore.format.KeyCodec;
import io.twofold.rowstore.format.TableLayout;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import java.nio.BufferUnderflowException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a table's first key columns with {@code values}; no restriction if there is none.
 *
 * <p>A range's ends are bytes that need not be a key: the successor of one, the end of a prefix or
 * a client's cursor. The bounds derived from them admit every key of the range, and perhaps others.
 */
record KeyBound(String operator, List<Value> values) {
  static KeyBound createLower(TableLayout layout, byte[] fromKey) {
    return new KeyBound(">=", decodeLeadingValues(layout, fromKey));
  }

  static KeyBound createUpper(TableLayout layout, byte[] toKey) {
    // If toKey is the end of a prefix, this starts with that prefix.
    byte[] predecessor = Arrays.copyOf(toKey, toKey.length + Limits.MAX_KEY_BYTES);
    Arrays.fill(predecessor, toKey.length, predecessor.length, (byte) 0xFF);
    boolean hasPredecessor = predecessor[toKey.length - 1]-- != 0;
    List<Value> below = hasPredecessor ? decodeLeadingValues(layout, predecessor) : List.of();
    List<Value> exact = decodeLeadingValues(layout, toKey);
    return new KeyBound("<=", below.size() >= exact.size() ? below : exact);
  }

  /** Returns the values whose encodings {@code key} starts with, as far as SQL can express them. */
  private static List<Value> decodeLeadingValues(TableLayout layout, byte[] key) {
    List<Value> values = new ArrayList<>();
    ByteWriter encoded = new ByteWriter().writeRaw(layout.getPrefix().bytes());
    for (Column column : layout.getKeyColumns()) {
      Value value = tryDecode(column, key, encoded.size());
      if (value == null) {
        break;
      }
      KeyCodec.encode(column.toStored(value), encoded);
      Value storable = roundDown(value);
      int length = Math.min(key.length, encoded.size());
      if (!Arrays.equals(key, 0, length, encoded.array(), 0, encoded.size())
          || !SqlType.isStorableKey(column, storable)) {
        break;
      }
      values.add(storable);
      if (!storable.equals(value)) {
        break;
      }
    }
    return values;
  }

  private static @Nullable Value tryDecode(Column column, byte[] key, int offset) {
    try {
      return offset >= key.length
          ? null
          : column.fromStored(
              KeyCodec.decode(column.type(), new ByteReader(key, offset, key.length - offset)));
    } catch (DecodingException
        | DateTimeException
        | ArithmeticException
        | BufferUnderflowException _) {
      return null;
    }
  }

  /** Returns the highest value that is not above {@code value} and has a storable precision. */
  private static Value roundDown(Value value) {
    return switch (value) {
      case Value.Timestamp(Instant time) -> Value.of(time.truncatedTo(ChronoUnit.MICROS));
      case Value.Text(String text) when text.indexOf('\0') >= 0 ->
          Value.of(text.substring(0, text.indexOf('\0')));
      default -> value;
    };
  }
}
