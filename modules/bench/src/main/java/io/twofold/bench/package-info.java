/**
 * What every workload uses: the options, the cluster under test, the measured phases and their
 * reports.
 */
@NullMarked
package io.twofold.bench;

import org.jspecify.annotations.NullMarked;
