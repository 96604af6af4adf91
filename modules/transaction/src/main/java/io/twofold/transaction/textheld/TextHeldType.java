package io.twofold.transaction.textheld;

import io.twofold.model.Column;
import io.twofold.model.SqlTraits;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL type whose values a column holds as text. Twofold compares an operand with them only
 * if it can tell that operand's value, and so never takes two spellings for different values.
 */
public final class TextHeldType {
  private static final Pattern NUMERIC = Pattern.compile("numeric(?:\\((\\d+),(-?\\d+)\\))?");

  /** Before cluster version 7, an attachment did not record which of the user's types are enums. */
  private static final Pattern EXTENSION_TYPE =
      Pattern.compile(
          ".*\\.(?:citext|cube|earth|ean13|geography|geometry|halfvec|hstore|is[bms]n(?:13)?|seg|sparsevec|upc|vector)");

  /** Bounds {@link #TYPES}, which a catalog fills only with the names of its types. */
  private static final int MAX_CACHED_TYPE_COUNT = 1_024;

  private static final Map<Key, TextHeldType> TYPES = new ConcurrentHashMap<>();
  private static final Set<String> PARSED_TYPES = Set.of("interval", "jsonb");
  private static final Set<String> ROUNDED_ARRAY_TYPES =
      Set.of("numeric[]", "real[]", "interval[]");
  private static final Pattern ELEMENT_SEPARATOR = Pattern.compile("[{},\"]+");

  /** A range, or a multirange or an array of ranges, in any spelling. */
  private static final Pattern RANGE_LITERAL =
      Pattern.compile("(?s)[\\s{\"]*+[\\[(][^,]*+,.*[)\\]][\\s}\"]*+");

  /** {@code mayBeRange}: see {@link #findType}. */
  private record Key(String name, boolean mayBeRange) {}

  private final String name;
  private final boolean mayBeRange;
  private final boolean isNumeric;

  /** That of a {@code numeric}, or 0 if it has none or none is recorded. */
  private final int precision;

  private final int scale;

  /** Null if no operand can be compared. Otherwise it returns null for one that cannot. */
  private final @Nullable Function<String, @Nullable String> keyFinder;

  /** See {@link CanonicalOutputs}. Null for any other type. */
  private final @Nullable Predicate<String> canonicalForm;

  private TextHeldType(Key key) {
    this.name = key.name();
    this.mayBeRange = key.mayBeRange();
    Matcher numeric = NUMERIC.matcher(name);
    isNumeric = numeric.matches();
    boolean hasScale = isNumeric && numeric.group(1) != null;
    precision = hasScale ? Integer.parseInt(numeric.group(1)) : 0;
    scale = hasScale ? Integer.parseInt(numeric.group(2)) : 0;
    keyFinder = isNumeric ? NumericText::findShortestText : createKeyFinder(name);
    canonicalForm = CanonicalOutputs.findForm(name);
  }

  /** Returns the type of a column's strings, or null if they are plain. */
  public static @Nullable TextHeldType findType(Column column) {
    String name = column.traits().getComparedType();
    if (name.isEmpty()) {
      return null;
    }
    if (TYPES.size() > MAX_CACHED_TYPE_COUNT) {
      TYPES.clear();
    }
    // A copy from before cluster version 7 has only the name of a user's type, and no labels.
    SqlTraits traits = column.traits();
    boolean mayBeRange =
        traits.isOpaqueCopy()
            && traits.labels().isEmpty()
            && name.contains(".")
            && !name.startsWith("pg_catalog.");
    return TYPES.computeIfAbsent(new Key(name, mayBeRange), TextHeldType::new);
  }

  public String getName() {
    return name;
  }

  public boolean isNumeric() {
    return isNumeric;
  }

  /**
   * Returns whether this is a {@code numeric} whose stored values may end in any number of zeros.
   */
  public boolean hasVariableScale() {
    return isNumeric && precision == 0;
  }

  /** Returns whether the equal values of a column with {@code traits} have one stored text. */
  public boolean hasOneSpelling(SqlTraits traits) {
    return keyFinder == null
        ? traits.isOpaque() && hasCanonicalOutput()
        : !hasVariableScale() && !PARSED_TYPES.contains(name);
  }

  /** Returns whether the type takes no operand, but PostgreSQL prints its equal values alike. */
  public boolean hasCanonicalOutput() {
    return canonicalForm != null;
  }

  /** Returns whether {@code text} is the only one that PostgreSQL prints for its value. */
  public boolean isCanonicalOutput(String text) {
    return canonicalForm != null && canonicalForm.test(text);
  }

  /**
   * Returns whether a stored value equals {@code operand}, for which {@link #findKey} has a result.
   */
  public boolean isEqual(String stored, String operand) {
    if (stored.equals(operand) || !(isNumeric || PARSED_TYPES.contains(name))) {
      return stored.equals(operand);
    }
    String key = name.equals("jsonb") ? JsonbText.findOperandKey(operand) : findKey(operand);
    return key != null && key.equals(findKey(stored));
  }

  /**
   * Returns whether {@code stored}, which a write of {@code given} has left, is known to have
   * another value, as after a rounding to the column's modifier.
   */
  public boolean isOtherValue(String given, String stored) {
    if (ROUNDED_ARRAY_TYPES.contains(name)) {
      TextHeldType element = createRoundedElementType();
      String[] givenElements = ELEMENT_SEPARATOR.split(given, -1);
      String[] storedElements = ELEMENT_SEPARATOR.split(stored, -1);
      return givenElements.length == storedElements.length
          && IntStream.range(0, givenElements.length)
              .anyMatch(index -> element.isOtherValue(givenElements[index], storedElements[index]));
    }
    if (name.startsWith("time") && isCanonicalOutput(given)) {
      return !given.equals(stored);
    }
    String givenKey = findKey(given);
    String storedKey = findKey(stored);
    return givenKey != null && storedKey != null && !givenKey.equals(storedKey);
  }

  /** Returns whether {@link #isOtherValue} finds every change of the value of {@code given}. */
  boolean detectsOtherValue(String given) {
    if (ROUNDED_ARRAY_TYPES.contains(name)) {
      TextHeldType element = createRoundedElementType();
      return ELEMENT_SEPARATOR
          .splitAsStream(given)
          .allMatch(text -> text.isEmpty() || text.equals("NULL") || element.findKey(text) != null);
    }
    return findKey(given) != null || isCanonicalOutput(given);
  }

  private TextHeldType createRoundedElementType() {
    return new TextHeldType(new Key(name.equals("interval[]") ? "interval" : "numeric", false));
  }

  /** Returns a text that equal values share, or null if the value is unknown. */
  public @Nullable String findKey(String text) {
    return keyFinder == null || isPossibleRange(text) ? null : keyFinder.apply(text);
  }

  /** Returns whether {@code text} may be a range with other spellings, and no enum's label. */
  public boolean isPossibleRange(String text) {
    return mayBeRange && RANGE_LITERAL.matcher(text).matches();
  }

  /**
   * Returns the text to store for a write that no PostgreSQL parses, or null if that would make a
   * later comparison wrong.
   */
  public @Nullable String findStoredText(String text) {
    if (isNumeric) {
      return hasVariableScale()
          ? NumericText.findPrintedText(text)
          : NumericText.findPrintedText(text, precision, scale);
    }
    // PostgreSQL added the netmask for a table that was attached before cluster version 7.
    String stored =
        name.equals("inet") && !text.contains("/")
            ? text + (text.contains(":") ? "/128" : "/32")
            : text;
    return keyFinder == null || keyFinder.apply(stored) != null ? stored : null;
  }

  /** Returns why {@link #findKey} has no result for an operand. */
  public String describeUnknownOperand() {
    if (mayBeRange) {
      return "the catalog does not tell whether the type %s is an enum, so the value must be a label that is no range"
          .formatted(name);
    }
    return keyFinder == null
        ? "only PostgreSQL can compare the type " + name
        : "the value must be a valid %s, as PostgreSQL prints it".formatted(name);
  }

  private static @Nullable Function<String, @Nullable String> createKeyFinder(String name) {
    if (PARSED_TYPES.contains(name)) {
      return name.equals("jsonb") ? JsonbText::findKey : IntervalText::findKey;
    }
    Predicate<String> form = findPrintedForm(name);
    return form == null ? null : text -> form.test(text) ? text : null;
  }

  private static @Nullable Predicate<String> findPrintedForm(String name) {
    if (name.endsWith("[]")) {
      String element = name.substring(0, name.length() - "[]".length());
      Predicate<String> form =
          findPrintedForm(element.equals("inet") ? "pg_catalog.inet" : element);
      return form == null ? null : text -> PrintedForms.isArray(text, form);
    }
    Predicate<String> form = PrintedForms.findForm(name);
    boolean isEnum = name.contains(".") && !EXTENSION_TYPE.matcher(name).matches();
    return form == null && isEnum ? _ -> true : form;
  }
}
