/**
 * The in-memory tables of a shard replica. They keep records in pooled native memory, which the
 * garbage collector neither traces nor copies. A table belongs to its replica's event loop; a
 * memtable that takes no more writes may also be read by a worker.
 */
@NullMarked
package io.twofold.storage.memory;

import org.jspecify.annotations.NullMarked;
