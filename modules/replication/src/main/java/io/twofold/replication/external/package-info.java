/**
 * What the adapters of external databases have in common: schema changes, health reports, and a
 * base class for a shard's store. Each type names the threads that may call it.
 */
@NullMarked
package io.twofold.replication.external;

import org.jspecify.annotations.NullMarked;
