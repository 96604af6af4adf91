/**
 * A stand-in for a shard's replication, so that a store can be tested without Raft or a disk. It
 * runs on the simulated loop that it is given.
 */
@NullMarked
package io.twofold.simulation.store;

import org.jspecify.annotations.NullMarked;
