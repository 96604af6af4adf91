/**
 * The equality of PostgreSQL's types that a column holds as text. Pure functions, for any thread.
 */
@NullMarked
package io.twofold.transaction.textheld;

import org.jspecify.annotations.NullMarked;
