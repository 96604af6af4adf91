package io.twofold.server.access;

import org.jspecify.annotations.Nullable;

/** A caller's right, which follows changes of the tokens for as long as its stream stays open. */
final class Grant {
  private final Authenticator authenticator;
  private final @Nullable String authorization;
  private Right right;
  private volatile int version;

  /** Throws as {@link Authenticator#authenticate} does. */
  Grant(Authenticator authenticator, @Nullable String authorization) {
    this.authenticator = authenticator;
    this.authorization = authorization;
    this.version = authenticator.getVersion();
    this.right = authenticator.authenticate(authorization);
  }

  /** Returns the present right, or throws if the token has been revoked. */
  Right getRight() {
    int currentVersion = authenticator.getVersion();
    if (version != currentVersion) {
      right = authenticator.authenticate(authorization);
      version = currentVersion;
    }
    return right;
  }
}
