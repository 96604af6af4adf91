package io.twofold.server.access;

import io.twofold.coordinator.OwnerIds;
import java.util.List;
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

  /** Returns the sorted names of the scoped tokens that release 0.6.0 or earlier has issued. */
  default List<String> listTokensWithoutIdPrefix() {
    return List.of();
  }
}
