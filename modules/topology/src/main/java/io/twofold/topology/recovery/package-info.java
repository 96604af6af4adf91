/**
 * {@code twofold cluster recover}: resumes a cluster without some nodes once its remaining logs are
 * shown to hold no partial transaction (R40). Everything here runs on the node's first loop.
 *
 * <p>The {@link io.twofold.topology.recovery.RecoveryDriver} of the node that takes the command
 * collects a report from each node's {@link io.twofold.topology.recovery.RecoveryMember}, and has
 * {@code RecoveryCheck} compare them. The recovery takes effect when that node stores the new
 * epoch.
 */
package io.twofold.topology.recovery;
