package io.twofold.transfer;

import static io.twofold.transfer.FieldParser.createError;

import io.twofold.model.Column;
import io.twofold.model.Value;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of bytes columns in one delimited file. Hexadecimal digits are valid base64 too,
 * so unless the encoding is given, most fields of a column must be base64 and nothing else.
 */
final class BytesFields {
  private static final Pattern HEX = Pattern.compile("(?:0[xX]|\\\\x)?+(\\p{XDigit}*+)");

  enum Encoding {
    BASE64,
    HEX
  }

  /** The first field of a column that may not be base64. */
  record AmbiguousField(long lineNumber, String problem) {}

  private static final class Evidence {
    @Nullable AmbiguousField firstAmbiguous;
    long ambiguousCount;
    long base64Count;
  }

  private final @Nullable Encoding encoding;
  private final boolean mayBeEscapeFormat;
  private final Map<String, Evidence> evidenceByColumn = new LinkedHashMap<>();

  /**
   * With {@code mayBeEscapeFormat}, no field is evidence of base64: under {@code bytea_output =
   * escape}, COPY writes printable bytes as themselves.
   */
  BytesFields(@Nullable Encoding encoding, boolean mayBeEscapeFormat) {
    this.mayBeEscapeFormat = mayBeEscapeFormat;
    this.encoding = encoding;
  }

  /** Returns bytes, or text that {@link FieldParser#normalize} and the column convert. */
  Value parseField(Column column, String text, long lineNumber) {
    Matcher hex = HEX.matcher(text);
    boolean isHex = hex.matches() && hex.group(1).length() % 2 == 0;
    if (encoding == Encoding.HEX) {
      if (!isHex) {
        throw createError(
            "column %s expects hexadecimal digits in pairs, got '%.80s'"
                .formatted(column.name(), text));
      }
      return Value.of(HexFormat.of().parseHex(hex.group(1)));
    }
    if (encoding == null && !text.isEmpty() && !text.startsWith("\\x")) {
      Evidence evidence = evidenceByColumn.computeIfAbsent(column.name(), _ -> new Evidence());
      if (!mayBeEscapeFormat && !isHex && !text.equalsIgnoreCase("null")) {
        evidence.base64Count++;
      } else if (evidence.ambiguousCount++ == 0) {
        evidence.firstAmbiguous =
            new AmbiguousField(
                lineNumber,
                "column %s has '%.80s', which may not be base64. Use --bytes hex or --bytes base64, and --null for a field that means null. PostgreSQL must write the file with bytea_output = hex"
                    .formatted(column.name(), text));
      }
    }
    return Value.of(text);
  }

  /** Returns a field of a column whose encoding the whole file has not shown, or null. */
  @Nullable AmbiguousField findAmbiguousField() {
    for (Evidence evidence : evidenceByColumn.values()) {
      if (evidence.ambiguousCount >= evidence.base64Count) {
        return evidence.firstAmbiguous;
      }
    }
    return null;
  }
}
