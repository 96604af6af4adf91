package io.twofold.transaction.textheld;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes PostgreSQL's output for the types that print equal values alike. Two such texts are
 * equal exactly if their values are.
 */
final class PrintedForms {
  private static final int MAX_DIMENSION_COUNT = 6;
  private static final int IPV6_GROUP_COUNT = 8;
  private static final Predicate<String> INTEGER = compileForm("0|-?[1-9]\\d*+");
  private static final Predicate<String> BITS = compileForm("[01]*+");
  private static final Predicate<String> TIME =
      compileForm("(?:[01]\\d|2[0-3]):[0-5]\\d:[0-5]\\d(?:\\.\\d{0,5}[1-9])?|24:00:00");
  private static final Predicate<String> DATE = compileForm("\\d{4}-\\d\\d-\\d\\d|-?infinity");
  private static final Predicate<String> MAC = compileForm("[0-9a-f]{2}(?::[0-9a-f]{2}){5}");
  private static final Predicate<String> LONG_MAC = compileForm("[0-9a-f]{2}(?::[0-9a-f]{2}){7}");
  private static final Predicate<String> UUID =
      compileForm("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern ADDRESS =
      Pattern.compile("([0-9a-f.:]{2,45})(?:/(0|[1-9]\\d{0,2}))?");
  private static final Predicate<String> IPV4 =
      compileForm("(?:::ffff:|::(?!0\\.0\\.))?(?:(?:0|[1-9]\\d{0,2})(?:\\.(?!$)|$)){4}");
  private static final Predicate<String> FULL_IPV6 =
      compileForm("(?:(?:0|[1-9a-f][0-9a-f]{0,3})(?::(?!$)|$)){8}");
  private static final Predicate<String> EMBEDS_IPV4 =
      Pattern.compile("^(?:0:){5}(?:ffff:|0:(?!0:))").asPredicate();
  private static final Pattern ZERO_GROUPS = Pattern.compile("(?:^|:)0(?::0)+(?::|$)");
  private static final Predicate<String> NEEDS_QUOTES =
      Pattern.compile("[\"\\\\{},\\s]|^(?i:null)?\\z").asPredicate();

  private PrintedForms() {}

  /** Returns the test for a built-in type as {@code format_type} names it, if there is one. */
  static @Nullable Predicate<String> findForm(String type) {
    return switch (type) {
      // PostgreSQL has no equality for json and xml, so theirs is that of the text.
      case "text", "character varying", "name", "json", "xml" -> _ -> true;
      case "smallint", "integer", "bigint" -> INTEGER;
      case "oid" -> INTEGER.and(text -> !text.startsWith("-"));
      case "boolean" -> List.of("t", "f")::contains;
      case "\"bit\"", "bit varying" -> BITS;
      case "time without time zone" -> TIME;
      case "date" -> DATE;
      case "macaddr" -> MAC;
      case "macaddr8" -> LONG_MAC;
      case "uuid" -> UUID;
      // Without its qualifier, an inet is read with its netmask.
      case "cidr", "inet" -> text -> isAddress(text, true);
      case "pg_catalog.inet" -> text -> isAddress(text, false);
      default -> null;
    };
  }

  /** Returns whether {@code text} is an array whose dimensions start at 1. */
  static boolean isArray(String text, Predicate<String> elementForm) {
    return isArray(text, elementForm, MAX_DIMENSION_COUNT);
  }

  private static boolean isArray(
      String text, Predicate<String> elementForm, int maxDimensionCount) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      return false;
    }
    for (int start = 1; text.length() > 2 && start < text.length(); ) {
      int end = findElementEnd(text, start);
      String element = text.substring(start, end);
      boolean isValid =
          text.startsWith("{{")
              ? maxDimensionCount > 1
                  && element.length() > 2
                  && isArray(element, elementForm, maxDimensionCount - 1)
              : isElement(element, elementForm);
      if (!isValid) {
        return false;
      }
      start = end + 1;
    }
    return true;
  }

  private static int findElementEnd(String array, int start) {
    boolean isQuoted = false;
    int depth = 0;
    int position = start;
    while (position < array.length() - 1
        && (isQuoted || depth > 0 || array.charAt(position) != ',')) {
      if (!isQuoted && array.charAt(position) == '{') {
        depth++;
      } else if (!isQuoted && array.charAt(position) == '}') {
        depth--;
      }
      isQuoted ^= array.charAt(position) == '"';
      position += array.charAt(position) == '\\' ? 2 : 1;
    }
    return Math.min(position, array.length() - 1);
  }

  private static boolean isElement(String element, Predicate<String> form) {
    if (element.length() < 2 || !element.startsWith("\"")) {
      return element.equals("NULL") || (!NEEDS_QUOTES.test(element) && form.test(element));
    }
    String value = element.substring(1, element.length() - 1).replaceAll("\\\\([\"\\\\])", "$1");
    return element.equals('"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        && NEEDS_QUOTES.test(value)
        && form.test(value);
  }

  private static boolean isAddress(String text, boolean hasEveryNetmask) {
    Matcher parts = ADDRESS.matcher(text);
    if (!parts.matches()) {
      return false;
    }
    String address = parts.group(1);
    String netmask = parts.group(2);
    boolean isNetmaskPrinted =
        hasEveryNetmask ? netmask != null : !(address.contains(":") ? "128" : "32").equals(netmask);
    return isNetmaskPrinted && (IPV4.test(address) || isPrintedIpv6(address));
  }

  /** PostgreSQL prints the end of an address as IPv4 if that is all that it embeds. */
  private static boolean isPrintedIpv6(String address) {
    int omittedCount =
        IPV6_GROUP_COUNT
            - (int)
                Pattern.compile(":+")
                    .splitAsStream(address)
                    .filter(group -> !group.isEmpty())
                    .count();
    String full =
        address
            .replaceFirst("::", ":" + "0:".repeat(Math.max(0, omittedCount)))
            .replaceAll("^:|:$", "");
    if (!FULL_IPV6.test(full) || EMBEDS_IPV4.test(full)) {
      return false;
    }
    return ZERO_GROUPS
        .matcher(full)
        .results()
        .reduce((best, next) -> countZeros(next.group()) > countZeros(best.group()) ? next : best)
        .map(run -> full.substring(0, run.start()) + "::" + full.substring(run.end()))
        .orElse(full)
        .equals(address);
  }

  private static int countZeros(String groups) {
    return groups.replace(":", "").length();
  }

  private static Predicate<String> compileForm(String regex) {
    return Pattern.compile(regex).asMatchPredicate();
  }
}
