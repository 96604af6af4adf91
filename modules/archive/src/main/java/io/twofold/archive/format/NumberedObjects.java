package io.twofold.archive.format;

import static java.util.Objects.requireNonNullElse;

import io.twofold.objectstore.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Objects that are sorted by a number. Its digits are divided among three directory levels, so that
 * no listing is long, however many objects there are. Foreign names are ignored.
 */
final class NumberedObjects {
  private static final int DIGIT_COUNT = 16;
  private static final int MIDDLE_DIGIT_COUNT = 3;
  private static final int LEAF_LEVEL = 2;
  private static final int DELETION_BATCH_SIZE = 1_000;

  /** An object's name, its number, and the second number that may follow that in the name. */
  record Item(String name, long number, long secondNumber) {}

  interface Visitor {
    /** Returns whether to continue. */
    boolean visitItem(Item item) throws IOException;
  }

  private final ObjectStore store;
  private final String directory;
  private final int[] digitCounts;

  NumberedObjects(ObjectStore store, String directory, int leafDigitCount) {
    this.store = store;
    this.directory = directory;
    this.digitCounts =
        new int[] {
          DIGIT_COUNT - MIDDLE_DIGIT_COUNT - leafDigitCount, MIDDLE_DIGIT_COUNT, leafDigitCount
        };
  }

  static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%016d", number);
  }

  /** Returns the numbers of those children of a directory that {@link #formatNumber} has named. */
  static List<Long> listNumbers(ObjectStore store, String directory) throws IOException {
    return store.listChildren(directory).stream()
        .filter(name -> name.matches("\\d{16,18}"))
        .map(Long::valueOf)
        .toList();
  }

  String getName(long number) {
    return directory
        + "/"
        + new StringBuilder(formatNumber(number))
            .insert(digitCounts[0] + digitCounts[1], '/')
            .insert(digitCounts[0], '/');
  }

  String getName(long number, long secondNumber) {
    return getName(number) + "-" + secondNumber;
  }

  OptionalLong findFirstNumber() throws IOException {
    return findEndNumber(false);
  }

  OptionalLong findLastNumber() throws IOException {
    return findEndNumber(true);
  }

  /** Visits the objects from {@code minNumber} on, in ascending order. */
  void visitFrom(long minNumber, Visitor visitor) throws IOException {
    visitLevel(directory, "", 0, formatNumber(minNumber), false, visitor);
  }

  /** Deletes the objects below {@code number}, in ascending order. */
  void deleteBelow(long number) throws IOException {
    List<String> names = new ArrayList<>();
    visitFrom(
        0,
        item -> {
          if (names.size() == DELETION_BATCH_SIZE) {
            store.deleteObjects(names);
            names.clear();
          }
          return item.number < number && names.add(item.name);
        });
    store.deleteObjects(names);
  }

  private OptionalLong findEndNumber(boolean isDescending) throws IOException {
    LongStream.Builder numbers = LongStream.builder();
    visitLevel(
        directory,
        "",
        0,
        formatNumber(0),
        isDescending,
        item -> {
          numbers.add(item.number);
          return false;
        });
    return numbers.build().findFirst();
  }

  private boolean visitLevel(
      String path,
      String pathDigits,
      int level,
      String minDigits,
      boolean isDescending,
      Visitor visitor)
      throws IOException {
    Pattern syntax = Pattern.compile("(\\d{" + digitCounts[level] + "})(?:-(\\d{1,18}))?");
    List<String> children = store.listChildren(path);
    for (String child : isDescending ? children.reversed() : children) {
      Matcher matcher = syntax.matcher(child);
      if (!matcher.matches()) {
        continue;
      }
      String digits = pathDigits + matcher.group(1);
      if (digits.compareTo(minDigits.substring(0, digits.length())) < 0) {
        continue;
      }
      String name = path + "/" + child;
      long secondNumber = Long.parseLong(requireNonNullElse(matcher.group(2), "0"));
      boolean continues =
          level == LEAF_LEVEL
              ? visitor.visitItem(new Item(name, Long.parseLong(digits), secondNumber))
              : visitLevel(name, digits, level + 1, minDigits, isDescending, visitor);
      if (!continues) {
        return false;
      }
    }
    return true;
  }
}
