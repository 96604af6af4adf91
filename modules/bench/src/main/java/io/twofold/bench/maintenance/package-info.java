/** The workload that takes a loaded cluster through planned and unplanned events. */
@NullMarked
package io.twofold.bench.maintenance;

import org.jspecify.annotations.NullMarked;
