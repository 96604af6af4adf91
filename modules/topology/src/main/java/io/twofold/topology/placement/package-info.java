/** Assigns replicas to nodes and zones, and plans their moves. Runs on a node's first loop. */
@NullMarked
package io.twofold.topology.placement;

import org.jspecify.annotations.NullMarked;
