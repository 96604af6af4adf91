/**
 * Workloads in which check-ins run beside contended or heavy requests on other keys. Those run on
 * threads of their own.
 */
@NullMarked
package io.twofold.bench.neighbor;

import org.jspecify.annotations.NullMarked;
