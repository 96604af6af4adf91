package io.twofold.server.access;

import org.jspecify.annotations.Nullable;

/**
 * A caller's permission, which follows changes of the tokens for as long as its stream stays open.
 */
final class Grant {
  private final Authenticator authenticator;
  private final @Nullable String authorization;
  private Permission permission;
  private volatile int version;

  /** Throws as {@link Authenticator#authenticate} does. */
  Grant(Authenticator authenticator, @Nullable String authorization) {
    this.authenticator = authenticator;
    this.authorization = authorization;
    this.version = authenticator.getVersion();
    this.permission = authenticator.authenticate(authorization);
  }

  /** Returns the present permission, or throws if the token has been revoked. */
  Permission getPermission() {
    int currentVersion = authenticator.getVersion();
    if (version != currentVersion) {
      permission = authenticator.authenticate(authorization);
      version = currentVersion;
    }
    return permission;
  }
}
