/**
 * PostgreSQL and MongoDB servers on loopback, for trials, tests and fault injection. Their programs
 * come from the PATH. Every method blocks its caller.
 */
@NullMarked
package io.twofold.databases;

import org.jspecify.annotations.NullMarked;
