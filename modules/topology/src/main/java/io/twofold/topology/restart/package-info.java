/**
 * Restart epochs, in which shards resume that have no recovered majority (R301 to R305).
 *
 * <p>{@code EpochRequests} carries the cuts of frozen shards to the metadata shard, whose leader
 * runs the {@code EpochCommitter}. Each node's {@code RestartMember} adopts or revokes the result.
 * All but the committer run on the first loop.
 */
@NullMarked
package io.twofold.topology.restart;

import org.jspecify.annotations.NullMarked;
