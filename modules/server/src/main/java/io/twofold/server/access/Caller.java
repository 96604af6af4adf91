package io.twofold.server.access;

import org.jspecify.annotations.Nullable;

/**
 * The holder of a token.
 *
 * @param tokenName null in a cluster without security
 * @param scope null if the token covers all tables and collections
 */
public record Caller(@Nullable String tokenName, Permission permission, @Nullable Scope scope) {}
