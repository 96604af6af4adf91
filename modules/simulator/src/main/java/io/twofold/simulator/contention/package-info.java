/** Counters in both stores, for the tests and experiments on lock contention. */
@NullMarked
package io.twofold.simulator.contention;

import org.jspecify.annotations.NullMarked;
