package io.twofold.transaction.textheld;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes PostgreSQL's output for a range of integers, dates or timestamps.
 *
 * @param isDiscrete whether PostgreSQL makes a finite lower bound inclusive, and an upper one
 *     exclusive
 */
record RangeForm(Predicate<String> boundForm, boolean isDiscrete) {
  /** A bound is quoted exactly if it has a space. */
  private static final String BOUND = "(\"[^\" ]*+ [^\"]*+\"|[^\" ,)\\]]*+)";

  private static final String BOUNDS = "([\\[(])%1$s,%1$s([)\\]])".formatted(BOUND);
  private static final Pattern RANGE = Pattern.compile(BOUNDS);
  private static final Pattern MEMBER = Pattern.compile("\\G(?:^|(?<!^),)" + BOUNDS);
  private static final Pattern LEADING_NUMBER = Pattern.compile("^-?\\d++");
  private static final Comparator<String> ORDER =
      Comparator.comparing(RangeForm::readLeadingNumber)
          .thenComparing(bound -> bound.replace(" BC", ""));

  boolean isRange(String text) {
    Matcher range = RANGE.matcher(text);
    return text.equals("empty") || (range.matches() && hasPrintedBounds(range));
  }

  /** Its ranges ascend, and neither overlap nor touch. */
  boolean isMultirange(String text) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      return false;
    }
    String members = text.substring(1, text.length() - 1);
    MatchResult previous = null;
    for (MatchResult range : MEMBER.matcher(members).results().toList()) {
      if (!hasPrintedBounds(range) || (previous != null && !hasGap(previous, range))) {
        return false;
      }
      previous = range;
    }
    return members.length() == (previous == null ? 0 : previous.end());
  }

  private boolean hasPrintedBounds(MatchResult range) {
    String lower = getLower(range);
    String upper = getUpper(range);
    if (!isPrintedBound(lower, includesLower(range), true)
        || !isPrintedBound(upper, includesUpper(range), false)) {
      return false;
    }
    int order = lower.isEmpty() || upper.isEmpty() ? -1 : ORDER.compare(lower, upper);
    return order < 0 || (order == 0 && includesLower(range) && includesUpper(range));
  }

  private boolean isPrintedBound(String bound, boolean isInclusive, boolean isLower) {
    return bound.isEmpty()
        ? !isInclusive
        : boundForm.test(bound)
            && (!isDiscrete || bound.endsWith("infinity") || isInclusive == isLower);
  }

  private static boolean hasGap(MatchResult first, MatchResult second) {
    if (getUpper(first).isEmpty() || getLower(second).isEmpty()) {
      return false;
    }
    int order = ORDER.compare(getUpper(first), getLower(second));
    return order < 0 || (order == 0 && !includesUpper(first) && !includesLower(second));
  }

  /** Returns an integer, or the signed year of a time. */
  private static BigInteger readLeadingNumber(String bound) {
    Matcher number = LEADING_NUMBER.matcher(bound);
    if (!number.find()) {
      return BigInteger.valueOf(bound.equals("infinity") ? Long.MAX_VALUE : Long.MIN_VALUE);
    }
    return new BigInteger(bound.endsWith(" BC") ? "-" + number.group() : number.group());
  }

  private static boolean includesLower(MatchResult range) {
    return range.group(1).equals("[");
  }

  private static String getLower(MatchResult range) {
    return range.group(2).replace("\"", "");
  }

  private static String getUpper(MatchResult range) {
    return range.group(3).replace("\"", "");
  }

  private static boolean includesUpper(MatchResult range) {
    return range.group(4).equals("]");
  }
}
