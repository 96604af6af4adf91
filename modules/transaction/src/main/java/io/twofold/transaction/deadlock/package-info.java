/**
 * Deadlock detection by probes that follow the wait-for edges: the messages, the participant's side
 * and the choice of a victim. Only the victim's coordinator aborts it (R2).
 *
 * <p>Each object belongs to the event loop of one participant or coordinator shard.
 */
@NullMarked
package io.twofold.transaction.deadlock;

import org.jspecify.annotations.NullMarked;
