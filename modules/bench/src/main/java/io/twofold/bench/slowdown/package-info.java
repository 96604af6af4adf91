/** The schedules of the pauses that slow the nodes of a local cluster. */
@NullMarked
package io.twofold.bench.slowdown;

import org.jspecify.annotations.NullMarked;
