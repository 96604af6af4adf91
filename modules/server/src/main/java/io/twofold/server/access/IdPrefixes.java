package io.twofold.server.access;

import io.twofold.api.wire.RequestView;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.Feature;
import java.util.List;

/**
 * The transaction ids that a token with a scope may use (R152).
 *
 * @param allowed empty for a token of release 0.6.0 or earlier
 * @param reserved those of other scopes' tokens, which such a token must avoid before cluster
 *     version 7
 */
public record IdPrefixes(List<String> allowed, List<String> reserved) {
  /** What an operator does about a token without a prefix. */
  private static final String REMEDY =
      "append ' table:ids=PREFIX' to its line of token-hashes on every node";

  private static final String MISSING_PREFIX =
      " have a scope but no id prefix; for each, " + REMEDY;

  public IdPrefixes {
    allowed = List.copyOf(allowed);
    reserved = List.copyOf(reserved);
  }

  /** Returns a node's warning about its tokens without a prefix. */
  public static String describeMissingPrefixes(List<String> tokenNames) {
    return "the tokens " + tokenNames + MISSING_PREFIX;
  }

  /** Returns whether {@code warning} is from {@link #describeMissingPrefixes}. */
  static boolean describesMissingPrefixes(String warning) {
    return warning.endsWith(MISSING_PREFIX);
  }

  /**
   * Throws PERMISSION_DENIED unless the token may use the id of {@code request}, or of its handle.
   */
  void requireId(RequestView request, int clusterVersion) {
    String id =
        switch (request.kind()) {
          case TRANSACT, BEGIN, RESOLVE, GET_OUTCOME -> request.id().toOptionalString();
          case EXECUTE, COMMIT, ROLLBACK, ABANDON -> Handle.parse(request.handle()).id();
          case OPEN_SNAPSHOT, CLOSE_SNAPSHOT, FEED -> null;
        };
    if (id == null) {
      return;
    }
    if (allowed.isEmpty() && Feature.REQUIRED_ID_PREFIXES.isEnabledAt(clusterVersion)) {
      throw TwofoldException.invalid(
          ErrorCode.PERMISSION_DENIED, "the token has a scope but no id prefix; " + REMEDY);
    }
    if (allowed.isEmpty() ? hasPrefix(id, reserved) : !hasPrefix(id, allowed)) {
      throw TwofoldException.invalid(
          ErrorCode.PERMISSION_DENIED,
          allowed.isEmpty()
              ? "the id has the prefix of another token"
              : "the token's ids must start with " + String.join(" or ", allowed));
    }
  }

  private static boolean hasPrefix(String id, List<String> prefixes) {
    return prefixes.stream().anyMatch(id::startsWith);
  }
}
