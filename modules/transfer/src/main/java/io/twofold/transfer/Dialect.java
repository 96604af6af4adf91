package io.twofold.transfer;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The options of a delimited file.
 *
 * @param nullText the field that stands for null, or null for the format's default
 * @param columns the names of the fields, or null if the file may have a header
 * @param bytesEncoding null if the file must show it
 * @param emptyRows null if such a row is an error
 */
record Dialect(
    char delimiter,
    @Nullable String nullText,
    @Nullable List<String> columns,
    BytesFields.@Nullable Encoding bytesEncoding,
    @Nullable Spaces spaces,
    @Nullable EmptyRows emptyRows) {
  /** What becomes of a CSV row of only empty string fields, in a file with a null mark. */
  enum EmptyRows {
    KEEP,
    SKIP;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What becomes of the spaces around an unquoted CSV field of a string column. */
  enum Spaces {
    KEEP,
    TRIM;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
