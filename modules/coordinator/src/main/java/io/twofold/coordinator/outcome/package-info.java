/** The stored outcomes of transaction ids, and their retention. Runs on the shard's loop. */
@NullMarked
package io.twofold.coordinator.outcome;

import org.jspecify.annotations.NullMarked;
