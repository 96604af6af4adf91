/**
 * The cluster's metadata: its stored form, the shard that owns it and each node's copy. The service
 * runs on the metadata shard's loop, and the rest on a node's first loop.
 */
@NullMarked
package io.twofold.topology.metadata;

import org.jspecify.annotations.NullMarked;
