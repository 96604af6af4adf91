/** The finalization of a rolling upgrade (R76). Runs on the first loop. */
@NullMarked
package io.twofold.topology.upgrade;

import org.jspecify.annotations.NullMarked;
