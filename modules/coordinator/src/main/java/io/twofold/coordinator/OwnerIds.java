package io.twofold.coordinator;

/**
 * The numbers by which a coordinator tells tokens apart (R151). That of a token with a scope is
 * odd, as in release 0.6.0, whose gateways give other tokens none.
 */
public final class OwnerIds {
  /** In a step, stands for a caller that may use any handle. */
  public static final long NONE = 0;

  private OwnerIds() {}

  public static long createOwnerId(long tokenHashBits, boolean hasScope) {
    return hasScope ? tokenHashBits | 1 : (tokenHashBits & ~1L) | 2;
  }

  public static boolean hasScope(long ownerId) {
    return (ownerId & 1) != 0;
  }

  static boolean mayUseHandle(long callerId, long ownerId) {
    return callerId == NONE || callerId == ownerId || (ownerId == NONE && !hasScope(callerId));
  }
}
