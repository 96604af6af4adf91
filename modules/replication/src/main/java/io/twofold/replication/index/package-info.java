/**
 * What the secondary indexes of row and document shards have in common: their stored states, their
 * build and their deletion. Everything runs on the loop of the shard's leader.
 */
@NullMarked
package io.twofold.replication.index;

import org.jspecify.annotations.NullMarked;
