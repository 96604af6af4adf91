/**
 * Serves clients' snapshots, each a lease on a cut. Runs on the event loop of the node's cuts, and
 * binds and decodes on a worker.
 */
@NullMarked
package io.twofold.snapshot;

import org.jspecify.annotations.NullMarked;
