/**
 * Secondary indexes on document paths: their definitions and keys, which any thread may use, and
 * the entries of one shard, which belong to the loop of its leader.
 */
@NullMarked
package io.twofold.document.store.index;

import org.jspecify.annotations.NullMarked;
