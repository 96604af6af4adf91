/**
 * Which cluster a data directory belongs to, and whether it is an older copy. Runs on a node's
 * first loop.
 */
@NullMarked
package io.twofold.topology.identity;

import org.jspecify.annotations.NullMarked;
