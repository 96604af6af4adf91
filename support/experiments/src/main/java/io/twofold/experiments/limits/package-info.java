/**
 * {@link io.twofold.experiments.limits.LimitsSweep} and its cluster, clients and cases. Each client
 * is a thread.
 */
@NullMarked
package io.twofold.experiments.limits;

import org.jspecify.annotations.NullMarked;
