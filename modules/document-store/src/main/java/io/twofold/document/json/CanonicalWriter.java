package io.twofold.document.json;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/**
 * Writes the canonical form of a JSON value, and rejects duplicate names. Request fingerprints are
 * derived from the form and are stored, so it must not change.
 *
 * <pre>
 * string   '"', then the count of UTF-16 code units and each unit, as varints
 * number   '0', or else the sign, the significant digits, 'e' and the exponent as a signed varint
 * literal  't', 'f' or 'n'
 * array    '[', the elements, ']'
 * object   '{', each name and its value in the order of {@link String#compareTo}, '}'
 * </pre>
 */
final class CanonicalWriter {
  private static final int MAX_REPORTED_NAME_CHARS = 100;

  private final IntComparator nameOrder = this::compareDistinctNames;
  private ByteWriter output = new ByteWriter(0);

  /** The offsets of the members of all open objects. */
  private int[] memberStarts = new int[8];

  private int memberCount;
  private int[] order = new int[8];
  private final ByteWriter unsorted = new ByteWriter(0);

  void reset(ByteWriter newOutput) {
    output = newOutput;
    memberCount = 0;
  }

  /** Writes a bracket of an array, or the first letter of a literal. */
  void writeSymbol(int symbol) {
    output.writeByte(symbol);
  }

  void writeAsciiString(byte[] text, int start, int end) {
    output.writeByte('"').writeVarint(end - start).writeRaw(text, start, end - start);
  }

  /** Writes the valid string literal whose opening quote is at {@code start}. */
  void writeString(byte[] text, int start) {
    output.writeByte('"').writeVarint(StringDecoder.countUnits(text, start));
    for (StringDecoder units = new StringDecoder(text, start); units.hasUnit(); ) {
      output.writeVarint(units.readUnit());
    }
  }

  /** Writes a number, given its valid mantissa, whose integer part ends at {@code point}. */
  void writeNumber(byte[] text, int start, int point, int end, long exponent) {
    // The sign and the decimal point are below '1' too.
    int first = start;
    while (first < end && text[first] < '1') {
      first++;
    }
    if (first == end) {
      output.writeByte('0');
      return;
    }
    int last = end - 1;
    while (text[last] < '1') {
      last--;
    }
    output.writeByte(text[start] == '-' ? '-' : '+');
    if (first < point && point < last) {
      output.writeRaw(text, first, point - first);
      first = point + 1;
    }
    output.writeRaw(text, first, last + 1 - first).writeByte('e');
    output.writeSignedVarint(exponent + point - last - (last < point ? 1 : 0));
  }

  /** Returns the argument for the matching {@link #endObject}. */
  int beginObject() {
    output.writeByte('{');
    return memberCount;
  }

  void beginMember() {
    if (memberCount + 1 == memberStarts.length) {
      memberStarts = Arrays.copyOf(memberStarts, 2 * memberStarts.length);
    }
    memberStarts[memberCount++] = output.size();
  }

  void endObject(int firstMember) {
    for (int member = firstMember + 1; member < memberCount; member++) {
      if (compareNames(member - 1, member) >= 0) {
        sortMembers(firstMember);
        break;
      }
    }
    memberCount = firstMember;
    output.writeByte('}');
  }

  private void sortMembers(int firstMember) {
    int count = memberCount - firstMember;
    if (order.length < count) {
      order = new int[count];
    }
    for (int index = 0; index < count; index++) {
      order[index] = firstMember + index;
    }
    IntArrays.mergeSort(order, 0, count, nameOrder);
    int start = memberStarts[firstMember];
    memberStarts[memberCount] = output.size();
    unsorted.truncate(0);
    unsorted.writeRaw(output.array(), start, output.size() - start);
    output.truncate(start);
    for (int index = 0; index < count; index++) {
      int offset = memberStarts[order[index]];
      output.writeRaw(unsorted.array(), offset - start, memberStarts[order[index] + 1] - offset);
    }
  }

  /** A sort must compare each pair that ends up adjacent, and so meets any duplicate. */
  private int compareDistinctNames(int leftMember, int rightMember) {
    int comparison = compareNames(leftMember, rightMember);
    if (comparison == 0) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "value has the duplicate key '%s'".formatted(readNamePrefix(leftMember)));
    }
    return comparison;
  }

  /** Compares in place for as long as every varint is one byte. */
  private int compareNames(int leftMember, int rightMember) {
    byte[] bytes = output.array();
    int left = memberStarts[leftMember] + 1;
    int right = memberStarts[rightMember] + 1;
    int sharedLength = Math.min(bytes[left], bytes[right]);
    for (int offset = 0; (bytes[left + offset] | bytes[right + offset]) >= 0; offset++) {
      if (offset > 0 && bytes[left + offset] != bytes[right + offset]) {
        return bytes[left + offset] - bytes[right + offset];
      }
      if (offset == sharedLength) {
        return bytes[left] - bytes[right];
      }
    }
    return compareUnits(openName(leftMember), openName(rightMember));
  }

  private static int compareUnits(ByteReader left, ByteReader right) {
    int leftLength = left.readVarintAsInt();
    int rightLength = right.readVarintAsInt();
    for (int index = 0; index < Math.min(leftLength, rightLength); index++) {
      int difference = left.readVarintAsInt() - right.readVarintAsInt();
      if (difference != 0) {
        return difference;
      }
    }
    return leftLength - rightLength;
  }

  private ByteReader openName(int member) {
    int start = memberStarts[member] + 1;
    return new ByteReader(output.array(), start, output.size() - start);
  }

  private String readNamePrefix(int member) {
    ByteReader reader = openName(member);
    char[] name = new char[Math.min(MAX_REPORTED_NAME_CHARS, reader.readVarintAsInt())];
    for (int index = 0; index < name.length; index++) {
      name[index] = (char) reader.readVarint();
    }
    return new String(name);
  }
}
