package io.twofold.server.access;

import io.twofold.coordinator.OwnerIds;
import org.jspecify.annotations.Nullable;

/** Maps a caller's credentials to its rights. */
public interface Authenticator {
  Authenticator TRUST_ALL = _ -> new Caller(null, Permission.ADMIN, null, OwnerIds.NONE);

  /**
   * Takes the {@code authorization} header of an HTTP request or gRPC call.
   *
   * @throws TwofoldException INVALID with the code UNAUTHENTICATED
   */
  Caller authenticate(@Nullable String authorization);

  /** Returns a number that changes whenever an answer of {@link #authenticate} may have changed. */
  default int getVersion() {
    return 0;
  }
}
