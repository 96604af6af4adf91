/**
 * The applied state of one shard replica, in layers: transient records, memtables, and the newest
 * checkpoint. Everything runs on the replica's event loop and hands disk access and bulk applying
 * to workers.
 */
@NullMarked
package io.twofold.storage.state;

import org.jspecify.annotations.NullMarked;
