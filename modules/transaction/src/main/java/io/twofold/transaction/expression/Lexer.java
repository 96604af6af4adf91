package io.twofold.transaction.expression;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits an expression into tokens, with one token of lookahead. Errors are INVALID. */
final class Lexer {
  enum Kind {
    NUMBER,
    STRING,
    NAME,
    QUOTED_NAME,
    SYMBOL,
    END
  }

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<number>(?:\\d*+\\.\\d++|\\d++)(?:[eE][+-]?\\d++)?)|(?<name>[A-Za-z_]\\w*+)|`(?<quoted>[A-Za-z_][\\w-]*+)`|&&|\\|\\||[=!<>]=|[-+*/%!<>?:.,()\\[\\]]");
  private static final Pattern COLUMN_NAME = Pattern.compile("[\\w-]{1,64}");
  private static final String ESCAPE_LETTERS = "abfnrtv\\'\"`?";
  private static final String ESCAPED_CHARACTERS = "\007\b\f\n\r\t\013\\'\"`?";

  private final String source;
  private final Matcher matcher;
  private final Set<String> hyphenatedNames = new LinkedHashSet<>();
  private boolean hasQuotedName;
  private int tokenOffset;
  private int offset;
  private Kind kind = Kind.END;
  private String text = "";

  Lexer(String source) {
    this.source = source;
    this.matcher = TOKEN.matcher(source);
    takeToken();
  }

  Kind getKind() {
    return kind;
  }

  /** Returns whether the current token is the symbol or keyword {@code expected}. */
  boolean isAt(String expected) {
    return kind != Kind.STRING && kind != Kind.QUOTED_NAME && text.equals(expected);
  }

  boolean skipIfAt(String expected) {
    boolean matches = isAt(expected);
    if (matches) {
      takeToken();
    }
    return matches;
  }

  void expectToken(String expected) {
    if (!skipIfAt(expected)) {
      throw createError("expected '" + expected + "'");
    }
  }

  String takeName() {
    if (kind != Kind.NAME && kind != Kind.QUOTED_NAME) {
      throw createError("expected a name");
    }
    return takeToken();
  }

  /** Returns the current token's text, or a string's content, and moves to the next token. */
  String takeToken() {
    String taken = text;
    while (offset < source.length() && " \t\n\r\f".indexOf(source.charAt(offset)) >= 0) {
      offset++;
    }
    tokenOffset = offset;
    if (offset == source.length()) {
      kind = Kind.END;
      text = "";
    } else if (source.charAt(offset) == '"' || source.charAt(offset) == '\'') {
      kind = Kind.STRING;
      text = readString();
    } else if (matcher.region(offset, source.length()).lookingAt()) {
      readMatch();
    } else {
      throw createError(
          "unexpected character '" + Character.toString(source.codePointAt(offset)) + "'");
    }
    return taken;
  }

  TwofoldException createError(String problem) {
    return TwofoldException.invalid(
        ErrorCode.MALFORMED,
        problem + " at offset " + tokenOffset + " of " + Expression.describeSource(source));
  }

  boolean hasQuotedName() {
    return hasQuotedName;
  }

  /** Returns the unspaced subtractions so far whose text could also be one name. */
  List<String> listHyphenatedNames() {
    return List.copyOf(hyphenatedNames);
  }

  private void readMatch() {
    boolean isMember = isAt(".");
    text = matcher.group();
    offset = matcher.end();
    if (matcher.start("quoted") >= 0) {
      kind = Kind.QUOTED_NAME;
      text = matcher.group("quoted");
      hasQuotedName = true;
    } else if (matcher.start("name") >= 0) {
      kind = Kind.NAME;
      if (!isMember && source.startsWith("-", offset)) {
        addHyphenatedNames();
      }
    } else {
      kind = matcher.start("number") >= 0 ? Kind.NUMBER : Kind.SYMBOL;
    }
  }

  private void addHyphenatedNames() {
    Matcher name = COLUMN_NAME.matcher(source).region(tokenOffset, source.length());
    int lastOffset = name.lookingAt() ? name.end() : offset;
    for (int endOffset = offset + 1; endOffset <= lastOffset; endOffset++) {
      if (endOffset == lastOffset || source.charAt(endOffset) == '-') {
        hyphenatedNames.add(source.substring(tokenOffset, endOffset));
      }
    }
  }

  private String readString() {
    char quote = readCharacter();
    StringBuilder content = new StringBuilder();
    for (char next; (next = readCharacter()) != quote; ) {
      content.append(next == '\\' ? readEscape() : next);
    }
    return Limits.requireWellFormed(content.toString(), "a string in an expression");
  }

  private char readEscape() {
    char letter = readCharacter();
    int index = ESCAPE_LETTERS.indexOf(letter);
    if (index >= 0) {
      return ESCAPED_CHARACTERS.charAt(index);
    }
    int endOffset = offset + 4;
    if (letter != 'u'
        || endOffset > source.length()
        || !source.substring(offset, endOffset).chars().allMatch(HexFormat::isHexDigit)) {
      throw createError("invalid escape sequence in the string");
    }
    char escaped = (char) HexFormat.fromHexDigits(source, offset, endOffset);
    offset = endOffset;
    return escaped;
  }

  private char readCharacter() {
    if (offset == source.length()) {
      throw createError("unterminated string");
    }
    return source.charAt(offset++);
  }
}
