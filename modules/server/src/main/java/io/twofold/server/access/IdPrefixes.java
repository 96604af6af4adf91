package io.twofold.server.access;

import io.twofold.api.wire.RequestView;
import io.twofold.model.ErrorCode;
import io.twofold.model.Handle;
import io.twofold.model.TwofoldException;
import java.util.List;

/**
 * The transaction ids that a token with a scope may use (R152).
 *
 * @param allowed empty for a token of release 0.6.0 or earlier
 * @param reserved those of other scopes' tokens, which such a token must avoid
 */
public record IdPrefixes(List<String> allowed, List<String> reserved) {
  public IdPrefixes {
    allowed = List.copyOf(allowed);
    reserved = List.copyOf(reserved);
  }

  /**
   * Throws PERMISSION_DENIED unless the token may use the id of {@code request}, or of its handle.
   */
  void requireId(RequestView request) {
    String id =
        switch (request.kind()) {
          case TRANSACT, BEGIN, RESOLVE, GET_OUTCOME -> request.id().toOptionalString();
          case EXECUTE, COMMIT, ROLLBACK, ABANDON -> Handle.parse(request.handle()).id();
          case OPEN_SNAPSHOT, CLOSE_SNAPSHOT, FEED -> null;
        };
    if (id == null) {
      return;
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
