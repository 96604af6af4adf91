/**
 * Runs the cold tier: a mover on each document shard's leader, and a driver of generations, pins
 * and deletions on the metadata shard's. See docs/internals/cold-tier.md.
 */
@NullMarked
package io.twofold.node.cold;

import org.jspecify.annotations.NullMarked;
