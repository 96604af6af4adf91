/**
 * The deadlock detector. It only asks a victim's coordinator to abort it (R2).
 *
 * <p>A policy runs on its participant's event loop, and the detector on that of coordinator shard
 * 0.
 */
@NullMarked
package io.twofold.transaction.deadlock;

import org.jspecify.annotations.NullMarked;
