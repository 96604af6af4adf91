/**
 * Row shards whose rows lie in an external database. Locks, escrow and prepare records stay in the
 * shard. A commit puts its after-images into a replicated dirty set, and the leader flushes that to
 * the database in numbered batches.
 *
 * <p>Everything runs on the shard's loop, except the blocking calls of {@link
 * io.twofold.rowstore.external.RowDatabase}, which run on workers.
 */
@NullMarked
package io.twofold.rowstore.external;

import org.jspecify.annotations.NullMarked;
