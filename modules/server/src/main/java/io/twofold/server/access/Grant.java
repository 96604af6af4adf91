package io.twofold.server.access;

import io.twofold.model.TwofoldException;
import org.jspecify.annotations.Nullable;

/** A caller's rights, which follow changes of the tokens for as long as its stream stays open. */
final class Grant {
  private final Authenticator authenticator;
  private final @Nullable String authorization;
  private final String address;
  private Caller caller;
  private volatile int version;

  /** Throws as {@link Authenticator#authenticate} does. */
  Grant(Authenticator authenticator, @Nullable String authorization, String address) {
    this.authenticator = authenticator;
    this.authorization = authorization;
    this.address = address;
    this.version = authenticator.getVersion();
    this.caller = authenticator.authenticate(authorization);
  }

  /** Returns the present rights, or throws {@link TwofoldException} if the token is revoked. */
  Caller getCaller() {
    int currentVersion = authenticator.getVersion();
    if (version != currentVersion) {
      caller = authenticator.authenticate(authorization);
      version = currentVersion;
    }
    return caller;
  }

  /** Names the token even after its revocation. */
  AuditLog.Origin getOrigin() {
    return new AuditLog.Origin(caller.tokenName(), address);
  }
}
