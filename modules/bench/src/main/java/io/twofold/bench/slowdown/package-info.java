/** The workload in which nodes of a local cluster are slowed by pauses. */
@NullMarked
package io.twofold.bench.slowdown;

import org.jspecify.annotations.NullMarked;
