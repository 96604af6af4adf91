/**
 * Identifies the data directories of release 0.1.0, which name no cluster. Runs on a node's first
 * loop.
 */
@NullMarked
package io.twofold.topology.migration;

import org.jspecify.annotations.NullMarked;
