package io.twofold.server.access;

import io.twofold.coordinator.OwnerIds;
import io.twofold.model.Priority;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a token.
 *
 * @param tokenName null in a cluster without security
 * @param scope null if the token covers all tables and collections
 * @param priority the highest that its requests have
 * @param ownerId different for each token; see {@link OwnerIds}
 */
public record Caller(
    @Nullable String tokenName,
    Permission permission,
    @Nullable Scope scope,
    long ownerId,
    Priority priority) {
  public Caller(
      @Nullable String tokenName, Permission permission, @Nullable Scope scope, long ownerId) {
    this(tokenName, permission, scope, ownerId, Priority.NORMAL);
  }

  /** {@code tokenHash} is the result of {@link TokenAuthenticator#hashToken}. */
  public static Caller ofToken(
      String name,
      Permission permission,
      @Nullable Scope scope,
      String tokenHash,
      Priority priority) {
    long hashBits = HexFormat.fromHexDigitsToLong(tokenHash, 0, 16);
    return new Caller(
        name, permission, scope, OwnerIds.createOwnerId(hashBits, scope != null), priority);
  }
}
