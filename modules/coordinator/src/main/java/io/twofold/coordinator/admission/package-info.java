/** Decides when a coordinator shard starts or refuses a transaction. Runs on the shard's loop. */
@NullMarked
package io.twofold.coordinator.admission;

import org.jspecify.annotations.NullMarked;
