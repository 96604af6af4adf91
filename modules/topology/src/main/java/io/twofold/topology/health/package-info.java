/**
 * Heartbeats, and what they tell of peers, leaders, links and databases. Runs on a node's first
 * loop; any loop reads the leader directory and the relay routes.
 */
@NullMarked
package io.twofold.topology.health;

import org.jspecify.annotations.NullMarked;
