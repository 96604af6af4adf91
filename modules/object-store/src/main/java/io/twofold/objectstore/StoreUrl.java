package io.twofold.objectstore;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where an {@link ObjectStore} is. Its text holds no secret, so it is stored and shown. */
public sealed interface StoreUrl {
  int MAX_LENGTH = 700;

  /** An absolute path, which must name the same file system on every node. */
  record Directory(Path path) implements StoreUrl {
    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** A bucket, and a prefix that is empty or ends with a slash. */
  record S3(String bucket, String prefix) implements StoreUrl {
    private static final Pattern SYNTAX =
        Pattern.compile("(?i:s3)://([\\w.-]{3,255})((?:/(?!\\.\\.?(?:/|$))[^/?#\\p{Cntrl}]+)*)/*");

    @Override
    public String toString() {
      return ("s3://" + bucket + "/" + prefix).replaceFirst("/$", "");
    }
  }

  /** Returns whether {@code text} starts with a scheme, and so is no path. */
  static boolean hasScheme(String text) {
    return text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*:/.*");
  }

  /**
   * Throws an INVALID {@link TwofoldException}, which omits {@code text} since it may hold a key.
   */
  static StoreUrl parse(String text) {
    if (text.length() > MAX_LENGTH) {
      throw createError("is longer than " + MAX_LENGTH + " characters");
    }
    Matcher s3 = S3.SYNTAX.matcher(text);
    if (s3.matches()) {
      return new S3(s3.group(1), (s3.group(2) + "/").substring(1));
    }
    if (!text.startsWith("/")) {
      throw createError(
          "must be an absolute path or s3://BUCKET/PREFIX, without credentials or a query");
    }
    try {
      return new Directory(Path.of(text).normalize());
    } catch (InvalidPathException e) {
      throw createError("is not a valid path: " + e.getReason());
    }
  }

  private static TwofoldException createError(String violation) {
    return TwofoldException.invalid(ErrorCode.MALFORMED, "url " + violation);
  }
}
