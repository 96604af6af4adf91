/** Logs decisions and delivers them to the participants. Runs on the shard's loop. */
@NullMarked
package io.twofold.coordinator.commit;

import org.jspecify.annotations.NullMarked;
