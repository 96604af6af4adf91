/**
 * The runtime on a simulated clock, network and disk. Start with {@link
 * io.twofold.simulation.SimulatedWorld}.
 *
 * <p>A world, with all its event loops and workers, runs on the thread that calls it. Its behavior
 * is a function of its seed. Worlds share nothing, so several can run in parallel.
 */
@NullMarked
package io.twofold.simulation;

import org.jspecify.annotations.NullMarked;
