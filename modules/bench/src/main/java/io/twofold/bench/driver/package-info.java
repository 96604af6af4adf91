/**
 * Runs a benchmark on the caller's thread: loads a fleet, measures a workload, audits the result
 * and reports it.
 */
@NullMarked
package io.twofold.bench.driver;

import org.jspecify.annotations.NullMarked;
