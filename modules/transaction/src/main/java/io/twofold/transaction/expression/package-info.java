/**
 * The expressions and conditions of both stores: a subset of CEL with exact decimals. A gateway
 * binds them, and a participant evaluates them under an exclusive lock (R100), on any thread.
 */
@NullMarked
package io.twofold.transaction.expression;

import org.jspecify.annotations.NullMarked;
