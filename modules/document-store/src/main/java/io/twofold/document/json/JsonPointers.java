package io.twofold.document.json;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** JSON Pointers (RFC 6901). Each location has exactly one pointer, so they compare as strings. */
public final class JsonPointers {
  static final int NOT_AN_INDEX = -1;
  private static final int MAX_LENGTH = 4096;
  private static final Pattern INDEX = Pattern.compile("0|[1-9][0-9]*");

  private JsonPointers() {}

  /** Returns the number of tokens of a pointer, or throws an INVALID {@link TwofoldException}. */
  public static int validate(String path) {
    if (path.length() > MAX_LENGTH) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "path has more than " + MAX_LENGTH + " characters");
    }
    Limits.requireWellFormed(path, "path");
    if (!path.isEmpty() && path.charAt(0) != '/') {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "path '" + path + "' must be empty or start with '/'");
    }
    int tokenCount = 0;
    for (int i = 0; i < path.length(); i++) {
      if (path.charAt(i) == '/') {
        tokenCount++;
      } else if (path.charAt(i) == '~' && !path.startsWith("~0", i) && !path.startsWith("~1", i)) {
        throw TwofoldException.invalid(
            ErrorCode.MALFORMED, "path '" + path + "' has a '~' that is not '~0' or '~1'");
      }
    }
    return tokenCount;
  }

  public static List<String> splitTokens(String path) {
    List<String> tokens = new ArrayList<>();
    for (int start = 1; start <= path.length(); ) {
      int separator = path.indexOf('/', start);
      int end = separator < 0 ? path.length() : separator;
      tokens.add(path.substring(start, end).replace("~1", "/").replace("~0", "~"));
      start = end + 1;
    }
    return tokens;
  }

  /**
   * Returns the size of the objects {@code {"token":}} that lead to {@code path} in a new document,
   * or -1 if a token is not printable ASCII or needs an escape.
   */
  static int computeParentsSize(String path) {
    int size = 0;
    for (int i = 0; i < path.length(); i++) {
      char next = path.charAt(i);
      if (next < ' ' || next >= '~' || next == '"' || next == '\\') {
        return -1;
      }
      size += next == '/' ? "{\"\":}".length() : 1;
    }
    return size;
  }

  /** Returns the parent of a non-empty path whose last token may be an index, or else the path. */
  static String removeTrailingIndex(String path) {
    int separator = path.lastIndexOf('/');
    return parseIndex(path.substring(separator + 1)) == NOT_AN_INDEX
        ? path
        : path.substring(0, separator);
  }

  /** Returns whether the location of {@code path} is that of {@code prefix}, or inside it. */
  public static boolean isPrefix(String prefix, String path) {
    return path.startsWith(prefix)
        && (path.length() == prefix.length() || path.charAt(prefix.length()) == '/');
  }

  /** Returns the longest pointer that is a prefix of both paths. */
  public static String findCommonPrefix(String path, String otherPath) {
    String common = path;
    while (!isPrefix(common, otherPath)) {
      common = common.substring(0, common.lastIndexOf('/'));
    }
    return common;
  }

  /** Returns the longest prefix of {@code path} in which no token may be an index. */
  public static String cutBeforeIndex(String path) {
    String prefix = "";
    for (String token : splitTokens(path)) {
      if (isIndex(token)) {
        break;
      }
      prefix = appendToken(prefix, token);
    }
    return prefix;
  }

  public static boolean isIndex(String token) {
    return parseIndex(token) != NOT_AN_INDEX;
  }

  static String appendToken(String path, String token) {
    return path + '/' + token.replace("~", "~0").replace("/", "~1");
  }

  /** Returns an array index, which saturates at {@link Integer#MAX_VALUE}, or NOT_AN_INDEX. */
  public static int parseIndex(String token) {
    if (!INDEX.matcher(token).matches()) {
      return NOT_AN_INDEX;
    }
    return token.length() > 9 ? Integer.MAX_VALUE : Integer.parseInt(token);
  }
}
