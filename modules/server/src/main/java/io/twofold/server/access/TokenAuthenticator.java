package io.twofold.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Accepts {@code Bearer} tokens. It holds only their hashes, so a node cannot leak one, and the
 * duration of a lookup says nothing about a valid token.
 */
public final class TokenAuthenticator implements Authenticator {
  private static final String SCHEME = "Bearer ";

  private final AtomicInteger version = new AtomicInteger();
  private volatile Map<String, Caller> callersByTokenHash;

  public TokenAuthenticator(Map<String, Caller> callersByTokenHash) {
    this.callersByTokenHash = Map.copyOf(callersByTokenHash);
  }

  public void replaceTokens(Map<String, Caller> newCallersByTokenHash) {
    callersByTokenHash = Map.copyOf(newCallersByTokenHash);
    version.incrementAndGet();
  }

  @Override
  public int getVersion() {
    return version.get();
  }

  @Override
  public List<String> listTokensWithoutIdPrefix() {
    return callersByTokenHash.values().stream()
        .filter(caller -> caller.scope() != null && caller.scope().idPrefixes().allowed().isEmpty())
        .map(caller -> requireNonNull(caller.tokenName()))
        .sorted()
        .toList();
  }

  /** Returns a token's SHA-256 in hexadecimal. Tokens are random, so they need no salt. */
  public static String hashToken(String token) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  @Override
  public Caller authenticate(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw TwofoldException.invalid(
          ErrorCode.UNAUTHENTICATED, "the call needs the header 'Authorization: Bearer TOKEN'");
    }
    Caller caller =
        callersByTokenHash.get(hashToken(authorization.substring(SCHEME.length()).strip()));
    if (caller == null) {
      throw TwofoldException.invalid(ErrorCode.UNAUTHENTICATED, "the token is not valid");
    }
    return caller;
  }
}
