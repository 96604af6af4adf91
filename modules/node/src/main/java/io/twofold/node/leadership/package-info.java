/**
 * Chooses which replica of each shard leads, from what Raft cannot see: the placement, and the
 * health of nodes and links. No answer depends on it. Runs on each replica's loop.
 */
@NullMarked
package io.twofold.node.leadership;

import org.jspecify.annotations.NullMarked;
