/**
 * The change feed. {@link FeedLog} runs on a coordinator shard's loop, and {@link FeedShards}
 * merges the logs for a reader on any coordinator node.
 */
@NullMarked
package io.twofold.coordinator.feed;

import org.jspecify.annotations.NullMarked;
