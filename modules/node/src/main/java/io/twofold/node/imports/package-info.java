/**
 * The cluster's side of an export's import: its lock, its batches, its publication and its abort.
 * The code keeps no state, and runs on whichever thread completes the previous step.
 */
@NullMarked
package io.twofold.node.imports;

import org.jspecify.annotations.NullMarked;
